package org.chainmail.wire.directory;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.net.HostAndPort;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.security.KeyPair;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.chainmail.frames.Protos;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.frames.identity.TrustAnchor;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AnnounceRestore;
import org.chainmail.wire.authority.Applicant;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.AuthorityRequest.KindCase;
import org.chainmail.wire.authority.Certificates;
import org.chainmail.wire.authority.Certify;
import org.chainmail.wire.authority.CertifyTls;
import org.chainmail.wire.authority.ConfirmAdmin;
import org.chainmail.wire.authority.Decreed;
import org.chainmail.wire.authority.Enrolled;
import org.chainmail.wire.authority.GetLevels;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.authority.ListRoles;
import org.chainmail.wire.authority.NameKeeper;
import org.chainmail.wire.authority.OperatorActs;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.Orders;
import org.chainmail.wire.authority.PersonRecord;
import org.chainmail.wire.authority.Provided;
import org.chainmail.wire.authority.RaiseLevel;
import org.chainmail.wire.authority.Revoke;
import org.chainmail.wire.authority.Ruling;
import org.chainmail.wire.authority.ServerUse;
import org.chainmail.wire.authority.SiteSettings;
import org.chainmail.wire.authority.Suspend;
import org.chainmail.wire.authority.Timetable;
import org.chainmail.wire.authority.Unwakeable;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.identity.TlsCredentials;
import org.chainmail.wire.identity.TlsKeys;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.Transport;
import org.chainmail.wire.transport.WebSocketClient;

/**
 * An operator's connection to a running authority. Calls block, and throw {@link AuthorityRefusal}
 * if the authority says no. A change returns once a server has copied it, and all that keep up.
 * Thread-safe.
 */
public final class AuthorityClient implements AutoCloseable {
  public static final int APPLICANTS_PER_REQUEST = 2000;

  private static final int BATCHES_IN_FLIGHT = 3;

  private static final ImmutableSet<KindCase> CHANGES =
      Sets.immutableEnumSet(
          KindCase.CERTIFY,
          KindCase.REVOKE,
          KindCase.NAME_KEEPER,
          KindCase.LIST_ROLES,
          KindCase.ANNOUNCE_RESTORE,
          KindCase.RAISE_LEVEL,
          KindCase.CONFIRM_ADMIN,
          KindCase.SUSPEND);

  /** With room for the rest of its frame. */
  private static final int MOST_ROLES_BYTES = Limits.FRAME_BYTES - 1024;

  private final Identity operator;
  private final EventLoopGroup group;
  private final AuthorityLine line;
  private final AtomicInteger drafts = new AtomicInteger();
  private volatile boolean hasAskedForAChange;

  private AuthorityClient(Identity operator, EventLoopGroup group, AuthorityLine line) {
    this.operator = operator;
    this.group = group;
    this.line = line;
  }

  public static AuthorityClient connect(Identity operator, List<HostAndPort> authority)
      throws IOException {
    EventLoopGroup group = Transport.newGroup("authority-client", 1);
    try {
      WebSocketClient client = new WebSocketClient(group, operator.anchor(), ServerRole.AUTHORITY);
      AuthorityLine line = new AuthorityLine(client, authority, operator.signer(), Route.DIRECT);
      AuthorityLink.await(line.connected());
      return new AuthorityClient(operator, group, line);
    } catch (IOException e) {
      Transport.shutDown(group);
      throw e;
    }
  }

  /** Certifies any number of keys, in order. Repeating it changes nothing. */
  public List<Certificate> certify(List<Certificate.Claims> claims) throws IOException {
    List<Certificate> issued = new ArrayList<>(claims.size());
    // The authority signs one batch while its mirrors copy the last.
    Queue<CompletableFuture<AuthorityLine.Answer>> asked = new ArrayDeque<>();
    for (List<Certificate.Claims> batch : Lists.partition(claims, APPLICANTS_PER_REQUEST)) {
      if (asked.size() == BATCHES_IN_FLIGHT) {
        issued.addAll(certificatesIn(AuthorityLink.await(asked.remove()).reply()));
      }
      Certify.Builder certify = Certify.newBuilder();
      batch.forEach(claim -> certify.addApplicants(applicant(claim)));
      asked.add(line.ask(noted(AuthorityRequest.newBuilder().setCertify(certify))));
    }
    for (CompletableFuture<AuthorityLine.Answer> answer : asked) {
      issued.addAll(certificatesIn(AuthorityLink.await(answer).reply()));
    }
    return issued;
  }

  /** Makes the keys of a relay node, witness or operator here, and has them certified. */
  public Identity newIdentity(Role role, String name) throws IOException {
    return newIdentity(role, name, List.of());
  }

  /** Only an operator has scopes. With none, it may do everything. */
  public Identity newIdentity(Role role, String name, List<Scope> scopes) throws IOException {
    SigningKey key = SigningKey.generate(Ed25519.fastest());
    Certificate.Claims claims =
        new Certificate.Claims(
            role, new UserId(name), Scope.displayName(name, scopes), key.publicKey(), new byte[0]);
    Certificate certificate = certify(List.of(claims)).getFirst();
    TlsCredentials tls = ServerRole.of(role).isPresent() ? certifyTls(certificate) : null;
    return new Identity(new Signer(certificate, key), anchor().copy(), tls);
  }

  /** For a newcomer, and so refused for a login that anyone has had. */
  public Invitation invite(UserId user, String displayName, Duration lifetime) throws IOException {
    PersonRecord known = person(user).orElse(null);
    if (known != null && Namesakes.couldTake(known, false)) {
      throw Namesakes.refusal(known);
    }
    return inviteOwner(user, displayName, lifetime);
  }

  /**
   * For whoever has the login, if anyone does. The caller vouches that it is the same person.
   * Refused for a leaver, and for a login that has another name. An empty name keeps theirs.
   */
  public Invitation inviteOwner(UserId user, String displayName, Duration lifetime)
      throws IOException {
    Order.Builder order =
        Order.newBuilder()
            .setUser(user.name())
            .setName(displayName)
            .setInvitationMs(lifetime.toMillis());
    Orders.Builder orders = Orders.newBuilder().addOrders(order).setApply(true);
    return Invitation.parse(send(orders, drafts.incrementAndGet()).getFirst().getInvitation());
  }

  /** Has any number of orders judged, to be carried out together. */
  public JudgedOrders draft(List<Order> orders) throws IOException {
    int number = drafts.incrementAndGet();
    AtomicReference<AuthorityLink> holder = new AtomicReference<>();
    return new JudgedOrders(orders, part -> sendPart(part.setDraft(number), holder));
  }

  /** Only the host that took the first part holds the draft, so no later part may go elsewhere. */
  private List<Ruling> sendPart(Orders.Builder part, AtomicReference<AuthorityLink> holder)
      throws IOException {
    AuthorityRequest.Builder request = noted(AuthorityRequest.newBuilder().setOrders(part));
    AuthorityLink link = holder.get();
    if (link != null) {
      return AuthorityLink.await(link.askPatiently(request)).getRulings().getRulingsList();
    }
    AuthorityLine.Answer first = AuthorityLink.await(line.ask(request));
    holder.set(first.link());
    return first.reply().getRulings().getRulingsList();
  }

  private List<Ruling> send(Orders.Builder orders, int draft) throws IOException {
    return ask(AuthorityRequest.newBuilder().setOrders(orders.setDraft(draft)))
        .getRulings()
        .getRulingsList();
  }

  /** The unrevoked ones. */
  public List<Certificate> operators() throws IOException {
    return certificates(AuthorityRequest.newBuilder().setOperators(true));
  }

  /** All that operators have done, and the authority's signature on the end of it. */
  public OperatorActs acts() throws IOException {
    OperatorActs.Builder all = OperatorActs.newBuilder();
    while (all.getSignature().isEmpty()) {
      all.mergeFrom(ask(AuthorityRequest.newBuilder().setActsFrom(all.getActsCount())).getActs());
    }
    return all.build();
  }

  public TrustAnchor anchor() {
    return operator.anchor();
  }

  /** The operator's. */
  public Certificate certificate() {
    return operator.certificate();
  }

  public SiteSettings site() throws IOException {
    return ask(AuthorityRequest.newBuilder().setSite(true)).getSite();
  }

  public Optional<PersonRecord> person(UserId user) throws IOException {
    return called(user.name());
  }

  /** By their user, or by the login that they have now. */
  public Optional<PersonRecord> called(String login) throws IOException {
    return people(AuthorityRequest.newBuilder().setPerson(login)).stream().findFirst();
  }

  /** Everyone who has ever been listed or enrolled, by login. */
  public List<PersonRecord> people() throws IOException {
    List<PersonRecord> all = new ArrayList<>();
    while (true) {
      String last = all.isEmpty() ? "" : all.getLast().getUser();
      if (!all.addAll(people(AuthorityRequest.newBuilder().setPeopleAfter(last)))) {
        return all;
      }
    }
  }

  private List<PersonRecord> people(AuthorityRequest.Builder request) throws IOException {
    return ask(request).getPeople().getPeopleList();
  }

  /** The unrevoked certificates of a user or node. */
  public List<Certificate> certificates(UserId subject) throws IOException {
    return certificates(AuthorityRequest.newBuilder().setCertificatesOf(subject.name()));
  }

  /** For each of those that is a server's. Release 0.6.0 gives none. */
  public List<ServerUse> serverUses(UserId subject) throws IOException {
    return ask(AuthorityRequest.newBuilder().setCertificatesOf(subject.name()))
        .getCertificates()
        .getUsesList();
  }

  /** Of every certificate that the directory has listed for a user or node, revoked or not. */
  public List<Hash> certificateIds(UserId subject) throws IOException {
    Certificates held =
        ask(AuthorityRequest.newBuilder().setCertificatesOf(subject.name())).getCertificates();
    return Stream.concat(
            held.getCertificatesList().stream()
                .map(it -> Certificate.decode(it.toByteArray()).id()),
            held.getRevokedIdsList().stream().map(Protos::hash))
        .toList();
  }

  /** Returns the certificate, or nothing if it was revoked already. */
  public List<Certificate> revoke(UserId subject, Hash certificate) throws IOException {
    return revoke(subject, Revoke.newBuilder().setCertificate(Protos.bytes(certificate)));
  }

  /** Revokes all of a person's certificates and invitations, and returns the certificates. */
  public List<Certificate> revokeLeaver(UserId user) throws IOException {
    return revoke(user, Revoke.newBuilder().setLeaver(true));
  }

  /** The records policy, the restore notices, and each role's rota and newest handover. */
  public Decreed decrees() throws IOException {
    return ask(AuthorityRequest.newBuilder().setDecrees(true)).getDecreed();
  }

  /** When each role that has shifts is covered. */
  public List<Timetable> timetables() throws IOException {
    return ask(AuthorityRequest.newBuilder().setTimetables(true)).getTimetables().getRolesList();
  }

  public List<Unwakeable.Person> unwakeable() throws IOException {
    return ask(AuthorityRequest.newBuilder().setUnwakeable(true)).getUnwakeable().getPeopleList();
  }

  /** Members' devices then seat the keeper in each ward, and if asked in each chat of two. */
  public void nameKeeper(Optional<UserId> keeper, boolean coversChats) throws IOException {
    ask(
        AuthorityRequest.newBuilder()
            .setNameKeeper(
                NameKeeper.newBuilder()
                    .setUser(keeper.map(UserId::name).orElse(""))
                    .setCoversChats(coversChats)));
  }

  /** All or none. Gives the rotas that changed. */
  public List<Rota> listRoles(List<ListRole> roles) throws IOException {
    ListRoles all = ListRoles.newBuilder().addAllRoles(roles).build();
    if (all.getSerializedSize() > MOST_ROLES_BYTES) {
      throw new AuthorityRefusal(
          "nothing was changed, because those shifts take over %d MiB. Split the file by roles, into %d or more"
              .formatted(
                  Limits.FRAME_BYTES >> 20,
                  Math.ceilDiv(all.getSerializedSize(), MOST_ROLES_BYTES)));
    }
    return ask(AuthorityRequest.newBuilder().setListRoles(all)).getDecreed().getRotasList().stream()
        .map(it -> Rota.decode(it.toByteArray()))
        .toList();
  }

  /**
   * Says that shards were restored from a backup, and in which shards their conversations go on.
   */
  public void announceRestore(Map<Integer, Integer> successorShards) throws IOException {
    ask(
        AuthorityRequest.newBuilder()
            .setAnnounceRestore(
                AnnounceRestore.newBuilder().putAllSuccessorShards(successorShards)));
  }

  /** With {@code afresh}, every server is first asked again, which takes seconds if one is down. */
  public LevelSupport levels(boolean afresh) throws IOException {
    return new LevelSupport(
        ask(AuthorityRequest.newBuilder().setLevels(GetLevels.newBuilder().setAfresh(afresh)))
            .getLevels());
  }

  /** For good. Refused if a server is down or lacks the level, or if more devices than these do. */
  public void raiseLevel(Level level, int mostShutOut) throws IOException {
    ask(
        AuthorityRequest.newBuilder()
            .setRaiseLevel(
                RaiseLevel.newBuilder().setLevel(level.number()).setMostShutOut(mostShutOut)));
  }

  /** Vouches for an admin whom a thief may have chosen. */
  public void confirmAdmin(ConversationId conversation, UserId admin) throws IOException {
    ask(
        AuthorityRequest.newBuilder()
            .setConfirmAdmin(
                ConfirmAdmin.newBuilder()
                    .setConversation(conversation.toString())
                    .setUser(admin.name())));
  }

  /** Gives those whom it changed. */
  public List<PersonRecord> suspend(Suspend.Builder order) throws IOException {
    return ask(AuthorityRequest.newBuilder().setSuspend(order)).getPeople().getPeopleList();
  }

  /** For the requests that are about the identity system's people and groups. */
  public Provided provided(AuthorityRequest.Builder request) throws IOException {
    return ask(request).getProvided();
  }

  public void cancelInvitations(UserId user) throws IOException {
    revoke(user, Revoke.newBuilder().setInvitations(true));
  }

  @Override
  public void close() {
    line.close();
    Transport.shutDown(group);
  }

  public List<Certificate> revoke(UserId subject, Revoke.Builder revoke) throws IOException {
    return certificates(AuthorityRequest.newBuilder().setRevoke(revoke.setSubject(subject.name())));
  }

  private TlsCredentials certifyTls(Certificate certificate) throws IOException {
    KeyPair keys = TlsKeys.generate();
    return new TlsCredentials(keys.getPrivate(), certifyTls(certificate, keys.getPublic()));
  }

  /** For a server that the directory lists. */
  public X509Certificate certifyTls(Certificate server, PublicKey key) throws IOException {
    CertifyTls.Builder certify =
        CertifyTls.newBuilder()
            .setCertificate(Protos.bytes(server.encode()))
            .setPublicKey(Protos.bytes(key.getEncoded()));
    return TlsKeys.certificate(
        ask(AuthorityRequest.newBuilder().setCertifyTls(certify))
            .getTlsCertificate()
            .toByteArray());
  }

  /** Where the authority sends new devices. */
  public Enrolled directions() throws IOException {
    return ask(AuthorityRequest.newBuilder().setDirections(true)).getEnrolled();
  }

  private List<Certificate> certificates(AuthorityRequest.Builder request) throws IOException {
    return certificatesIn(ask(request));
  }

  private static List<Certificate> certificatesIn(AuthorityReply reply) {
    return reply.getCertificates().getCertificatesList().stream()
        .map(encoded -> Certificate.decode(encoded.toByteArray()))
        .toList();
  }

  private AuthorityReply ask(AuthorityRequest.Builder request) throws IOException {
    return AuthorityLink.await(line.ask(noted(request))).reply();
  }

  /** If so, a lost connection does not mean that nothing was changed. */
  public boolean hasAskedForAChange() {
    return hasAskedForAChange;
  }

  private AuthorityRequest.Builder noted(AuthorityRequest.Builder request) {
    if (CHANGES.contains(request.getKindCase()) || request.getOrders().getApply()) {
      hasAskedForAChange = true;
    }
    return request;
  }

  private static Applicant applicant(Certificate.Claims claims) {
    return Applicant.newBuilder()
        .setRole(claims.role().name())
        .setSubject(claims.subject().name())
        .setDisplayName(claims.displayName())
        .setSigningKey(Protos.bytes(claims.signingKey()))
        .setEncryptionKey(Protos.bytes(claims.encryptionKey()))
        .build();
  }
}
