package org.chainmail.wire.directory;

import com.google.common.collect.Iterables;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.chainmail.frames.Protos;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.RevocationHead;
import org.chainmail.wire.Release;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.Feed;
import org.chainmail.wire.authority.Follow;
import org.chainmail.wire.authority.HandBack;
import org.chainmail.wire.authority.RenewTls;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.identity.PrivateFiles;
import org.chainmail.wire.identity.TlsCredentials;
import org.chainmail.wire.identity.TlsKeys;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.Transport;
import org.chainmail.wire.transport.WebSocketClient;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's own copy of the authority's directory. It is kept on disk, so the server starts and
 * serves while the authority is down, and it never gives up a revocation. The same connection
 * renews the server's TLS certificate.
 *
 * <p>Revocations and their head are checked against the pinned key. Certificates are taken on the
 * word of the authority's TLS session, since whoever relies on one checks its signature.
 */
public final class DirectoryMirror implements DirectoryCopy, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryMirror.class);
  private static final String HEAD_FILE = "revocation-head";

  private static final int USES_PER_REQUEST = 20_000;
  private static final int HAND_BACK_BYTES = 256 << 10;
  private static final Duration REDIAL_PAUSE = Duration.ofMillis(250);

  private final Identity identity;
  private final Path folder;
  private final List<HostAndPort> authority;
  private final Consumer<Revocation> onRevoked;
  private final DirectoryState directory = new DirectoryState();
  private final ChangeParts parts = new ChangeParts();
  private final Set<Hash> used = ConcurrentHashMap.newKeySet();
  private final SupportNews support = new SupportNews();
  private final CountDownLatch stopping = new CountDownLatch(1);
  private final Thread follower =
      Thread.ofPlatform().name("directory").daemon().unstarted(this::run);
  private final EventLoopGroup group;
  private final WebSocketClient client;
  private final DirectoryLog log;
  private final WitnessList witnesses;
  private final AdvertisedAuthority advertised;
  private final UnreportedActs acts;

  /** Another than the one that is served, while that is a branch that has been given up. */
  private DirectoryState filling = directory;

  private int hostsTried;
  private byte[] storedHead = new byte[0];

  private volatile Consumer<Certificate> onCertified = _ -> {};
  private volatile List<HostAndPort> followed;
  private volatile boolean lacksRevocations;
  private volatile boolean turnedAway;
  private volatile OptionalLong listAskedForAtNanos = OptionalLong.empty();

  private volatile @Nullable String trouble = "it has not been reached yet";

  private DirectoryMirror(
      Identity identity, Path folder, List<HostAndPort> authority, Consumer<Revocation> onRevoked)
      throws IOException {
    this.identity = identity;
    this.folder = folder;
    this.authority = List.copyOf(authority);
    this.followed = this.authority;
    this.onRevoked = onRevoked;
    this.log = openLog();
    this.witnesses = new WitnessList(folder);
    this.advertised = new AdvertisedAuthority(folder, this.authority);
    this.acts = new UnreportedActs(folder, this::ask);
    log.markLevel(directory.level());
    this.group = Transport.newGroup("directory-link", 1);
    this.client = new WebSocketClient(group, identity.anchor(), ServerRole.AUTHORITY);
  }

  private DirectoryLog openLog() throws IOException {
    if (!Files.exists(folder.resolve(DirectoryLog.FILE_NAME))) {
      PrivateFiles.createFolder(folder);
      DirectoryLog.create(folder, identity.anchor());
    }
    return DirectoryLog.open(
        folder,
        identity.anchor(),
        DirectoryLog.OnDamage.TRUNCATE,
        (change, _) -> parts.add(DirectoryChange.parseFrom(change)).forEach(filling::apply));
  }

  /**
   * Loads the stored copy and starts to follow. It does not wait for the authority.
   *
   * @param authority the addresses of the authority's hosts
   * @param onRevoked called on the mirror's thread for each new revocation, once {@link
   *     DirectoryState#isRevoked} reports it
   */
  public static DirectoryMirror start(
      Identity identity, Path folder, List<HostAndPort> authority, Consumer<Revocation> onRevoked)
      throws IOException {
    DirectoryMirror mirror = new DirectoryMirror(identity, folder, authority, onRevoked);
    mirror.loadHead();
    PinnedRoot.load(folder, identity.anchor().keys());
    PinnedRoot.keepFirst(folder, mirror.directory.revocations(0), identity.anchor().keys());
    mirror.witnesses.load();
    OverheardLevel.load(folder)
        .filter(signed -> signed.isAuthentic(identity.trust()))
        .ifPresent(mirror.directory.activeLevel()::learn);
    mirror.follower.start();
    return mirror;
  }

  @Override
  public List<HostAndPort> authority() {
    return advertised.get();
  }

  @Override
  public DirectoryState directory() {
    return directory;
  }

  @Override
  public void onCertified(Consumer<Certificate> listener) {
    onCertified = listener;
  }

  @Override
  public synchronized void overhearLevel(Revocation signed) {
    if (directory.level().isBelow(Level.shownBy(signed))) {
      OverheardLevel.keep(folder, signed);
      directory.activeLevel().learn(signed);
    }
  }

  @Override
  public void noteUse(Certificate device) {
    used.add(device.id());
  }

  @Override
  public void noteSupport(Certificate device, Level highest) {
    support.note(device.id(), highest);
  }

  @Override
  public Consumer<Optional<String>> beginAct(
      Certificate operator, String action, String detailAfterACrash) {
    return acts.begin(
        ActChain.act(operator, System.currentTimeMillis()).setAction(action).build(),
        detailAfterACrash);
  }

  @Override
  public Optional<String> whyNotReady() {
    if (isServer() && identity.needsTlsOfSuccessor()) {
      return Optional.of(
          "the authority's key has been replaced, and this server has yet to store a TLS certificate of the new one");
    }
    if (lacksRevocations) {
      return Optional.of("the authority's newest revocations cannot be stored: " + trouble);
    }
    return directory.head().isPresent()
        ? directory.whyLevelIsTooLow()
        : Optional.of(
            "there is no copy of the authority's directory yet: "
                + Objects.requireNonNullElse(trouble, "it is on its way"));
  }

  /**
   * Blocks while the hospital is known to be below the floor. Call it before opening anything else
   * on the disk, so that the server can still go back to its earlier release. Meanwhile the
   * authority counts this server as ready for the rise.
   */
  public void awaitFloor() {
    directory.whyLevelIsTooLow().ifPresent(why -> LOG.error("Not starting, because {}", why));
    while (directory.whyLevelIsTooLow().isPresent()) {
      Uninterruptibles.sleepUninterruptibly(REDIAL_PAUSE);
    }
  }

  /** Whether this server's own key is. The authority may hang up before it has sent that news. */
  public boolean isRevoked() {
    return turnedAway || directory.isRevoked(identity.certificate().id());
  }

  /** Asks first the host that it follows, since a silent one would hold it up. */
  public CompletableFuture<AuthorityReply> ask(AuthorityRequest.Builder request) {
    return AuthorityLine.askOnce(client, followed, identity.signer(), Route.DIRECT, request);
  }

  /** As the authority last listed them. */
  public List<HostAndPort> witnesses() {
    return witnesses.get().orElse(List.of()).stream().map(ListedWitness::address).toList();
  }

  /** The same, with any names and zones. Empty until the list is known. */
  public Optional<List<ListedWitness>> listedWitnesses() {
    return witnesses.get();
  }

  /** False until the authority's list has been stored, since an empty one would mean none. */
  public boolean knowsWitnesses() {
    return witnesses.get().isPresent();
  }

  /** Whether the list is one that was asked for after that reading of {@link System#nanoTime}. */
  public boolean hasWitnessesAsOf(long nanos) {
    return listAskedForAtNanos.stream().anyMatch(asked -> asked - nanos > 0);
  }

  /** Since this process started. */
  public boolean hasHeardTheAuthority() {
    return listAskedForAtNanos.isPresent();
  }

  @Override
  public Optional<String> whyNotFollowing() {
    return Optional.ofNullable(trouble);
  }

  @Override
  public boolean isInTouch() {
    return trouble == null;
  }

  public void bindTo(MeterRegistry registry) {
    DirectoryState.bindTo(registry, this::directory);
    directory.bindHeadTo(registry);
    Gauge.builder("chainmail.directory.following", () -> trouble == null ? 1 : 0)
        .register(registry);
    if (isServer()) {
      Gauge.builder(
              "chainmail.tls.certificate.remaining",
              () -> Duration.between(Instant.now(), identity.tls().expiry()).toSeconds())
          .baseUnit("seconds")
          .register(registry);
    }
  }

  @Override
  public void close() {
    stopping.countDown();
    Transport.shutDown(group);
    follower.interrupt();
    Uninterruptibles.joinUninterruptibly(follower);
    try {
      log.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A host may be cut off from the one that leads, so each is tried before a pause. */
  private void run() {
    List<HostAndPort> order = authority;
    do {
      try (AuthorityLink link =
          AuthorityLink.await(AuthorityLink.dial(client, order, identity.signer(), Route.DIRECT))) {
        order = AuthorityLink.after(link.address, authority);
        follow(link);
      } catch (IOException | RuntimeException e) {
        turnedAway |= e instanceof Disconnect why && why.reason() == Disconnect.Reason.REVOKED;
        hostsTried = e instanceof Disconnect ? (hostsTried + 1) % authority.size() : 0;
        if (hostsTried == 0) {
          report(Objects.requireNonNullElse(e.getMessage(), e.toString()));
        }
      }
    } while (!Uninterruptibles.awaitUninterruptibly(
        stopping, hostsTried == 0 ? REDIAL_PAUSE : Duration.ZERO));
  }

  private void follow(AuthorityLink link) throws IOException {
    followed = Stream.concat(Stream.of(link.address), authority.stream()).distinct().toList();
    support.repeatAll();
    if (wasFedByAThief()) {
      startAfresh("It went on under a key that has been replaced");
    }
    // Naming no head at first gets an answer at once, even if nothing is new.
    ByteString knownHead = ByteString.EMPTY;
    while (stopping.getCount() > 0) {
      DirectoryLog.Position end = log.end();
      Follow.Builder follow =
          Follow.newBuilder()
              .setOffset(end.offset())
              .setHash(Protos.bytes(end.hash()))
              .setRevocationHead(knownHead)
              .setSupportedLevel(Level.NEWEST.number())
              .setRelease(Release.NAME)
              .addAllDevices(support.take(USES_PER_REQUEST));
      Iterables.limit(Iterables.consumingIterable(used), USES_PER_REQUEST)
          .forEach(device -> follow.addUsed(Protos.bytes(device)));
      long askedAtNanos = System.nanoTime();
      Feed feed =
          AuthorityLink.await(link.ask(AuthorityRequest.newBuilder().setFollow(follow))).getFeed();
      if (feed.getBranched()) {
        handBack(link);
        startAfresh("All but its invitations were handed back");
        continue;
      }
      advertised.keep(feed); // Before the head, with which this server takes devices.
      take(feed);
      witnesses.keep(feed);
      listAskedForAtNanos = OptionalLong.of(askedAtNanos);
      knownHead = feed.getRevocationHead();
      hostsTried = 0;
      report(null);
      acts.report();
      renewTlsIfDue(link);
    }
  }

  /** The authority goes on from another branch, and takes from this one whatever it lacks. */
  private void handBack(AuthorityLink link) throws IOException {
    ChangeParts steps = new ChangeParts();
    DirectoryLog.Position at = DirectoryLog.start(identity.anchor());
    while (!at.equals(log.end())) {
      List<DirectoryChange> whole = new ArrayList<>();
      at =
          log.read(
              at,
              HAND_BACK_BYTES,
              (change, _) -> whole.addAll(steps.add(DirectoryChange.parseFrom(change))));
      HandBack.Builder batch = HandBack.newBuilder();
      int bytes = 0;
      for (int i = 0; i < whole.size(); i++) {
        batch.addChanges(whole.get(i));
        bytes += whole.get(i).getSerializedSize();
        if (bytes >= HAND_BACK_BYTES || i == whole.size() - 1) {
          AuthorityLink.await(link.ask(AuthorityRequest.newBuilder().setHandBack(batch)));
          batch.clear();
          bytes = 0;
        }
      }
    }
  }

  /** If such a copy were longer than the authority's, it would be taken for the better one. */
  private boolean wasFedByAThief() throws IOException {
    Head before = identity.anchor().keys().legacy().map(it -> it.terms().directory()).orElse(null);
    if (before == null || log.end().offset() <= before.index()) {
      return false;
    }
    DirectoryLog.Position last = new DirectoryLog.Position(before.index(), before.hash());
    List<DirectoryChange> next = new ArrayList<>();
    if (log.passesThrough(last)) {
      log.read(last, 1, (change, _) -> next.add(DirectoryChange.parseFrom(change)));
    }
    ByteString succession = Protos.bytes(identity.anchor().keys().legacy().orElseThrow().part(0));
    return next.stream().noneMatch(it -> it.getLegacyPart().equals(succession));
  }

  private void startAfresh(String remark) throws IOException {
    Files.deleteIfExists(folder.resolve(HEAD_FILE));
    storedHead = new byte[0];
    Path kept = log.setAsideAfter(DirectoryLog.start(identity.anchor()));
    filling = new DirectoryState();
    LOG.error(
        "This copy of the directory had branched from the authority's, and is now {}. {}",
        kept,
        remark);
  }

  private void take(Feed feed) throws IOException {
    List<DirectoryChange> records = new ArrayList<>();
    for (ByteString encoded : feed.getChangesList()) {
      records.add(checked(DirectoryChange.parseFrom(encoded)));
    }
    store(feed, records);
    List<DirectoryChange> changes = records.stream().flatMap(it -> parts.add(it).stream()).toList();
    List<Revocation> revoked = new ArrayList<>();
    changes.forEach(change -> revoked.addAll(filling.apply(change)));
    try {
      PinnedRoot.keepFirst(folder, revoked, identity.anchor().keys());
      if (!feed.getRevocationHead().isEmpty()) {
        byte[] head = feed.getRevocationHead().toByteArray();
        adopt(head);
        lacksRevocations = false;
        if (!filling.equals(directory)) {
          directory.become(filling, identity.trust());
          turnedAway = false;
          filling = directory;
          // So that whoever listens looks again at all whom the branch had let in.
          directory.revocations(0).reversed().stream().limit(1).forEach(revoked::add);
        }
        if (!Arrays.equals(head, storedHead)) {
          PrivateFiles.write(
              folder.resolve(HEAD_FILE), new Encoder().version().blob(head).toBytes());
          storedHead = head;
        }
      }
    } finally {
      revoked.forEach(directory::bar);
      revoked.forEach(onRevoked);
      changes.stream()
          .flatMap(change -> change.getCertificatesList().stream())
          .forEach(encoded -> onCertified.accept(Certificate.decode(encoded.toByteArray())));
    }
  }

  /** A full disk lets no revoked device in. */
  private void store(Feed feed, List<DirectoryChange> records) throws IOException {
    try {
      if (!records.isEmpty()) {
        log.markLevel(DirectoryLog.levelIn(records));
        log.append(feed.getChangesList().stream().map(ByteString::toByteArray).toList());
      }
    } catch (IOException e) {
      // Without a head, the feed stops short of what may be revoked further on.
      lacksRevocations =
          feed.getRevocationHead().isEmpty()
              || records.stream().anyMatch(record -> record.getRevocationsCount() > 0);
      ChangeParts steps = new ChangeParts();
      records.stream()
          .flatMap(record -> steps.add(record).stream())
          .flatMap(change -> change.getRevocationsList().stream())
          .map(encoded -> Revocation.decode(encoded.toByteArray()))
          .filter(directory::bar)
          .forEach(onRevoked);
      throw e;
    }
  }

  private DirectoryChange checked(DirectoryChange change) throws IOException {
    for (ByteString revocation : change.getRevocationsList()) {
      if (!Revocation.decode(revocation.toByteArray()).isAuthentic(identity.trust())) {
        throw new IOException("a revocation has a bad signature");
      }
    }
    return change;
  }

  private void adopt(byte[] encoded) throws IOException {
    RevocationHead head = RevocationHead.decode(encoded);
    if (!head.isAuthentic(identity.trust()) || !filling.adopt(head)) {
      throw new IOException("the revocation head does not match the directory");
    }
  }

  private void loadHead() {
    Path file = folder.resolve(HEAD_FILE);
    if (Files.exists(file)) {
      try {
        adopt(PrivateFiles.read(file, "revocation head", Decoder::blob));
      } catch (IOException | MalformedException e) {
        LOG.warn("Waiting for the authority, because {}", e.getMessage());
      }
    }
  }

  private void renewTlsIfDue(AuthorityLink link) throws IOException {
    if (!isServer()
        || !(identity.needsTlsOfSuccessor() || identity.tls().isDueForRenewal(Instant.now()))) {
      return;
    }
    KeyPair keys = TlsKeys.generate();
    RenewTls.Builder renew =
        RenewTls.newBuilder().setPublicKey(Protos.bytes(keys.getPublic().getEncoded()));
    AuthorityReply reply =
        AuthorityLink.await(link.ask(AuthorityRequest.newBuilder().setRenewTls(renew)));
    TlsCredentials renewed =
        new TlsCredentials(
            keys.getPrivate(), TlsKeys.certificate(reply.getTlsCertificate().toByteArray()));
    if (renewed.start().isAfter(Instant.now())) {
      LOG.error("Keeping the old TLS certificate: the authority's clock is days ahead of this one");
      return;
    }
    try {
      identity.renew(renewed);
      LOG.info("Renewed the TLS certificate until {}", identity.tls().expiry());
    } catch (IOException e) {
      LOG.error("Cannot store a renewed TLS certificate: {}", e.toString());
    }
  }

  private boolean isServer() {
    return ServerRole.of(identity.certificate().role()).isPresent();
  }

  private void report(@Nullable String problem) {
    if (Objects.equals(problem, trouble) || stopping.getCount() == 0) {
      return;
    }
    trouble = problem;
    if (problem == null) {
      LOG.info("Following the authority's directory");
    } else {
      LOG.warn("Not following the authority's directory: {}", problem);
    }
  }
}
