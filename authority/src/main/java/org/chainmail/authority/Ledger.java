package org.chainmail.authority;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import org.chainmail.frames.Protos;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.Feed;
import org.chainmail.wire.authority.Follow;
import org.chainmail.wire.authority.Handovers;
import org.chainmail.wire.authority.Signed;
import org.chainmail.wire.directory.ChangeParts;
import org.chainmail.wire.directory.DirectoryLog;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.identity.Issuer;

/**
 * The authority's directory on disk, and all that is read from it. Thread-safe. Whoever judges a
 * change holds this object's lock until it is committed.
 */
final class Ledger implements AutoCloseable {
  private static final int FEED_BYTES = 1024 * 1024;

  final DirectoryState directory = new DirectoryState();
  final StaffNumbers numbers = new StaffNumbers();
  final Invitations invitations;
  final DeviceRecords devices;
  final KeptSubscriptions subscriptions;
  final Seals seals;
  final Countersigner countersigner;

  private final Issuer issuer;
  private final InstantSource clock;
  private final HandoverIndex handovers = new HandoverIndex();
  private final ChangeParts parts = new ChangeParts();
  private final DirectoryLog log;
  private boolean closed;

  Ledger(Path folder, Issuer issuer, InstantSource clock) throws IOException {
    this.issuer = issuer;
    this.clock = clock;
    invitations = new Invitations(issuer);
    devices = new DeviceRecords(folder);
    subscriptions = new KeptSubscriptions(issuer);
    seals = new Seals(issuer, new Serials(clock));
    countersigner = new Countersigner(directory, issuer.signingKey(), clock);
    log =
        DirectoryLog.open(
            folder,
            issuer.anchor(),
            DirectoryLog.OnDamage.REFUSE,
            (change, after) -> apply(DirectoryChange.parseFrom(change), after));
    log.markLevel(directory.level());
    devices.load();
  }

  /** All or none, even through a crash. */
  synchronized void commit(List<DirectoryChange.Builder> step) throws IOException {
    List<DirectoryChange> records = ChangeParts.number(step).stream().map(seals::seal).toList();
    log.markLevel(DirectoryLog.levelIn(records));
    log.append(records.stream().map(DirectoryChange::toByteArray).toList());
    records.forEach(countersigner::beforeApplying);
    records.forEach(record -> apply(record, log.end()));
    if (records.stream().anyMatch(record -> record.getRevocationsCount() > 0)) {
      signHead();
    }
    notifyAll();
  }

  private void apply(DirectoryChange record, DirectoryLog.Position after) {
    handovers.apply(record, after);
    for (DirectoryChange change : parts.add(record)) {
      directory.apply(change);
      invitations.apply(change, after.offset());
      devices.apply(change);
      numbers.apply(change);
      subscriptions.apply(change);
      seals.apply(change);
    }
  }

  synchronized Signed handovers(Handovers request) throws IOException {
    return handovers.page(request, log);
  }

  /** Dates the revocation list afresh. Devices accept each head for an hour. */
  synchronized void signHead() {
    directory.signHead(issuer.signingKey(), clock.millis());
    notifyAll();
  }

  /**
   * What a mirror lacks, once {@link #holdsAllOf} it. If that is nothing, waits up to {@code
   * patience} for a change.
   */
  synchronized Feed feed(Follow mirror, Duration patience)
      throws IOException, InterruptedException {
    DirectoryLog.Position from = positionOf(mirror);
    if (!closed && from.equals(log.end()) && mirror.getRevocationHead().equals(encodedHead())) {
      awaitChange(patience);
    }
    Feed.Builder feed = Feed.newBuilder();
    DirectoryLog.Position reached =
        log.read(from, FEED_BYTES, (change, _) -> feed.addChanges(Protos.bytes(change)));
    return (reached.equals(log.end()) ? feed.setRevocationHead(encodedHead()) : feed).build();
  }

  synchronized boolean holdsAllOf(Follow mirror) throws IOException {
    return log.passesThrough(positionOf(mirror));
  }

  private static DirectoryLog.Position positionOf(Follow mirror) {
    return new DirectoryLog.Position(mirror.getOffset(), Protos.hash(mirror.getHash()));
  }

  long bytes() {
    return log.end().offset();
  }

  @SuppressWarnings("WaitNotInLoop") // Waking early only sends an empty feed.
  private synchronized void awaitChange(Duration patience) throws InterruptedException {
    wait(patience.toMillis());
  }

  private ByteString encodedHead() {
    return Protos.bytes(directory.head().orElseThrow().encode());
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    notifyAll();
    devices.save();
    log.close();
  }
}
