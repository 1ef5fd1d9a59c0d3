package org.chainmail.authority;

import com.google.common.base.Enums;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Striped;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;
import org.chainmail.authority.staff.Disablings;
import org.chainmail.authority.staff.ProvisioningDesk;
import org.chainmail.frames.Protos;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Applicant;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.Bindings;
import org.chainmail.wire.authority.Certificates;
import org.chainmail.wire.authority.Certify;
import org.chainmail.wire.authority.CertifyTls;
import org.chainmail.wire.authority.ConfirmAdmin;
import org.chainmail.wire.authority.Decreed;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.Feed;
import org.chainmail.wire.authority.Follow;
import org.chainmail.wire.authority.HandBack;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.Revoke;
import org.chainmail.wire.authority.Signed;
import org.chainmail.wire.directory.ActChain;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.identity.TlsKeys;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides who may ask the authority for what, and answers. Its calls block. */
final class Desk {
  private static final Logger LOG = LoggerFactory.getLogger(Desk.class);

  private interface Change {
    AuthorityReply.Builder make() throws IOException;
  }

  private final LevelDesk levels;
  private final Fellows fellows;
  private final Authority authority;
  private final DeviceDesk devices;
  private final StaffDesk staff;
  private final Copies copies;
  private final ActDesk acts;
  private final Powers powers;
  private final OrderTurns turns = new OrderTurns();
  private final Striped<Lock> attentionLocks = Striped.lock(256);
  private final Supplier<List<HostAndPort>> advertised;

  Desk(
      Authority authority,
      DeviceDesk devices,
      Supplier<List<HostAndPort>> advertised,
      Copies copies,
      Fellows fellows) {
    this.fellows = fellows;
    this.authority = authority;
    this.devices = devices;
    this.staff = new StaffDesk(authority, advertised);
    this.copies = copies;
    this.advertised = advertised;
    this.acts = new ActDesk(authority);
    this.powers = new Powers(authority.directory());
    this.levels = new LevelDesk(authority, fellows);
  }

  /** The peer is null for a guest. */
  AuthorityReply.Builder answer(AuthorityRequest request, Caller caller, @Nullable Certificate peer)
      throws IOException, InterruptedException {
    try {
      return answerInTurn(request, caller, peer);
    } catch (OrderTurns.OutOfTurn e) {
      return AuthorityReply.newBuilder().setTakeTurn(e.turn);
    }
  }

  private AuthorityReply.Builder answerInTurn(
      AuthorityRequest request, Caller caller, @Nullable Certificate peer)
      throws IOException, InterruptedException {
    AuthorityReply.Builder reply = AuthorityReply.newBuilder();
    if (peer == null) {
      return answerGuest(request);
    }
    requireInGoodStanding(peer);
    powers.require(request, peer);
    levels.requireFloorFor(request);
    if (Hearsay.isIn(request)) {
      authority.hearsay().take(request, peer);
      fellows.passOn(request, peer);
    }
    if (PagerDesk.serves(request, peer)) {
      return request.hasMute() || request.hasGoOffDuty()
          ? changeAttention(request, peer)
          : devices.pager.answer(request, peer);
    }
    if (DeviceDesk.serves(request, peer)) {
      return request.hasPushSubscription()
          ? change(request, peer, () -> devices.answer(request, peer))
          : devices.answer(request, peer);
    }
    if (request.hasRedeem() && peer.role() == Role.DEVICE) {
      return change(
          request,
          peer,
          () -> enrolled(authority.certifier().addSpareKey(request.getRedeem(), peer)));
    }
    if (!isAllowed(request, peer)) {
      throw new AuthorityRefusal("only an operator may ask that, and this is " + peer);
    }
    return switch (request.getKindCase()) {
      case FOLLOW -> reply.setFeed(feed(request.getFollow(), caller, peer));
      case RENEW_TLS -> reply.setTlsCertificate(tls(peer, request.getRenewTls().getPublicKey()));
      case CERTIFY_TLS -> {
        CertifyTls certify = request.getCertifyTls();
        Certificate server = Certificate.decode(certify.getCertificate().toByteArray());
        reply.setTlsCertificate(tls(server, certify.getPublicKey()));
        yield make(
            request,
            peer,
            () -> {
              authority.ledger().recordActs();
              return reply;
            });
      }
      case CERTIFICATES_OF ->
          reply.setCertificates(certificatesOf(new UserId(request.getCertificatesOf())));
      case PERSON -> reply.setPeople(staff.person(request.getPerson()));
      case PEOPLE_AFTER -> reply.setPeople(staff.pageAfter(request.getPeopleAfter()));
      case ORDERS -> {
        Change take = () -> reply.setRulings(staff.take(request.getOrders(), caller, peer));
        refuseIfBehind(peer);
        yield request.getOrders().getApply() ? change(request, peer, take) : take.make();
      }
      case CERTIFY -> {
        List<Certificate> signed = sign(request.getCertify()); // Before the lock is taken.
        Change certify = () -> reply.setCertificates(encode(list(signed, peer)));
        yield certifiesOnlyServers(request.getCertify())
            ? changeBeforeServersRun(request, peer, certify)
            : change(request, peer, certify);
      }
      case OPERATORS -> reply.setCertificates(encode(authority.directory().operators()));
      case ACTS_FROM -> reply.setActs(acts.pageFrom(request.getActsFrom()));
      case REPORT_ACT -> change(request, peer, () -> acts.takeReport(request.getReportAct(), peer));
      case LEVELS -> reply.setLevels(levels.report(request.getLevels()));
      case RAISE_LEVEL -> {
        levels.approve(request.getRaiseLevel());
        yield change(
            request, peer, () -> raiseLevel(new Level(request.getRaiseLevel().getLevel()), peer));
      }
      case VOUCH ->
          make(
              request,
              peer,
              () -> {
                authority.ledger().recordActs();
                return reply.setDone(true);
              });
      case CONFIRM_ADMIN -> change(request, peer, () -> confirm(request.getConfirmAdmin(), peer));
      case SUSPEND -> {
        Disablings disablings = new Disablings(new LedgerBooks(authority, peer));
        yield change(request, peer, () -> reply.setPeople(disablings.take(request.getSuspend())));
      }
      case PROVISION, CHANGE_GROUP -> change(request, peer, () -> provided(request, peer));
      case FIND_PROFILES, FIND_GROUPS -> {
        // After a restore, a provider or a ward would act on what is missing.
        copies.requireFollowed();
        refuseIfBehind(peer);
        yield provided(request, peer);
      }
      case DECREES -> reply.setDecreed(authority.directory().decrees().all());
      case HANDOVERS -> reply.setSigned(authority.ledger().handovers(request.getHandovers()));
      case HAND_OVER -> {
        try {
          yield change(request, peer, () -> reply.setSigned(handOver(request.getHandOver(), peer)));
        } catch (AuthorityRefusal e) {
          copies.spread(false); // So that the loser of a race finds the winner at any node.
          throw e;
        }
      }
      case NAME_KEEPER, LIST_ROLES, ANNOUNCE_RESTORE ->
          change(request, peer, () -> reply.setDecreed(decree(request, peer)));
      case REVOKE ->
          confirmed(
              true,
              make(
                  request,
                  peer,
                  () -> reply.setCertificates(encode(revoke(request.getRevoke(), peer)))));
      case HAND_BACK -> {
        copies.awaitSettled();
        yield change(request, peer, () -> takeBack(request.getHandBack(), peer));
      }
      case OWN_BINDINGS -> reply.setBindings(trade(request.getOwnBindings(), peer));
      case RECENT_REVOCATIONS ->
          reply.setSigned(authority.ledger().countersigner.recentRevocations());
      case COUNTERSIGN ->
          reply.setSigned(authority.ledger().countersigner.countersign(request.getCountersign()));
      case DIRECTIONS -> reply.setEnrolled(devices.directions());

      case SITE -> reply.setSite(devices.site());
      case REDEEM,
          TIME,
          REVOCATION_OF,
          REVOCATIONS_FROM,
          START_SIGN_IN,
          FINISH_SIGN_IN,
          START_SIGN_OUT,
          SHARED_PC,
          KEEP_HEADS,
          PUSH_SUBSCRIPTION,
          WAKE,
          RING,
          ATTENTION_AFTER,
          ATTENTION_BACK,
          MUTE,
          GO_OFF_DUTY,
          SUMMONS_OF,
          OWN_SUMMONSES,
          DUTIES_OF,
          TIMETABLES,
          TEST_CALL,
          UNWAKEABLE,
          KIND_NOT_SET ->
          throw new AuthorityRefusal("this release takes no such request from " + peer);
    };
  }

  private AuthorityReply.Builder provided(AuthorityRequest request, Certificate operator)
      throws IOException {
    synchronized (authority.ledger()) {
      return AuthorityReply.newBuilder()
          .setProvided(new ProvisioningDesk(new LedgerBooks(authority, operator)).answer(request));
    }
  }

  private AuthorityReply.Builder changeAttention(AuthorityRequest request, Certificate device)
      throws IOException {
    Lock own = attentionLocks.get(device.subject());
    own.lock();
    try {
      turns.take(request, device);
      return devices.pager.answer(request, device);
    } finally {
      own.unlock();
    }
  }

  void onClosed(Caller caller) {
    copies.followers.left(caller);
    levels.onClosed(caller);
    staff.onClosed(caller);
  }

  private static boolean isAllowed(AuthorityRequest request, Certificate peer) {
    String own = peer.subject().name();
    return switch (peer.role()) {
      case OPERATOR -> true;
      case RELAY, WITNESS ->
          request.hasFollow()
              || request.hasRenewTls()
              || request.hasReportAct()
              || request.hasHandBack()
              || request.hasRecentRevocations()
              || request.hasCountersign();
      case DEVICE ->
          request.getPerson().equals(own)
              || request.hasHandOver()
              || request.hasHandovers()
              || request.hasHandBack()
              || request.hasDirections()
              || request.hasOwnBindings()
              || (request.getRevoke().hasCertificate()
                  && request.getRevoke().getSubject().equals(own));
    };
  }

  private AuthorityReply.Builder answerGuest(AuthorityRequest request)
      throws IOException, InterruptedException {
    if (request.hasRedeem()) {
      return change(
          request, null, () -> enrolled(authority.certifier().redeem(request.getRedeem())));
    }
    if (!request.hasFinishSignIn() && request.getSharedPc().getInvitation().isEmpty()) {
      return devices.answerGuest(request);
    }
    // These may tie a login to an account, or use an invitation up.
    refuseIfBehind(null);
    AuthorityReply.Builder reply = devices.answerGuest(request);
    copies.requireCopied();
    return reply;
  }

  private AuthorityReply.Builder change(
      AuthorityRequest request, @Nullable Certificate peer, Change change)
      throws IOException, InterruptedException {
    refuseIfBehind(peer);
    copies.requireFollowed();
    long before = authority.ledger().bytes();
    AuthorityReply.Builder reply = make(request, peer, change);
    // An order that is repeated after a failover revokes nothing more, but confirms what it did.
    boolean dismisses =
        request.hasSuspend()
            || request.getOrders().getOrdersList().stream().anyMatch(Order::getLeaves);
    return confirmed(dismisses || authority.ledger().lastRevokedAt() > before, reply);
  }

  /** A server's certificate needs no copy, since the server is listed again when it shows it. */
  private AuthorityReply.Builder changeBeforeServersRun(
      AuthorityRequest request, Certificate peer, Change change)
      throws IOException, InterruptedException {
    AuthorityReply.Builder reply = make(request, peer, change);
    copies.spread(false);
    return reply;
  }

  /** Judges the asker again in the same step, since a revocation may have come between. */
  private AuthorityReply.Builder make(
      AuthorityRequest request, @Nullable Certificate peer, Change change) throws IOException {
    synchronized (authority.ledger()) {
      if (peer != null) {
        requireInGoodStanding(peer);
        powers.require(request, peer);
        turns.take(request, peer);
      }
      if (!request.hasRevoke()) {
        refuseIfBehind(peer);
      }
      if (peer != null && peer.role() == Role.OPERATOR) {
        authority.ledger().attribute(Deeds.of(request, ActChain.act(peer, authority.nowMillis())));
      }
      try {
        return change.make();
      } finally {
        authority.ledger().attribute(List.of());
      }
    }
  }

  private AuthorityReply.Builder confirmed(boolean revokes, AuthorityReply.Builder reply)
      throws IOException, InterruptedException {
    copies.spread(revokes);
    copies.requireCopied();
    return reply;
  }

  private void refuseIfBehind(@Nullable Certificate peer) throws AuthorityRefusal {
    Optional<String> why = copies.whyBehind();
    if (why.isPresent()) {
      throw new AuthorityRefusal(
          peer == null || peer.role() == Role.DEVICE
              ? "the authority is being repaired, so try again later"
              : why.get());
    }
  }

  private Feed feed(Follow follow, Caller caller, Certificate mirror)
      throws IOException, InterruptedException {

    levels.onFollow(follow, caller, mirror);
    return copies.feed(follow, caller, mirror).toBuilder()
        .addAllWitnesses(devices.directions().getWitnessesList())
        .addAllNamedWitnesses(devices.namedWitnesses())
        .addAllAdvertised(advertised.get().stream().map(HostAndPort::toString).toList())
        .build();
  }

  private AuthorityReply.Builder raiseLevel(Level level, Certificate operator) throws IOException {
    LOG.info("{} orders feature {}", operator, level);
    authority.raiseLevel(level);
    return AuthorityReply.newBuilder().setDone(true);
  }

  private AuthorityReply.Builder confirm(ConfirmAdmin order, Certificate operator)
      throws IOException {
    ConversationId conversation = ConversationId.parse(order.getConversation());
    UserId admin = new UserId(order.getUser());
    authority.confirmAdmin(conversation, admin);
    LOG.info("{} confirmed {} as an admin of {}", operator, admin, conversation);
    return AuthorityReply.newBuilder().setDone(true);
  }

  private AuthorityReply.Builder takeBack(HandBack lost, Certificate peer) throws IOException {
    if (peer.role() == Role.DEVICE) {
      authority.salvage().takeFromADevice(lost.getChangesList());
    } else {
      authority.salvage().takeBranch(lost.getChangesList());
    }
    return AuthorityReply.newBuilder().setDone(true);
  }

  private Bindings trade(Bindings kept, Certificate device)
      throws IOException, InterruptedException {
    copies.awaitSettled();
    synchronized (authority.ledger()) {
      refuseIfBehind(device);
      LoginBindings bindings = new LoginBindings(authority.ledger());
      List<DirectoryChange.Builder> lost = bindings.lackingOf(kept);
      if (!lost.isEmpty()) {
        authority.ledger().commit(lost);
        LOG.warn("Took back from {} a staff number or an account", device);
      }
      return bindings.of(device.subject());
    }
  }

  private AuthorityReply.Builder enrolled(Certificate certificate) {
    return AuthorityReply.newBuilder()
        .setEnrolled(devices.directions().setCertificate(Protos.bytes(certificate.encode())));
  }

  private static boolean certifiesOnlyServers(Certify certify) {
    return certify.getApplicantsList().stream()
        .allMatch(it -> ServerRole.of(claims(it).role()).isPresent());
  }

  private List<Certificate> sign(Certify certify) throws IOException {
    if (certify.getApplicantsCount() > AuthorityClient.APPLICANTS_PER_REQUEST) {
      throw new AuthorityRefusal(
          "one request certifies " + AuthorityClient.APPLICANTS_PER_REQUEST + " keys at most");
    }
    return authority
        .certifier()
        .issue(certify.getApplicantsList().stream().map(Desk::claims).toList());
  }

  private List<Certificate> list(List<Certificate> issued, Certificate operator)
      throws IOException {
    authority.certifier().list(issued);
    LOG.info(
        "{} certified {}",
        operator,
        issued.size() == 1 ? issued.getFirst() : issued.size() + " keys");
    return issued;
  }

  private List<Certificate> revoke(Revoke revoke, Certificate asker) throws IOException {
    UserId subject = new UserId(revoke.getSubject());
    LOG.info("{} asks to revoke {} of {}", asker, revoke.getWhatCase(), subject);
    return switch (revoke.getWhatCase()) {
      case CERTIFICATE ->
          asker.role() == Role.DEVICE
              ? authority.revokeFor(
                  asker, Protos.hash(revoke.getCertificate()), revoke.getInvitation())
              : authority.revoke(
                  subject, Protos.hash(revoke.getCertificate()), revoke.getRepeated());
      case LEAVER -> authority.revokeLeaver(subject, revoke.getRepeated());
      case INVITATIONS -> {
        authority.cancelInvitations(subject);
        yield List.of();
      }
      case UNLISTED -> {
        authority.revokeUnlisted(subject, Protos.hash(revoke.getUnlisted()), revoke.getRepeated());
        yield List.of();
      }
      case WHAT_NOT_SET -> throw new AuthorityRefusal("the request does not say what to revoke");
    };
  }

  private Certificates.Builder certificatesOf(UserId subject) {
    List<Certificate> held = authority.directory().certificates(subject);
    return encode(held).toBuilder()
        .addAllUses(levels.usesOf(held))
        .addAllRevokedIds(
            authority.directory().revocations(0).stream()
                .filter(it -> it.subject().equals(subject) && !it.isDeparture())
                .map(it -> Protos.bytes(it.certificate()))
                .distinct()
                .toList());
  }

  private Signed handOver(ByteString encoded, Certificate device) throws IOException {
    Handover.Request request = Handover.Request.decode(encoded.toByteArray());
    if (!request.signer().equals(device)
        || !request.isAuthentic(authority.anchor().newTrust(Ed25519.fastest()))) {
      throw new AuthorityRefusal("the handover is not signed by the device that brings it");
    }
    return Signed.newBuilder()
        .addRecords(Protos.bytes(authority.handOver(request).encode()))
        .build();
  }

  private Decreed decree(AuthorityRequest request, Certificate operator) throws IOException {
    LOG.info("{} orders {}", operator, request.getKindCase());
    if (request.hasNameKeeper()) {
      return authority.nameKeeper(request.getNameKeeper());
    }
    if (request.hasListRoles()) {
      List<ListRole> roles = request.getListRoles().getRolesList();
      Decreed changed = devices.pager.listRoles(roles);
      if (roles.stream().anyMatch(it -> it.getShiftsCount() > 0 || it.getByHand())) {
        authority.ledger().recordActs();
      }
      return changed;
    }
    return authority.announceRestore(request.getAnnounceRestore().getSuccessorShardsMap());
  }

  private ByteString tls(Certificate server, ByteString publicKey) throws AuthorityRefusal {
    X509Certificate issued =
        authority.certifyTls(server, TlsKeys.publicKey(publicKey.toByteArray()));
    return Protos.bytes(TlsKeys.encode(issued));
  }

  private void requireInGoodStanding(Certificate peer) throws AuthorityRefusal {
    if (authority.directory().isRevoked(peer.id())) {
      throw new AuthorityRefusal(peer + " is revoked");
    }
    if (peer.role() == Role.DEVICE) {
      authority.certifier().refuseIfSuspended(peer.subject());
    }
    if (ServerRole.of(peer.role()).isEmpty() && !authority.directory().lists(peer)) {
      refuseIfBehind(peer);
      throw new AuthorityRefusal(
          peer + " is not in the directory, as after a restore, and must be enrolled again");
    }
  }

  private static Certificate.Claims claims(Applicant applicant) {
    return new Certificate.Claims(
        Enums.getIfPresent(Role.class, applicant.getRole())
            .toJavaUtil()
            .orElseThrow(() -> new MalformedException("an applicant's role is unknown")),
        new UserId(applicant.getSubject()),
        applicant.getDisplayName(),
        applicant.getSigningKey().toByteArray(),
        applicant.getEncryptionKey().toByteArray());
  }

  private static Certificates encode(List<Certificate> certificates) {
    return Certificates.newBuilder()
        .addAllCertificates(certificates.stream().map(c -> Protos.bytes(c.encode())).toList())
        .build();
  }
}
