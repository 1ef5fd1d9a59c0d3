package org.chainmail.authority;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.chainmail.authority.group.Peers;
import org.chainmail.authority.group.Scribe;
import org.chainmail.authority.rota.Timekeeper;
import org.chainmail.authority.staff.Groups;
import org.chainmail.authority.staff.Logins;
import org.chainmail.authority.staff.Profiles;
import org.chainmail.authority.staff.StaffNumbers;
import org.chainmail.frames.Protos;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.Feed;
import org.chainmail.wire.authority.Follow;
import org.chainmail.wire.authority.Handovers;
import org.chainmail.wire.authority.OperatorAct;
import org.chainmail.wire.authority.Signed;
import org.chainmail.wire.authority.Timetable;
import org.chainmail.wire.directory.ChangeParts;
import org.chainmail.wire.directory.DirectoryLog;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.directory.SuccessionReader;
import org.chainmail.wire.identity.Issuer;
import org.jspecify.annotations.Nullable;

/**
 * The authority's directory, and all that is read from it. Thread-safe. Whoever judges a change
 * holds this object's lock until it is made. On three hosts the leader's memory is ahead of what is
 * committed, so whoever has read it must {@linkplain Scribe#awaitSafe wait} before telling anyone.
 */
final class Ledger implements AutoCloseable {
  private static final int FEED_BYTES = 1024 * 1024;
  private static final int FEED_BYTES_BETWEEN_HOSTS = 8 * 1024;

  /** What mirrors may be given. */
  private record Shown(DirectoryLog.Position end, ByteString head) {}

  final DirectoryState directory = new DirectoryState();
  final ActLog acts = new ActLog();
  final Archivist archivist = new Archivist();
  final StaffNumbers numbers = new StaffNumbers();
  final Logins logins = new Logins();
  final Profiles profiles = new Profiles();
  final Groups groups = new Groups();
  final Map<UserId, Timetable> timetables = new ConcurrentSkipListMap<>();
  final Invitations invitations;
  final DeviceRecords devices;
  final KeptSubscriptions subscriptions;
  final Seals seals;
  final Countersigner countersigner;
  final DirectoryLog log;

  private final Issuer issuer;
  private final InstantSource clock;
  private final HandoverIndex handovers = new HandoverIndex();
  private final ChangeParts parts = new ChangeParts();
  private final SuccessionReader successions;
  private final Object news = new Object();
  private volatile Shown shown =
      new Shown(new DirectoryLog.Position(0, Hash.ZERO), ByteString.EMPTY);
  private volatile DirectoryLog.Position end;
  private volatile @Nullable Scribe scribe;
  private volatile long lastRevokedAt;
  private List<OperatorAct> unrecorded = List.of();

  Ledger(Path folder, Issuer issuer, InstantSource clock, DirectoryLog.OnDamage onDamage)
      throws IOException {
    this.issuer = issuer;
    this.clock = clock;
    invitations = new Invitations(issuer);
    successions = new SuccessionReader(issuer.anchor());
    devices = new DeviceRecords(folder);
    subscriptions = new KeptSubscriptions(issuer);
    seals = new Seals(issuer, new Serials(clock));
    countersigner = new Countersigner(directory, issuer.signingKey(), clock);
    log =
        DirectoryLog.open(
            folder,
            issuer.anchor(),
            onDamage,
            (change, after) -> apply(DirectoryChange.parseFrom(change), after));
    log.markLevel(directory.level());
    end = log.end();
    devices.load();
  }

  /** Null while another host leads. */
  synchronized void writeWith(@Nullable Scribe scribe) {
    this.scribe = scribe;
  }

  Scribe scribe() throws Disconnect {
    Scribe current = scribe;
    if (current == null) {
      throw Peers.unavailable("this host does not lead the authority");
    }
    return current;
  }

  /** The next step also records these acts, in place of any that were named before. */
  synchronized void attribute(List<OperatorAct> acts) {
    unrecorded = acts;
  }

  /** For acts whose effect is outside the directory. */
  synchronized void recordActs() throws IOException {
    if (!unrecorded.isEmpty()) {
      commit(List.of());
    }
  }

  /** All or none, even through a crash. */
  synchronized void commit(List<DirectoryChange.Builder> step) throws IOException {
    List<DirectoryChange.Builder> whole = new ArrayList<>(step);
    unrecorded.forEach(act -> whole.add(DirectoryChange.newBuilder().addActs(act)));
    unrecorded = List.of();
    List<DirectoryChange> records = ChangeParts.number(whole).stream().map(seals::seal).toList();
    List<byte[]> encoded = records.stream().map(DirectoryChange::toByteArray).toList();
    log.markLevel(DirectoryLog.levelIn(records));
    scribe().write(encoded); // First, so that whoever sees the change waits for it.
    boolean revokes = records.stream().anyMatch(record -> record.getRevocationsCount() > 0);
    if (revokes) {
      lastRevokedAt = Long.MAX_VALUE; // Until its place is known.
    }
    for (int i = 0; i < records.size(); i++) {
      advance(records.get(i), end.after(encoded.get(i)), clock.millis());
    }
    if (revokes) {
      lastRevokedAt = end.offset();
      signHead();
    } else {
      showOnceSafe();
    }
  }

  /** For a record that is committed. A host that is in office applies its own as it writes them. */
  void onAppended(byte[] encoded, DirectoryLog.Position after, long madeAtMillis)
      throws IOException {
    if (scribe == null) {
      synchronized (this) {
        advance(DirectoryChange.parseFrom(encoded), after, madeAtMillis);
        log.markLevel(directory.level());
      }
    }
  }

  /** Whether it has acted on records that may never commit. */
  boolean isAheadOfItsFile() {
    return !end.equals(log.end());
  }

  private void advance(DirectoryChange record, DirectoryLog.Position after, long madeAtMillis) {
    countersigner.beforeApplying(record, madeAtMillis);
    apply(record, after);
    end = after;
  }

  private void apply(DirectoryChange record, DirectoryLog.Position after) {
    handovers.apply(record, after);
    for (DirectoryChange change : parts.add(record)) {
      successions.apply(change);
      directory.apply(change);
      invitations.apply(change, after.offset());
      devices.apply(change);
      numbers.apply(change);
      logins.apply(change);
      profiles.apply(change);
      groups.apply(change);
      subscriptions.apply(change);
      seals.apply(change);
      acts.apply(change);
      archivist.apply(change);
      if (change.hasTimetable()) {
        Timekeeper.keep(change.getTimetable(), timetables);
      }
    }
  }

  /** For the holder of the lock. */
  Stream<Handover> recentHandovers(UserId role) {
    return handovers.recent(role);
  }

  Signed handovers(Handovers request) throws IOException, InterruptedException {
    List<DirectoryLog.Position> places;
    synchronized (this) {
      places = handovers.page(request);
    }
    scribe().awaitSafe(); // They are in the file only then.
    return HandoverIndex.read(places, log);
  }

  /**
   * Dates the revocation list afresh. Devices accept each head for an hour. It leaves only if this
   * host still leads after that date, so it lacks no revocation that was confirmed by then.
   */
  synchronized void signHead() throws Disconnect {
    directory.signHead(issuer.signingKey(), clock.millis());
    showOnceSafe();
  }

  private void showOnceSafe() throws Disconnect {
    Shown next = new Shown(end, Protos.bytes(directory.head().orElseThrow().encode()));
    scribe()
        .onceSafe(
            () -> {
              synchronized (news) {
                shown = next;
                news.notifyAll();
              }
            });
  }

  /**
   * What a mirror lacks, once {@link #holdsAllOf} it. If that is nothing, waits up to {@code
   * patience} for a change.
   */
  Feed feed(Follow mirror, boolean isRemote, Duration patience)
      throws IOException, InterruptedException {
    Shown now = awaitOtherThan(new Shown(positionOf(mirror), mirror.getRevocationHead()), patience);
    Feed.Builder feed = Feed.newBuilder().setRevocationHead(now.head);
    return isRemote && now.end.offset() - mirror.getOffset() > FEED_BYTES_BETWEEN_HOSTS
        ? feed.setThroughOffset(now.end.offset())
            .setThroughHash(Protos.bytes(now.end.hash()))
            .build()
        : fill(feed, mirror, now.end.offset());
  }

  /** Adds records up to an offset. The feed keeps its head only if they all fit. */
  Feed fill(Feed.Builder feed, Follow mirror, long through) throws IOException {
    DirectoryLog.Position reached =
        log.read(
            positionOf(mirror),
            Math.min(FEED_BYTES, through - mirror.getOffset()),
            (change, _) -> feed.addChanges(Protos.bytes(change)));
    return (reached.offset() == through ? feed : feed.clearRevocationHead()).build();
  }

  boolean holdsAllOf(Follow mirror) throws IOException {
    return log.passesThrough(positionOf(mirror));
  }

  private static DirectoryLog.Position positionOf(Follow mirror) {
    return new DirectoryLog.Position(mirror.getOffset(), Protos.hash(mirror.getHash()));
  }

  /** The offset after the last change that revoked anything, since it was opened. */
  long lastRevokedAt() {
    return lastRevokedAt;
  }

  /** For whoever cannot wait until it is safe. False while any revocation has yet to commit. */
  boolean isSurelyRevoked(Hash certificate) {
    return directory.isRevoked(certificate) && lastRevokedAt <= log.end().offset();
  }

  long bytes() {
    return end.offset();
  }

  @SuppressWarnings("WaitNotInLoop") // Waking early only sends an empty feed.
  private Shown awaitOtherThan(Shown held, Duration patience) throws InterruptedException {
    synchronized (news) {
      if (shown.equals(held)) {
        news.wait(patience.toMillis());
      }
      return shown;
    }
  }

  @Override
  public synchronized void close() throws IOException {

    log.close();
  }
}
