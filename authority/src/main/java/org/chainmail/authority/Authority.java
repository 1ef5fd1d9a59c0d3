package org.chainmail.authority;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.Protos;
import org.chainmail.wire.authority.Account;
import org.chainmail.wire.authority.Decreed;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.Feed;
import org.chainmail.wire.authority.Follow;
import org.chainmail.wire.authority.Handovers;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.authority.NameKeeper;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.PersonRecord;
import org.chainmail.wire.authority.Redeem;
import org.chainmail.wire.authority.Signed;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.directory.AuthorityRefusal;
import org.chainmail.wire.directory.ChangeParts;
import org.chainmail.wire.directory.DirectoryLog;
import org.chainmail.wire.directory.Invitation;
import org.chainmail.wire.directory.Roster;
import org.chainmail.wire.directory.Staff;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.identity.KeyCover;
import org.chainmail.wire.identity.PrivateFiles;
import org.chainmail.wire.identity.ServerName;
import org.chainmail.wire.identity.TrustAnchor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The hospital's identity key and its directory, on one folder that it holds until closed. Every
 * change is durable before its method returns, and a {@link AuthorityRefusal} changes nothing.
 * Thread-safe.
 */
public final class Authority implements AutoCloseable {
  public static final String KEY_FILE = "authority-key";
  public static final int CERTIFICATES_PER_NAME = 100;

  /** Each costs a wrap in every epoch of every conversation of its user. */
  static final int SPARE_KEYS_PER_USER = 4;

  private static final Duration NEW_DEVICE = Duration.ofHours(1);
  private static final Duration SIGNED_IN = Duration.ofMinutes(10);
  private static final Logger LOG = LoggerFactory.getLogger(Authority.class);
  private static final int FEED_BYTES = 1024 * 1024;

  /** Fits a frame even if each is a leaver with all the certificates that one may have. */
  private static final int ORDERS_PER_RECORD = 256;

  private final Path folder;
  private final Issuer issuer;
  private final InstantSource clock;
  private final Roster roster = new Roster();
  private final Invitations invitations;
  private final Registrar registrar;
  private final Decreer decreer;
  private final HandoverIndex handovers = new HandoverIndex();
  private final DeviceRecords devices;
  private final ChangeParts parts = new ChangeParts();
  private final DirectoryLog log;
  private boolean closed;

  private Authority(Path folder, Issuer issuer, InstantSource clock) throws IOException {
    this.folder = folder;
    this.issuer = issuer;
    this.clock = clock;
    this.invitations = new Invitations(issuer);
    this.registrar = new Registrar(roster, issuer.signingKey());
    this.decreer = new Decreer(roster, issuer.signingKey());
    this.devices = new DeviceRecords(folder);
    this.log =
        DirectoryLog.open(
            folder,
            issuer.anchor(),
            DirectoryLog.OnDamage.REFUSE,
            (change, after) -> apply(DirectoryChange.parseFrom(change), after));
    devices.load();
    recordEarlierDepartures();
    signHead();
  }

  /** The first release signed nothing about a leaver, so their wards could not tell. */
  private void recordEarlierDepartures() throws IOException {
    List<UserId> leavers =
        Streams.stream(roster.staff().after(""))
            .filter(it -> it.left() && !roster.hasDeparted(it.user()))
            .map(Staff.Member::user)
            .toList();
    if (!leavers.isEmpty()) {
      long serial = log.end().offset();
      commit(
          Lists.partition(leavers, ORDERS_PER_RECORD).stream()
              .map(
                  part ->
                      DirectoryChange.newBuilder()
                          .addAllRevocations(
                              Lists.transform(part, user -> registrar.departure(user, serial))))
              .toList());
    }
  }

  /** For a trial on one machine, whose folder holds everything and can be copied whole. */
  public static Authority create(Path folder) throws IOException {
    return create(folder, folder.resolve(KEY_FILE), KeyCover.NONE);
  }

  /** Never replaces an authority, since every device has pinned it. */
  public static Authority create(Path folder, Path keyFile, KeyCover cover) throws IOException {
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
    return open(folder, keyFile, cover);
  }

  public static Authority open(Path folder) throws IOException {
    return open(folder, InstantSource.system());
  }

  /** With a key that is kept apart, such as one that systemd decrypts into memory. */
  public static Authority open(Path folder, Path keyFile, KeyCover cover) throws IOException {
    return new Authority(folder, Issuer.load(keyFile, cover), InstantSource.system());
  }

  public static Authority open(Path folder, InstantSource clock) throws IOException {
    return new Authority(folder, Issuer.load(folder.resolve(KEY_FILE), KeyCover.NONE), clock);
  }

  /** What is signed with this directly does not reach the directory. */
  public Issuer issuer() {
    return issuer;
  }

  public TrustAnchor anchor() {
    return issuer.anchor();
  }

  public Roster directory() {
    return roster;
  }

  /** Fresh keys for a relay node, a witness or an operator. */
  public Identity newIdentity(Role role, String name) throws IOException {
    Identity identity = issuer.newIdentity(role, name);
    certify(List.of(identity.certificate().claims()));
    return identity;
  }

  /**
   * Certifies any number of keys, in order, on all cores. Repeating it changes nothing. After a
   * refusal, batches before the refused one stay certified.
   */
  public List<Certificate> certify(List<Certificate.Claims> claims) throws IOException {
    List<Certificate> issued = new ArrayList<>(claims.size());
    for (List<Certificate.Claims> batch :
        Lists.partition(claims, AuthorityClient.APPLICANTS_PER_REQUEST)) {
      List<Certificate> certificates = issue(batch);
      list(certificates, DirectoryChange.newBuilder());
      issued.addAll(certificates);
    }
    return issued;
  }

  /** A TLS certificate for a server that the directory lists. */
  public X509Certificate certifyTls(Certificate server, PublicKey key) throws AuthorityRefusal {
    if (!roster.certificates(server.subject()).contains(server)) {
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
            log.end().offset()));
  }

  Registrar.Approved sign(Order order, Optional<Invitation> invitation) {
    return registrar.sign(order, invitation.map(Invitations::record), log.end().offset());
  }

  /** All or none, even through a crash. Each is judged again, since others may have acted. */
  synchronized void carryOut(List<Registrar.Approved> orders) throws IOException {
    Set<String> users = new HashSet<>();
    for (Registrar.Approved approved : orders) {
      registrar.check(approved.order());
      if (!users.add(approved.order().getUser())) {
        throw new AuthorityRefusal("there are two orders about " + approved.order().getUser());
      }
    }
    long serial = log.end().offset();
    List<DirectoryChange.Builder> step = new ArrayList<>();
    Lists.partition(orders, ORDERS_PER_RECORD)
        .forEach(part -> step.add(registrar.merge(part, serial)));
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
    commit(step);
  }

  public synchronized Decreed nameKeeper(NameKeeper order) throws IOException {
    return decree(decreer.nameKeeper(order));
  }

  /** All or none. Gives the rotas that changed. */
  public synchronized Decreed listRoles(List<ListRole> orders) throws IOException {
    return decree(decreer.listRoles(orders));
  }

  public synchronized Decreed announceRestore(Map<Integer, Integer> successorShards)
      throws IOException {
    return decree(decreer.announceRestore(successorShards, clock.millis()));
  }

  /** The caller has checked the request's signature. Repeating it changes nothing. */
  synchronized Handover handOver(Handover.Request request) throws IOException {
    Optional<Handover> repeated =
        roster
            .decrees()
            .newestHandover(request.role())
            .filter(last -> Arrays.equals(last.request().encode(), request.encode()));
    if (repeated.isPresent()) {
      return repeated.get();
    }
    Handover handover = decreer.handOver(request, clock.millis());
    decree(
        DirectoryChange.newBuilder()
            .setDecreed(Decreed.newBuilder().addHandovers(Protos.bytes(handover.encode()))));
    return handover;
  }

  synchronized Signed handovers(Handovers request) throws IOException {
    return handovers.page(request, log);
  }

  private Decreed decree(DirectoryChange.Builder change) throws IOException {
    if (change.hasDecreed()) {
      commit(List.of(change));
    }
    return change.getDecreed();
  }

  synchronized PersonRecord describe(Staff.Member member) {
    return PersonRecord.newBuilder()
        .setUser(member.user().name())
        .setName(member.name())
        .setDepartment(member.department())
        .setLeft(member.left())
        .addAllDevices(roster.devices(member.user()).stream().map(devices::of).toList())
        .addAllInvitationsExpireMs(invitations.expiries(member.user(), clock.millis()))
        .build();
  }

  DeviceRecords devices() {
    return devices;
  }

  /** Uses up the invitation. With the same keys again, it gives the same certificate. */
  public synchronized Certificate redeem(
      Invitation invitation, byte[] signingKey, byte[] encryptionKey, String label)
      throws IOException {
    invitations.checkGenuine(invitation);
    return useUp(invitation, signingKey, encryptionKey, label);
  }

  /** The same, for an invitation's text or its code. */
  synchronized Certificate redeem(Redeem asked) throws IOException {
    return useUp(
        genuine(asked.getInvitation()),
        asked.getSigningKey().toByteArray(),
        asked.getEncryptionKey().toByteArray(),
        asked.getLabel());
  }

  /**
   * A spare key outlives the device that made it, so a thief with a phone must not be able to add
   * one. Only a device that has just been enrolled needs no invitation.
   */
  synchronized Certificate addSpareKey(Redeem asked, Certificate device) throws IOException {
    if (!Arrays.equals(asked.getSigningKey().toByteArray(), Certificate.noSigningKey())
        || device.signIn().isPresent()) {
      throw new AuthorityRefusal("a user's own device may add a spare key, and nothing else");
    }
    if (!asked.getInvitation().isEmpty()) {
      if (!genuine(asked.getInvitation()).user().equals(device.subject())) {
        throw new AuthorityRefusal("that sign-in or invitation is someone else's");
      }
      return redeem(asked);
    }
    if (clock.millis() - devices.of(device).getEnrolledMs() > NEW_DEVICE.toMillis()) {
      throw new AuthorityRefusal(
          "this device was enrolled over an hour ago, so a spare key needs a sign-in or an invitation");
    }
    Vetting.checkDisplayName(device.subject(), asked.getLabel());
    Certificate.Claims claims =
        new Certificate.Claims(
            Role.DEVICE,
            device.subject(),
            device.claims().displayName(),
            Certificate.noSigningKey(),
            asked.getEncryptionKey().toByteArray());
    Certificate spare = issue(List.of(claims)).getFirst();
    list(List.of(spare), DirectoryChange.newBuilder().setLabel(asked.getLabel()));
    LOG.info("{} added the spare key {}", device, spare);
    return spare;
  }

  Optional<Certificate> spareKey(ByteString encryptionKey) {
    return devices.spareKey(encryptionKey);
  }

  /** Passes if the invitation could enrol a device for that user, or has just enrolled that key. */
  synchronized void checkVouchesFor(String text, Certificate spare) throws AuthorityRefusal {
    Invitation invitation = genuine(text);
    if (!invitation.user().equals(spare.subject())) {
      throw new AuthorityRefusal("that passkey or phrase is not " + invitation.user() + "'s");
    }
    if (!invitations.wasUsedFor(invitation, spare)
        || clock.millis() - devices.of(spare).getEnrolledMs() > SIGNED_IN.toMillis()) {
      invitations.checkUsable(invitation, clock.instant());
    }
  }

  /** For someone whom the provider has vouched for. Only their first sign-in is recorded. */
  synchronized Invitation inviteSignedIn(String login, Hash account, List<HostAndPort> addresses)
      throws IOException {
    Staff.Member member =
        roster
            .staff()
            .find(login)
            .filter(it -> !it.left())
            .orElseThrow(
                () ->
                    new AuthorityRefusal(
                        "you signed in as '" + login + "', who is not on Chainmail's staff list"));
    ByteString digest = Protos.bytes(account);
    Optional<ByteString> known = invitations.accountOf(login);
    if (known.isEmpty()) {
      commit(
          List.of(
              DirectoryChange.newBuilder()
                  .addAccounts(Account.newBuilder().setUser(login).setDigest(digest))));
    } else if (!known.get().equals(digest)) {
      throw new AuthorityRefusal(
          "'"
              + login
              + "' has signed in before with another account. An operator must confirm that you are the same person");
    }
    return invitations.issue(
        member.user(), member.name(), addresses, clock.instant(), SIGNED_IN, log.end().offset());
  }

  private Invitation genuine(String textOrCode) throws AuthorityRefusal {
    Optional<Hash> secret = Invitation.secretOf(textOrCode);
    if (secret.isPresent()) {
      return invitations.withSecret(
          secret.get(), user -> registrar.nameAfter(Order.newBuilder().setUser(user).build()));
    }
    Invitation invitation = Invitation.parse(textOrCode);
    invitations.checkGenuine(invitation);
    return invitation;
  }

  private Certificate useUp(
      Invitation invitation, byte[] signingKey, byte[] encryptionKey, String label)
      throws IOException {
    Vetting.checkDisplayName(invitation.user(), label);
    Certificate.Claims claims =
        new Certificate.Claims(
            Role.DEVICE,
            invitation.user(),
            invitation.terms().displayName(),
            signingKey,
            encryptionKey);
    Certificate certificate = issue(List.of(claims)).getFirst();
    if (invitations.wasUsedFor(invitation, certificate)) {
      refuseIfRevoked(certificate);
      return certificate;
    }
    invitations.checkUsable(invitation, clock.instant());
    registrar.checkStillMeant(invitation);
    if (roster.devices(invitation.user()).contains(certificate)) {
      return certificate;
    }
    list(
        List.of(certificate),
        DirectoryChange.newBuilder().setRedeemed(Protos.bytes(invitation.id())).setLabel(label));
    LOG.info("Enrolled {}", certificate);
    return certificate;
  }

  /** Returns the certificate, or nothing if it was revoked already. */
  public synchronized List<Certificate> revoke(UserId subject, Hash id) throws IOException {
    List<Certificate> found =
        roster.certificates(subject).stream().filter(held -> held.id().equals(id)).toList();
    if (found.isEmpty() && !roster.isRevoked(id)) {
      throw new AuthorityRefusal(subject + " has no certificate " + id);
    }
    for (Certificate certificate : found) {
      commit(
          List.of(DirectoryChange.newBuilder().addRevocations(registrar.revocation(certificate))));
      LOG.info("Revoked {}", certificate);
    }
    return found;
  }

  /** Revokes all of a person's certificates and invitations, and returns the certificates. */
  public synchronized List<Certificate> revokeLeaver(UserId user) throws IOException {
    List<Certificate> held = registrar.personalCertificates(user);
    Order order = Order.newBuilder().setUser(user.name()).setLeaves(true).build();
    carryOut(List.of(sign(order, Optional.empty())));
    held.forEach(certificate -> LOG.info("Revoked {}", certificate));
    return held;
  }

  public synchronized void cancelInvitations(UserId user) throws IOException {
    commit(List.of(DirectoryChange.newBuilder().addUninvited(user.name())));
  }

  Path folder() {
    return folder;
  }

  long nowMillis() {
    return clock.millis();
  }

  /** Dates the revocation list afresh. Devices accept each head for an hour. */
  public synchronized void signHead() {
    roster.signHead(issuer.signingKey(), clock.millis());
    notifyAll();
  }

  /** What a mirror lacks. If that is nothing, waits up to {@code patience} for a change. */
  synchronized Feed feed(Follow mirror, Duration patience)
      throws IOException, InterruptedException {
    DirectoryLog.Position from = positionOf(mirror);
    if (!holdsAllOf(mirror)) {
      throw new AuthorityRefusal(
          "this copy of the directory holds changes that the authority lacks, as after a restore:"
              + " give the authority the longest copy");
    }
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

  long directoryBytes() {
    return log.end().offset();
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    notifyAll();
    devices.save();
    log.close();
  }

  @SuppressWarnings("WaitNotInLoop") // Waking early only sends an empty feed.
  private synchronized void awaitChange(Duration patience) throws InterruptedException {
    wait(patience.toMillis());
  }

  private ByteString encodedHead() {
    return Protos.bytes(roster.head().orElseThrow().encode());
  }

  private List<Certificate> issue(List<Certificate.Claims> claims) throws AuthorityRefusal {
    Vetting.check(claims);
    return claims.parallelStream().map(issuer::certify).toList();
  }

  private synchronized void list(List<Certificate> certificates, DirectoryChange.Builder change)
      throws IOException {
    Map<UserId, Set<Certificate>> held = new HashMap<>();
    for (Certificate certificate : certificates) {
      refuseIfRevoked(certificate);
      Set<Certificate> ofSubject =
          held.computeIfAbsent(certificate.subject(), s -> new HashSet<>(roster.certificates(s)));
      if (ofSubject.add(certificate)) {
        change.addCertificates(Protos.bytes(certificate.encode()));
      }
      if (certificate.isSpareKey()) {
        checkSpareKey(certificate, ofSubject);
      }
      if (ofSubject.size() > CERTIFICATES_PER_NAME) {
        throw new AuthorityRefusal(
            "%s would have over %d certificates: revoke some first"
                .formatted(certificate.subject(), CERTIFICATES_PER_NAME));
      }
    }
    if (change.getCertificatesCount() > 0) {
      commit(List.of(change.setAtMs(clock.millis())));
    }
  }

  /** A sign-in finds its user by the key, so nobody may claim one that has been seen. */
  private void checkSpareKey(Certificate spare, Set<Certificate> ofSubject)
      throws AuthorityRefusal {
    if (spareKey(Protos.bytes(spare.claims().encryptionKey()))
        .filter(it -> !it.equals(spare))
        .isPresent()) {
      throw new AuthorityRefusal("that passkey or phrase has been used before: make a new one");
    }
    if (ofSubject.stream().filter(Certificate::isSpareKey).count() > SPARE_KEYS_PER_USER) {
      throw new AuthorityRefusal(
          "one person may have " + SPARE_KEYS_PER_USER + " spare keys: revoke one first");
    }
  }

  private void refuseIfRevoked(Certificate certificate) throws AuthorityRefusal {
    if (roster.isRevoked(certificate.id())) {
      throw new AuthorityRefusal(certificate + " is revoked: enrol it again with new keys");
    }
  }

  private synchronized void commit(List<DirectoryChange.Builder> step) throws IOException {
    List<DirectoryChange> records = ChangeParts.number(step);
    log.append(records.stream().map(DirectoryChange::toByteArray).toList());
    records.forEach(record -> apply(record, log.end()));
    if (records.stream().anyMatch(record -> record.getRevocationsCount() > 0)) {
      signHead();
    }
    notifyAll();
  }

  private void apply(DirectoryChange record, DirectoryLog.Position after) {
    handovers.apply(record, after);
    for (DirectoryChange change : parts.add(record)) {
      roster.apply(change);
      invitations.apply(change, after.offset());
      devices.apply(change);
    }
  }
}
