package org.chainmail.authority;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import org.chainmail.authority.group.Peers;
import org.chainmail.authority.group.Scribe;
import org.chainmail.authority.group.Seat;
import org.chainmail.authority.hosts.Forwarded;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Level;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.directory.DirectoryLog;
import org.chainmail.wire.identity.Issuer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One of three hosts' copy of the authority, and its office while it leads. */
final class HostSeat implements Seat, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HostSeat.class);

  interface OfficeOpener {
    Office open(Authority authority) throws IOException;
  }

  private record RemoteMirror(String host, long number) {}

  private final Map<RemoteMirror, Caller> mirrors = new ConcurrentHashMap<>();
  private final Path folder;
  private final Issuer issuer;
  private final InstantSource clock;
  private final OfficeOpener offices;
  private final CompositeMeterRegistry officeMeters = new CompositeMeterRegistry();
  private volatile Authority authority;
  private volatile @Nullable Office office;
  private volatile boolean stopping;

  HostSeat(Path folder, Issuer issuer, InstantSource clock, OfficeOpener offices)
      throws IOException {
    this.folder = folder;
    this.issuer = issuer;
    this.clock = clock;
    this.offices = offices;
    authority = Authority.amongHosts(folder, issuer, clock);
  }

  Authority authority() {
    return authority;
  }

  Optional<Office> office() {
    return Optional.ofNullable(office);
  }

  void bindTo(MeterRegistry registry) {
    officeMeters.add(registry);
  }

  /**
   * From now on only the file is kept up to date, so that a handover does not wait for a reload.
   */
  void onStopping() {
    stopping = true;
  }

  @Override
  public DirectoryLog log() {
    return authority.ledger().log;
  }

  @Override
  public Level level() {
    return authority.directory().level();
  }

  @Override
  public void onAppended(byte[] record, DirectoryLog.Position after, long madeAtMillis)
      throws IOException {
    if (!stopping) {
      authority.ledger().onAppended(record, after, madeAtMillis);
    }
  }

  @Override
  public void reload() throws IOException {
    Authority old = authority;
    old.close();
    authority = Authority.amongHosts(folder, issuer, clock);
    authority.ledger().countersigner.inherit(old.ledger().countersigner);
  }

  @Override
  public void takeOffice(Scribe scribe) throws IOException {
    if (stopping) {
      throw Peers.unavailable("this host is stopping");
    }
    authority.takeOffice(scribe);
    Office opened = offices.open(authority);
    opened.bindTo(officeMeters);
    office = opened;
    LOG.info("This host now acts as the authority");
  }

  @Override
  public void leaveOffice() throws IOException {
    Optional<Office> left = office();
    office = null;
    left.ifPresent(Office::close);
    officeMeters.clear();
    authority.ledger().writeWith(null);
    if (authority.ledger().isAheadOfItsFile() && !stopping) {
      LOG.info("Reading the directory again, to forget changes that may never commit");
      reload();
    }
  }

  @Override
  public ByteString answer(String host, Forwarded asked) throws IOException, InterruptedException {
    return office()
        .orElseThrow(() -> Peers.unavailable("it does not act as the authority"))
        .answer(AuthorityRequest.parseFrom(asked.getRequest()), callerOf(host, asked))
        .toByteString();
  }

  private Caller callerOf(String host, Forwarded asked) {
    Caller fresh = new Caller(asked.getPeer().isEmpty() ? null : peerOf(asked), true);
    return asked.getMirror() == 0
        ? fresh
        : mirrors.computeIfAbsent(new RemoteMirror(host, asked.getMirror()), _ -> fresh);
  }

  @Override
  public void onMirrorsLeft(String host, LongPredicate which) {
    mirrors.forEach(
        (mirror, caller) -> {
          if (mirror.host.equals(host) && which.test(mirror.number)) {
            mirrors.remove(mirror);
            caller.onClosed();
          }
        });
  }

  @Override
  public void overhear(Forwarded told) throws IOException {
    authority.hearsay().take(AuthorityRequest.parseFrom(told.getRequest()), peerOf(told));
  }

  @Override
  public void close() {
    try {
      authority.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Certificate peerOf(Forwarded request) {
    return Certificate.decode(request.getPeer().toByteArray());
  }
}
