package org.chainmail.lab.sim.servers;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.chainmail.authority.Countersigner;
import org.chainmail.frames.Protos;
import org.chainmail.lab.sim.world.Dice;
import org.chainmail.lab.sim.world.Machine;
import org.chainmail.lab.sim.world.Network;
import org.chainmail.lab.sim.world.SimulatedProcess;
import org.chainmail.lab.sim.world.SimulatedThread;
import org.chainmail.lab.sim.world.World;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Confirmation;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Legacy;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Listing;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.RestoreNotice;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.RootKey;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.SignIn;
import org.chainmail.protocol.SignatureCheck;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.Suspension;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.Decreed;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.KeptSubscription;
import org.chainmail.wire.authority.Signed;
import org.chainmail.wire.directory.DirectoryCopy;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.directory.ListedWitness;
import org.chainmail.wire.directory.Staff;
import org.chainmail.wire.directory.Statements;
import org.chainmail.wire.relay.Directory;
import org.chainmail.wire.relay.Lookup;
import org.jspecify.annotations.Nullable;

/** Stands in for the authority: it certifies and revokes, and each server hears a little later. */
public final class SimulatedAuthority {
  private static final long MOST_LAG_NANOS = 400_000_000;

  private static final Duration STAY = Duration.ofHours(12);

  private record Change(DirectoryChange change, long atMillis) {}

  private final World world;
  private final Machine machine;
  private final Dice dice;
  private SigningKey key;
  private @Nullable SigningKey root;
  private final Trust trust;
  private Countersigner countersigner;
  private final SimulatedPaging paging;
  private final List<Change> changes = new ArrayList<>();
  private final DirectoryState directory = new DirectoryState();
  private final NavigableMap<Long, Optional<UserId>> keeperSince =
      new TreeMap<>(Map.of(Long.MIN_VALUE, Optional.empty()));
  private List<Machine> hosts;
  private long lastSignIn;
  private byte @Nullable [] firstKey;
  private List<ListedWitness> witnesses = List.of();

  /** Every device checks the same signatures, and once is enough to know the answer. */
  private final Map<Hash, Boolean> checked = new HashMap<>();

  public SimulatedAuthority(World world) {
    this.world = world;
    machine = new Machine(world, "authority", Machine.Uplink.DATA_CENTRE);
    hosts = List.of(machine);
    dice = world.dice().split();
    key = newKey();
    trust = new Trust(key.publicKey(), signatures());
    paging = new SimulatedPaging(machine, directory, key, this::handOver);
    countersigner = newCountersigner();
  }

  private Countersigner newCountersigner() {
    return new Countersigner(directory, key, () -> Instant.ofEpochMilli(machine.wallMillis()));
  }

  public Machine machine() {
    return machine;
  }

  /** Where devices ask. */
  public List<Machine> hosts() {
    return hosts;
  }

  /** From now on {@link #machine} stands for whichever of them leads. */
  public void growToThree() {
    hosts =
        IntStream.rangeClosed(1, 3)
            .mapToObj(i -> new Machine(world, "authority" + i, Machine.Uplink.DATA_CENTRE))
            .toList();
  }

  public SimulatedPaging paging() {
    return paging;
  }

  /** Servers share it, and so follow a succession at once. */
  public Trust trust() {
    return trust;
  }

  /** For a device that starts. Sharing is cheaper, and does no harm if the key cannot change. */
  public Trust trustOfADevice() {
    return firstKey == null ? trust : new Trust(firstKey, signatures());
  }

  /** Only devices that start after this follow a succession each by itself. */
  public void makeRoot() {
    firstKey = key.publicKey();
    root = newKey();
    nameRoot(RootKey.of(root));
  }

  /** For a thief. */
  public SigningKey key() {
    return key;
  }

  /** The caller drops every device's connections, as real servers do. */
  public void replaceKey() {
    SigningKey next = newKey();
    Legacy.Draft draft = new Legacy.Draft(trust.keys(), next.publicKey());
    Trust collector = draft.collector();
    changes.forEach(it -> Statements.bequeath(it.change, collector));
    directory.signHead(key, machine.wallMillis());
    Legacy legacy =
        draft.sign(
            new byte[1],
            Head.ZERO,
            machine.wallMillis(),
            RootKey.firstNamingIn(directory.revocations(0)).orElseThrow(),
            Objects.requireNonNull(root));
    key = next;
    trust.keys().adopt(legacy);
    countersigner = newCountersigner();
    paging.signWith(key);
    DirectoryChange.Builder change =
        DirectoryChange.newBuilder()
            .addRevocations(Protos.bytes(legacy.succession().item(key).encode()));
    for (Staff.Member member : directory.staff().after("")) {
      retireSpareKeys(member.user(), change);
    }
    publish(change);
  }

  private void retireSpareKeys(UserId user, DirectoryChange.Builder change) {
    directory.devices(user).stream()
        .filter(Certificate::isSpareKey)
        .forEach(
            own -> change.addRevocations(revocationOf(own)).addRetired(Protos.bytes(own.encode())));
  }

  public SignatureCheck signatures() {
    return (publicKey, message, signature) ->
        checked.computeIfAbsent(
            Hash.digest(new Encoder().blob(publicKey).blob(message).blob(signature).toBytes()),
            _ -> Ed25519.fastest().verify(publicKey, message, signature));
  }

  public Signer certify(Role role, String name) {
    return certify(role, name, new byte[0]);
  }

  public Signer enrol(String user, byte[] encryptionKey) {
    return certify(Role.DEVICE, user, encryptionKey);
  }

  private Signer certify(Role role, String name, byte[] encryptionKey) {
    SigningKey own = newKey();
    return new Signer(certify(role, name, own.publicKey(), encryptionKey), own);
  }

  public Certificate addSpareKey(UserId user, byte[] encryptionKey) {
    return certify(Role.DEVICE, user.name(), Certificate.noSigningKey(), encryptionKey);
  }

  private Certificate certify(Role role, String name, byte[] signingKey, byte[] encryptionKey) {
    Certificate certificate =
        Certificate.issue(
            new Certificate.Claims(role, new UserId(name), name, signingKey, encryptionKey), key);
    if (!directory.lists(certificate) && !isRevoked(certificate)) {
      publish(DirectoryChange.newBuilder().addCertificates(Protos.bytes(certificate.encode())));
    }
    return certificate;
  }

  /** It lasts longer than any run. */
  public Signer signIn(Certificate spare) {
    SigningKey own = newKey();
    lastSignIn = Math.max(lastSignIn + 1, machine.wallMillis());
    SignIn stay = new SignIn(lastSignIn, lastSignIn + STAY.toMillis(), own.publicKey());
    return new Signer(spare.signedIn(stay, key), own);
  }

  /** As it stands at the authority, which no server lags behind for long. */
  public DirectoryState directory() {
    return directory;
  }

  /** To be woken for every message. */
  void subscribe(Certificate device) {
    publish(
        DirectoryChange.newBuilder()
            .setSubscription(
                KeptSubscription.newBuilder()
                    .setDevice(Protos.bytes(device.id()))
                    .setUser(device.subject().name())));
  }

  public void nameRoot(RootKey root) {
    publish(DirectoryChange.newBuilder().addRevocations(Protos.bytes(root.signedBy(key).encode())));
  }

  /** Of the whole list so far. The real one waits for 1,024 items, and a week. */
  public void archiveRevocations() {
    long size = changes.stream().mapToLong(it -> it.change.getRevocationsCount()).sum();
    if (size > directory.archivedCount() + 1) {
      publish(
          DirectoryChange.newBuilder()
              .addRevocations(Protos.bytes(directory.nextArchive(size).wordOf(key).encode())));
    }
  }

  public void raiseLevel(Level level) {
    if (directory.level().isBelow(level)) {
      publish(DirectoryChange.newBuilder().addRevocations(Protos.bytes(sign(level).encode())));
    }
  }

  void listWitnesses(List<ListedWitness> listed) {
    witnesses = listed;
  }

  List<ListedWitness> witnesses() {
    return witnesses;
  }

  /** Tells nobody. */
  public Revocation sign(Level level) {
    return level.signedBy(key);
  }

  public void confirmAdmin(ConversationId conversation, UserId admin) {
    Revocation word = Confirmation.issue(conversation, admin, directory.revocations(0).size(), key);
    publish(DirectoryChange.newBuilder().addRevocations(Protos.bytes(word.encode())));
  }

  public void listRole(UserId role, List<UserId> people, int patienceSeconds) {
    listRole(role, people, patienceSeconds, Optional.empty());
  }

  private void lapse(UserId role, Rota.Lapse lapse) {
    Rota old = directory.decrees().rota(role).orElseThrow();
    listRole(role, old.people(), old.patienceSeconds(), Optional.of(lapse));
  }

  private void listRole(
      UserId role, List<UserId> people, int patienceSeconds, Optional<Rota.Lapse> lapse) {
    Optional<Rota> old = directory.decrees().rota(role);
    long serial = old.map(Rota::serial).orElse(0L) + 1;
    Rota next = Rota.issue(role, role.name(), people, patienceSeconds, serial, lapse, key);
    decree(Decreed.newBuilder().addRotas(Protos.bytes(next.encode())), old.map(Rota::id), role);
  }

  public boolean wasKeeperAt(UserId user, long millis) {
    return keeperSince.headMap(millis, true).lastEntry().getValue().equals(Optional.of(user));
  }

  public void nameKeeper(Optional<UserId> keeper) {
    nameKeeper(keeper, true);
  }

  public void nameKeeper(Optional<UserId> keeper, boolean coversChats) {
    keeperSince.put(world.millis(), keeper);
    world.trace("the keeper is " + keeper);
    Optional<RecordsPolicy> old = directory.decrees().policy();
    RecordsPolicy next =
        RecordsPolicy.issue(
            old.map(RecordsPolicy::serial).orElse(0L) + 1, keeper, coversChats, key);
    decree(
        Decreed.newBuilder().setRecordsPolicy(Protos.bytes(next.encode())),
        old.map(RecordsPolicy::id),
        RecordsPolicy.SUBJECT);
  }

  private void decree(Decreed.Builder decreed, Optional<Hash> replaced, UserId subject) {
    DirectoryChange.Builder change = DirectoryChange.newBuilder().setDecreed(decreed);
    replaced.ifPresent(
        id -> change.addRevocations(Protos.bytes(Revocation.issue(id, subject, key).encode())));
    publish(change);
  }

  public Handover handOver(Handover.Request request) {
    Handover handover =
        Handover.issue(request, machine.wallMillis(), request.previous().index() + 1, key);
    publish(
        DirectoryChange.newBuilder()
            .setDecreed(Decreed.newBuilder().addHandovers(Protos.bytes(handover.encode()))));
    return handover;
  }

  public void announceRestore(Map<Integer, Integer> successorShards) {
    Decreed.Builder notices = Decreed.newBuilder();
    new TreeMap<>(successorShards)
        .forEach(
            (shard, next) ->
                notices.addRestoreNotices(
                    Protos.bytes(
                        RestoreNotice.issue(shard, next, machine.wallMillis(), key).encode())));
    publish(DirectoryChange.newBuilder().setDecreed(notices));
  }

  Directory revocationsFrom(long position) {
    directory.signHead(key, machine.wallMillis());
    return directory.lookup(Lookup.newBuilder().setRevocationsFrom(position).build());
  }

  public boolean isRevoked(Certificate device) {
    return directory.isRevoked(device.id());
  }

  /** A device takes its user's spare keys with it. */
  public void revoke(Certificate device) {

    if (isRevoked(device)) {
      return;
    }
    DirectoryChange.Builder change = DirectoryChange.newBuilder();
    if (!device.device().isSpareKey()) {
      retireSpareKeys(device.subject(), change);
    }
    publish(change.addRevocations(revocationOf(device)));
    paging.lapsesDue().forEach(this::lapse);
  }

  /** Revoking a retired spare key again has its wraps deleted. */
  void deleteRetired(Certificate spare) {
    publish(DirectoryChange.newBuilder().addRevocations(revocationOf(spare)));
  }

  private ByteString revocationOf(Certificate device) {
    return Protos.bytes(Revocation.issue(device.id(), device.subject(), key).encode());
  }

  public void markService(UserId user, boolean isService) {
    Listing.Standing standing = isService ? Listing.Standing.SERVICE : Listing.Standing.STAFF;
    Listing listing = Listing.issue(user, user.name(), "", standing, changes.size(), key);
    publish(DirectoryChange.newBuilder().addListings(Protos.bytes(listing.encode())));
  }

  public void suspend(UserId user) {
    Revocation item = Suspension.NEVER.next(true, false, machine.wallMillis()).of(user, key);
    publish(DirectoryChange.newBuilder().addRevocations(Protos.bytes(item.encode())));
  }

  /** The user has left the hospital. Their devices are to be revoked too. */
  public void recordDeparture(UserId leaver) {
    Revocation departure = Revocation.departure(leaver, changes.size(), key);
    publish(DirectoryChange.newBuilder().addRevocations(Protos.bytes(departure.encode())));
    for (Rota rota : directory.decrees().rotasListing(leaver)) {
      List<UserId> rest = rota.people().stream().filter(user -> !user.equals(leaver)).toList();
      listRole(rota.role(), rest, rota.patienceSeconds());
    }
    if (directory.decrees().policy().flatMap(RecordsPolicy::keeper).equals(Optional.of(leaver))) {
      nameKeeper(Optional.empty());
    }
  }

  private void publish(DirectoryChange.Builder change) {
    changes.add(new Change(change.build(), machine.wallMillis()));
    countersigner.beforeApplying(change.build());
    directory.apply(change.build());
  }

  private SigningKey newKey() {
    return new SigningKey(Ed25519.fastest(), dice.bytes(Ed25519.KEY_BYTES));
  }

  Mirror mirrorOn(Machine server) {
    return new Mirror(server);
  }

  /** A server's copy of the directory, which outlasts its crashes. */
  final class Mirror implements DirectoryCopy {
    private final Machine server;
    private final DirectoryState roster = new DirectoryState();
    private Consumer<Certificate> onCertified = _ -> {};
    private final Map<Hash, Long> heardAtMillis = new HashMap<>();
    private int applied;
    private Optional<List<ListedWitness>> listed = Optional.empty();

    private Mirror(Machine server) {
      this.server = server;
    }

    Optional<Long> heardOfRevocationAt(Hash certificate) {
      return Optional.ofNullable(heardAtMillis.get(certificate));
    }

    void follow(SimulatedProcess process, Runnable onRevocation) {
      SimulatedThread thread = process.newThread();
      thread.execute(() -> poll(thread, onRevocation));
    }

    Optional<List<ListedWitness>> listedWitnesses() {
      return listed;
    }

    private void poll(SimulatedThread thread, Runnable onRevocation) {
      listed = machine.reaches(server) ? Optional.of(witnesses) : listed;
      if (applied < changes.size() && machine.reaches(server)) {
        List<Change> news = changes.subList(applied, changes.size());
        applied = changes.size();
        List<Revocation> revocations =
            news.stream().flatMap(it -> roster.apply(it.change).stream()).toList();
        revocations.forEach(it -> heardAtMillis.putIfAbsent(it.certificate(), world.millis()));
        if (!revocations.isEmpty() || roster.head().isEmpty()) {
          roster.signHead(key, headMillis());
        }
        if (!revocations.isEmpty()) {
          onRevocation.run();
        }
        news.stream()
            .flatMap(it -> it.change.getCertificatesList().stream())
            .forEach(encoded -> onCertified.accept(Certificate.decode(encoded.toByteArray())));
      }
      thread.after(
          machine.world().dice().nextLong(MOST_LAG_NANOS), () -> poll(thread, onRevocation));
    }

    /** What a node asks at a revocation. */
    CompletableFuture<AuthorityReply> ask(AuthorityRequest.Builder request) {
      if (!machine.reaches(server) || !server.reaches(machine)) {
        return CompletableFuture.failedFuture(new IOException("the authority is out of reach"));
      }
      Signed answer =
          request.hasCountersign()
              ? countersigner.countersign(request.getCountersign())
              : countersigner.recentRevocations();
      return CompletableFuture.completedFuture(
          AuthorityReply.newBuilder().setSigned(answer).build());
    }

    /** Of the last revocation, so that every server has the same head for the same list. */
    private long headMillis() {
      return changes.reversed().stream()
          .filter(it -> it.change.getRevocationsCount() > 0)
          .findFirst()
          .orElse(changes.getFirst())
          .atMillis;
    }

    @Override
    public DirectoryState directory() {
      return roster;
    }

    @Override
    public List<HostAndPort> authority() {
      return hosts.stream().map(host -> Network.addressOf(host.name())).toList();
    }

    @Override
    public void onCertified(Consumer<Certificate> listener) {
      onCertified = listener;
    }

    @Override
    public boolean isInTouch() {
      return machine.reaches(server);
    }

    @Override
    public void noteUse(Certificate device) {}

    @Override
    public Optional<String> whyNotReady() {
      return roster.head().isPresent() ? Optional.empty() : Optional.of("there is no directory");
    }
  }
}
