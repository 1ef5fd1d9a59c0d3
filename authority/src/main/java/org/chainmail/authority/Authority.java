package org.chainmail.authority;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.chainmail.authority.group.HostGroup;
import org.chainmail.authority.group.Peers;
import org.chainmail.authority.group.Scribe;
import org.chainmail.frames.Protos;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.frames.identity.ServerName;
import org.chainmail.frames.identity.TrustAnchor;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Confirmation;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Legacy;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.RevocationArchive;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.RootKey;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Decreed;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.authority.NameKeeper;
import org.chainmail.wire.authority.OperatorAct;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.PersonRecord;
import org.chainmail.wire.authority.Profile;
import org.chainmail.wire.directory.DirectoryLog;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.directory.Staff;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.identity.KeyCover;
import org.chainmail.wire.identity.PrivateFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The hospital's identity key and its directory, on one folder that it holds until closed. On a
 * single host every change is durable before its method returns. A {@link AuthorityRefusal} changes
 * nothing. Thread-safe.
 */
public final class Authority implements AutoCloseable {
  public static final String KEY_FILE = "authority-key";

  private static final Logger LOG = LoggerFactory.getLogger(Authority.class);

  /** Fits a frame even if each is a leaver with all the certificates that one may have. */
  private static final int ORDERS_PER_RECORD = 256;

  private final Path folder;
  private final Issuer issuer;
  private final InstantSource clock;
  private final Ledger ledger;
  private final DirectoryState directory;
  private final Invitations invitations;
  private final Registrar registrar;
  private final Decreer decreer;
  private final Certifier certifier;
  private final Salvage salvage;
  private final Hearsay hearsay;

  private Authority(Path folder, Issuer issuer, InstantSource clock, DirectoryLog.OnDamage onDamage)
      throws IOException {
    this.folder = folder;
    this.issuer = issuer;
    this.clock = clock;
    ledger = new Ledger(folder, issuer, clock, onDamage);
    directory = ledger.directory;
    invitations = ledger.invitations;
    Serials serials = new Serials(clock);
    registrar =
        new Registrar(directory, ledger.numbers, ledger.logins, serials, issuer.signingKey());
    decreer = new Decreer(directory, ledger.seals, serials, issuer.signingKey());
    certifier = new Certifier(ledger, registrar, issuer, clock);
    salvage = new Salvage(ledger, registrar, decreer, anchor().newTrust(Ed25519.fastest()));
    hearsay = new Hearsay(ledger, folder, clock);
  }

  private static Authority alone(Path folder, Issuer issuer, InstantSource clock)
      throws IOException {
    if (Files.exists(folder.resolve(HostGroup.FOLDER))) {
      throw new IOException(
          folder
              + " is one of three hosts' folders, and must not sign by itself. See 'Joining the hosts afresh' in docs/authority-hosts.md");
    }
    Authority authority = new Authority(folder, issuer, clock, DirectoryLog.OnDamage.REFUSE);
    try {
      authority.takeOffice(new SoleScribe(authority.ledger.log, folder));
    } catch (IOException e) {
      authority.close();
      throw e;
    }
    authority.recordEarlierDepartures();
    authority.retireEarlierSpareKeys();
    return authority;
  }

  /** It changes nothing until it takes office. What its folder lacks comes from the others. */
  static Authority amongHosts(Path folder, Issuer issuer, InstantSource clock) throws IOException {
    if (!Files.exists(folder.resolve(DirectoryLog.FILE_NAME))) {
      PrivateFiles.createFolder(folder);
      DirectoryLog.create(folder, issuer.anchor());
    }
    boolean joined = Files.exists(folder.resolve(HostGroup.FOLDER));
    Authority authority =
        new Authority(
            folder,
            issuer,
            clock,
            joined ? DirectoryLog.OnDamage.TRUNCATE : DirectoryLog.OnDamage.REFUSE);
    // The servers of 0.4.0 would not look for the host that leads.
    if (!joined
        && authority.directory.hasServers()
        && authority.directory.level().isBelow(Level.TWO)) {
      authority.close();
      throw new IOException(
          "three hosts need feature level 2. Run this one without 'hosts' until the level is raised, or if it was a standby, delete its 'directory' file");
    }
    return authority;
  }

  /** Appends the succession to the directory that its legacy was drawn from. */
  static Authority succeed(Path folder, Issuer successor, Legacy legacy, List<Certificate> suspects)
      throws IOException {
    Authority next =
        new Authority(folder, successor, InstantSource.system(), DirectoryLog.OnDamage.REFUSE);
    List<DirectoryChange.Builder> step = new ArrayList<>();
    for (int i = 0; i < legacy.partCount(); i++) {
      step.add(DirectoryChange.newBuilder().setLegacyPart(Protos.bytes(legacy.part(i))));
    }
    step.add(
        DirectoryChange.newBuilder()
            .addRevocations(
                Protos.bytes(legacy.succession().item(successor.signingKey()).encode())));
    List<Certificate> spareKeys =
        Streams.stream(next.directory.staff().after(""))
            .flatMap(it -> next.liveSpareKeys(it.user()).stream())
            .filter(Predicate.not(Set.copyOf(suspects)::contains))
            .toList();
    Lists.partition(spareKeys, ORDERS_PER_RECORD).forEach(part -> step.add(next.retiring(part)));
    Lists.partition(suspects, ORDERS_PER_RECORD)
        .forEach(
            part ->
                step.add(
                    DirectoryChange.newBuilder()
                        .addAllRevocations(Lists.transform(part, next.registrar::revocation))));
    next.ledger.writeWith(new SoleScribe(next.ledger.log, folder));
    next.ledger.attribute(
        List.of(
            OperatorAct.newBuilder()
                .setAtMs(next.nowMillis())
                .setAction("replace-key")
                .setDetail(
                    "%d certificates revoked, %d spare keys retired"
                        .formatted(suspects.size(), spareKeys.size()))
                .build()));
    next.ledger.commit(step);
    return next;
  }

  void takeOffice(Scribe scribe) throws IOException {
    if (!issuer.isInForce()) {
      throw Peers.unavailable(
          anchor().keys().isBehind()
              ? "the directory is from before the authority's key was replaced. Copy in the largest 'directory' file of any server, or the one that came with the key"
              : "this key of the authority has been replaced. Install the new one: see docs/keys.md");
    }
    ledger.writeWith(scribe);
    signHead();
  }

  /** The first release signed nothing about a leaver, so their wards could not tell. */
  private void recordEarlierDepartures() throws IOException {
    List<UserId> leavers =
        Streams.stream(directory.staff().after(""))
            .filter(it -> it.left() && !directory.hasDeparted(it.user()))
            .map(Staff.Member::user)
            .toList();
    if (!leavers.isEmpty()) {
      long serial = ledger.bytes();
      ledger.commit(
          Lists.partition(leavers, ORDERS_PER_RECORD).stream()
              .map(
                  part ->
                      DirectoryChange.newBuilder()
                          .addAllRevocations(
                              Lists.transform(part, user -> registrar.departure(user, serial))))
              .toList());
    }
  }

  /** Release 0.2.0 only marked a revoked device's spare keys, and they went on getting keys. */
  private void retireEarlierSpareKeys() throws IOException {
    List<Certificate> marked =
        ledger.devices.exposed().stream().filter(it -> !directory.isRevoked(it.id())).toList();
    if (!marked.isEmpty()) {
      ledger.commit(
          Lists.partition(marked, ORDERS_PER_RECORD).stream().map(this::retiring).toList());
    }
  }

  /** They get no more keys and sign nobody in, but the relay keeps the wraps that they have. */
  private DirectoryChange.Builder retiring(List<Certificate> spareKeys) {
    return DirectoryChange.newBuilder()
        .addAllRevocations(Lists.transform(spareKeys, registrar::revocation))
        .addAllRetired(Lists.transform(spareKeys, spare -> Protos.bytes(spare.encode())));
  }

  /** For a trial on one machine, whose folder holds everything and can be copied whole. */
  public static Authority create(Path folder) throws IOException {
    return create(folder, Level.NEWEST);
  }

  public static Authority create(Path folder, Level level) throws IOException {
    return create(folder, folder.resolve(KEY_FILE), KeyCover.NONE, level);
  }

  /** Never replaces an authority, since every device has pinned it. */
  public static Authority create(Path folder, Path keyFile, KeyCover cover) throws IOException {
    return create(folder, keyFile, cover, Level.NEWEST);
  }

  private static Authority create(Path folder, Path keyFile, KeyCover cover, Level level)
      throws IOException {
    if (Files.exists(folder.resolve(KEY_FILE))
        || Files.exists(folder.resolve(DirectoryLog.FILE_NAME))) {
      throw new IOException(folder + " already holds an authority");
    }
    if (Files.exists(keyFile)) {
      throw new IOException(keyFile + " already exists");
    }
    PrivateFiles.createFolder(folder);
    Issuer issuer = Issuer.generate();
    PrivateFiles.write(keyFile, cover.seal(issuer.encode()));
    DirectoryLog.create(folder, issuer.anchor());
    Authority created = open(folder, keyFile, cover);
    created.raiseLevel(level);
    return created;
  }

  public static Authority open(Path folder) throws IOException {
    return open(folder, InstantSource.system());
  }

  /** With a key that is kept apart, such as one that systemd decrypts into memory. */
  public static Authority open(Path folder, Path keyFile, KeyCover cover) throws IOException {
    return alone(folder, Issuer.load(keyFile, cover), InstantSource.system());
  }

  public static Authority open(Path folder, InstantSource clock) throws IOException {
    return alone(folder, Issuer.load(folder.resolve(KEY_FILE), KeyCover.NONE), clock);
  }

  /** What is signed with this directly does not reach the directory. */
  public Issuer issuer() {
    return issuer;
  }

  public TrustAnchor anchor() {
    return issuer.anchor();
  }

  public DirectoryState directory() {
    return directory;
  }

  /** Fresh keys for a relay node, a witness or an operator. */
  public Identity newIdentity(Role role, String name) throws IOException {
    Identity identity = issuer.newIdentity(role, name);
    synchronized (ledger) {
      ledger.attribute(
          List.of(
              OperatorAct.newBuilder()
                  .setAtMs(clock.millis())
                  .setAction("certify")
                  .setDetail(Ascii.toLowerCase(role.name()) + " " + name)
                  .build()));
      try {
        certify(List.of(identity.certificate().claims()));
      } finally {
        ledger.attribute(List.of());
      }
    }
    return identity;
  }

  /**
   * Certifies any number of keys, in order, on all cores. Repeating it changes nothing. After a
   * refusal, batches before the refused one stay certified.
   */
  public List<Certificate> certify(List<Certificate.Claims> claims) throws IOException {
    return certifier.certify(claims);
  }

  /** A TLS certificate for a server that the directory lists. */
  public X509Certificate certifyTls(Certificate server, PublicKey key) throws AuthorityRefusal {
    if (!directory.certificates(server.subject()).contains(server)) {
      throw new AuthorityRefusal(server + " is revoked, or is not in the directory");
    }
    return issuer.certifyTls(ServerName.of(server), key, clock.instant());
  }

  /**
   * Judges an order and makes its invitation, if it asks for one, but changes nothing.
   *
   * @param addresses where the device will look for the authority
   */
  Optional<Invitation> approve(Order order, List<HostAndPort> addresses) throws AuthorityRefusal {
    registrar.check(order);
    if (!order.hasInvitationMs() || order.getLeaves()) {
      return Optional.empty();
    }
    return Optional.of(
        invitations.issue(
            new UserId(order.getUser()),
            registrar.nameAfter(order),
            addresses,
            clock.instant(),
            Duration.ofMillis(order.getInvitationMs()),
            ledger.bytes()));
  }

  Registrar.Approved sign(Order order, Optional<Invitation> invitation) {
    return registrar.sign(order, invitation.map(Invitations::record));
  }

  /** All or none, even through a crash. Each is judged again, since others may have acted. */
  void carryOut(List<Registrar.Approved> orders) throws IOException {
    carryOut(orders, List.of());
  }

  void carryOut(List<Registrar.Approved> orders, List<DirectoryChange.Builder> beside)
      throws IOException {
    synchronized (ledger) {
      Set<String> users = new HashSet<>();
      for (Registrar.Approved approved : orders) {
        registrar.check(approved.order());
        if (!users.add(approved.order().getUser())) {
          throw new AuthorityRefusal("there are two orders about " + approved.order().getUser());
        }
      }
      List<DirectoryChange.Builder> step = new ArrayList<>();
      Lists.partition(orders, ORDERS_PER_RECORD).forEach(part -> step.add(registrar.merge(part)));
      DirectoryChange.Builder delisting =
          decreer.without(
              orders.stream()
                  .map(Registrar.Approved::order)
                  .filter(Order::getLeaves)
                  .map(order -> new UserId(order.getUser()))
                  .collect(ImmutableSet.toImmutableSet()));
      if (delisting.hasDecreed()) {
        step.add(delisting);
      }
      step.addAll(beside);
      ledger.commit(step);
    }
  }

  public Decreed nameKeeper(NameKeeper order) throws IOException {
    synchronized (ledger) {
      return decree(decreer.nameKeeper(order));
    }
  }

  /** All or none. Gives the rotas that changed. */
  public Decreed listRoles(List<ListRole> orders) throws IOException {
    synchronized (ledger) {
      return decree(decreer.listRoles(orders));
    }
  }

  public Decreed announceRestore(Map<Integer, Integer> successorShards) throws IOException {
    synchronized (ledger) {
      return decree(decreer.announceRestore(successorShards, clock.millis()));
    }
  }

  /** The caller has checked the request's signature. Repeating it changes nothing. */
  Handover handOver(Handover.Request request) throws IOException {
    synchronized (ledger) {
      Optional<Handover> repeated =
          ledger
              .recentHandovers(request.role())
              .filter(last -> Arrays.equals(last.request().encode(), request.encode()))
              .findAny();
      if (repeated.isPresent()) {
        return repeated.get();
      }
      Handover handover = decreer.handOver(request, clock.millis());
      decree(
          DirectoryChange.newBuilder()
              .setDecreed(Decreed.newBuilder().addHandovers(Protos.bytes(handover.encode()))));
      return handover;
    }
  }

  /** The caller holds the ledger's lock. */
  void lapse(Map<UserId, Rota.Lapse> byRole) throws IOException {
    decree(decreer.withLapses(byRole));
  }

  private Decreed decree(DirectoryChange.Builder change) throws IOException {
    if (change.hasDecreed() || change.getAffirmedCount() > 0) {
      ledger.commit(List.of(change));
    }
    return change.getDecreed();
  }

  UserId roleNamed(String name) throws AuthorityRefusal {
    return decreer.roleNamed(name);
  }

  PersonRecord describe(Staff.Member member) {
    synchronized (ledger) {
      Optional<UserId> keeper = directory.decrees().policy().flatMap(RecordsPolicy::keeper);
      Optional<Profile> profile = ledger.profiles.of(member.user().name());
      return registrar
          .identityOf(member)
          .setTitle(member.title())
          .setSuspendedMs(
              directory.isSuspended(member.user())
                  ? directory.suspensionOf(member.user()).sinceMillis()
                  : 0)
          .setProvided(profile.filter(it -> !it.getDeleted()).isPresent())
          .setHeld(profile.filter(Profile::getHeld).isPresent())
          .setDepartment(member.department())
          .setMayHaveReturned(registrar.mayHaveReturned(member.user()))
          .setService(member.isService())
          .setKeeper(keeper.equals(Optional.of(member.user())))
          .addAllDevices(
              Lists.transform(directory.devicesAndRetiredKeys(member.user()), ledger.devices::of))
          .addAllInvitationsExpireMs(invitations.expiries(member.user(), clock.millis()))
          .build();
    }
  }

  Ledger ledger() {
    return ledger;
  }

  Hearsay hearsay() {
    return hearsay;
  }

  Salvage salvage() {
    return salvage;
  }

  Certifier certifier() {
    return certifier;
  }

  /**
   * Returns the certificate, or nothing if it was revoked already. A phrase can be typed into any
   * device, so its user's spare keys are retired with it. Revoking one of those deletes its wraps.
   */
  public List<Certificate> revoke(UserId subject, Hash id) throws IOException {
    return revoke(subject, id, false);
  }

  /** One that is repeated after a restore is older than its record, so no witness may date it. */
  List<Certificate> revoke(UserId subject, Hash id, boolean repeated) throws IOException {
    synchronized (ledger) {
      List<Certificate> found =
          Stream.concat(
                  directory.certificates(subject).stream(),
                  directory.retiredSpareKeys(subject).stream())
              .filter(held -> held.id().equals(id))
              .toList();
      if (found.isEmpty() && !directory.isRevoked(id)) {
        throw new AuthorityRefusal(subject + " has no certificate " + id);
      }
      // Release 0.5.0 certified servers of any name.
      if (subject.equals(RootKey.SUBJECT) && RootKey.firstIn(directory.revocations(0)).isEmpty()) {
        throw new AuthorityRefusal(
            "that would count as naming the root key, so name the real one first");
      }
      for (Certificate certificate : found) {
        List<Certificate> exposed =
            certificate.role() == Role.DEVICE && !certificate.isSpareKey()
                ? liveSpareKeys(subject)
                : List.of();
        ledger.commit(
            List.of(
                retiring(exposed)
                    .addAllRevocations(registrar.itemsRevoking(certificate))
                    .setHandedBack(repeated)));
        LOG.info("Revoked {}", certificate);
      }
      return found;
    }
  }

  /** For a certificate that was signed in a part of the directory which has been lost. */
  void revokeUnlisted(UserId subject, Hash id, boolean repeated) throws IOException {
    synchronized (ledger) {
      if (subject.equals(RootKey.SUBJECT)) {
        nameRoot(new RootKey(id));
      } else if (ledger.devices.knows(id)) {
        var _ = revoke(subject, id, repeated);
      } else if (!directory.isRevoked(id)) {
        registrar.checkSubject(subject);
        ledger.commit(
            List.of(
                retiring(liveSpareKeys(subject))
                    .addRevocations(registrar.revocation(id, subject))
                    .setHandedBack(repeated)));
        LOG.info("Revoked {} of {}, which is not in the directory", id, subject);
      }
    }
  }

  private List<Certificate> liveSpareKeys(UserId user) {
    return directory.devices(user).stream().filter(Certificate::isSpareKey).toList();
  }

  /**
   * As {@link #revoke}, on the word of one of the user's devices. That may be in a thief's hands,
   * so alone it can revoke only itself, or a retired spare key that another has replaced.
   */
  List<Certificate> revokeFor(Certificate device, Hash id, String invitation) throws IOException {
    synchronized (ledger) {
      UserId user = device.subject();
      if (directory.isRevoked(id)
          && directory.spareKeys(user).stream().noneMatch(it -> it.id().equals(id))) {
        return List.of();
      }
      // A server or an operator may have the same name as a user.
      Certificate target =
          directory.devicesAndRetiredKeys(user).stream()
              .filter(own -> own.id().equals(id))
              .findAny()
              .orElseThrow(() -> new AuthorityRefusal(user + " has no such unrevoked device"));
      boolean isReplaced = directory.isRevoked(id) && !liveSpareKeys(user).isEmpty();
      if (!target.equals(device) && !isReplaced) {
        certifier.requireUserPresent(device, invitation);
      }
      // A passer-by at a shared PC must not delete the history that the last spare key opens.
      if (device.signIn().isEmpty()
          || !invitation.isEmpty()
          || !target.isSpareKey()
          || liveSpareKeys(user).stream().anyMatch(it -> !it.equals(target))) {
        return revoke(user, id);
      }
      ledger.commit(List.of(retiring(List.of(target))));
      LOG.info("Retired {}", target);
      return List.of(target);
    }
  }

  /** Revokes all of a person's certificates and invitations, and returns the certificates. */
  public List<Certificate> revokeLeaver(UserId user) throws IOException {
    return revokeLeaver(user, false);
  }

  List<Certificate> revokeLeaver(UserId user, boolean repeated) throws IOException {
    synchronized (ledger) {
      List<Certificate> held = registrar.personalCertificates(user);
      if (repeated && !held.isEmpty()) {
        ledger.commit(
            List.of(
                DirectoryChange.newBuilder()
                    .addAllRevocations(Lists.transform(held, registrar::revocation))
                    .setHandedBack(true)));
      }
      Order order = Order.newBuilder().setUser(user.name()).setLeaves(true).build();
      carryOut(List.of(sign(order, Optional.empty())));
      held.forEach(certificate -> LOG.info("Revoked {}", certificate));
      return held;
    }
  }

  /** For good, whatever the servers support. Repeating it changes nothing. */
  public void raiseLevel(Level level) throws IOException {
    synchronized (ledger) {
      if (directory.level().isBelow(level)) {
        byte[] signed = level.signedBy(issuer.signingKey()).encode();
        ledger.commit(List.of(DirectoryChange.newBuilder().addRevocations(Protos.bytes(signed))));
      }
    }
  }

  /** The authority cannot see a ward, so it cannot check that the user is an admin there. */
  public void confirmAdmin(ConversationId conversation, UserId admin) throws IOException {
    synchronized (ledger) {
      if (directory.staff().find(admin.name()).filter(it -> !it.left()).isEmpty()) {
        throw new AuthorityRefusal(admin + " is not on the staff");
      }
      byte[] word =
          Confirmation.issue(conversation, admin, clock.millis(), issuer.signingKey()).encode();
      ledger.commit(List.of(DirectoryChange.newBuilder().addRevocations(Protos.bytes(word))));
    }
  }

  /** Once only. Repeating it changes nothing. */
  public void nameRoot(RootKey root) throws IOException {
    synchronized (ledger) {
      Optional<RootKey> named = RootKey.firstIn(directory.revocations(0));
      if (named.isEmpty()) {
        byte[] signed = root.signedBy(issuer.signingKey()).encode();
        ledger.commit(List.of(DirectoryChange.newBuilder().addRevocations(Protos.bytes(signed))));
        LOG.info("The root key is {}", root);
      } else if (!named.get().equals(root)) {
        throw new AuthorityRefusal("the root key is " + named.get() + ", and cannot be replaced");
      }
    }
  }

  /** Vouches for an archive of each stretch of the revocation list that has grown old. */
  public void archiveOldRevocations() throws IOException {
    while (true) {
      synchronized (ledger) {
        RevocationArchive due = ledger.archivist.due(directory, clock.millis()).orElse(null);
        if (due == null) {
          return;
        }
        ledger.commit(
            List.of(
                DirectoryChange.newBuilder()
                    .addRevocations(Protos.bytes(due.wordOf(issuer.signingKey()).encode()))));
      }
    }
  }

  public void cancelInvitations(UserId user) throws IOException {
    synchronized (ledger) {
      if (directory.staff().find(user.name()).isEmpty()) {
        throw new AuthorityRefusal("nothing was cancelled, because nobody has the login " + user);
      }
      ledger.commit(List.of(DirectoryChange.newBuilder().addUninvited(user.name())));
    }
  }

  Path folder() {
    return folder;
  }

  long nowMillis() {
    return clock.millis();
  }

  /** Dates the revocation list afresh. Devices accept each head for an hour. */
  public void signHead() throws IOException {
    ledger.signHead();
  }

  @Override
  public void close() throws IOException {
    hearsay.save();
    ledger.close();
  }
}
