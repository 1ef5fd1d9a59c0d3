package org.chainmail.authority;

import com.google.common.base.Enums;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.chainmail.frames.Protos;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Applicant;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.Certificates;
import org.chainmail.wire.authority.Certify;
import org.chainmail.wire.authority.CertifyTls;
import org.chainmail.wire.authority.Decreed;
import org.chainmail.wire.authority.Feed;
import org.chainmail.wire.authority.Follow;
import org.chainmail.wire.authority.Revoke;
import org.chainmail.wire.authority.Signed;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.identity.TlsKeys;
import org.chainmail.wire.transport.Connection;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides who may ask the authority for what, and answers. Its calls block. */
final class Desk {
  private static final Logger LOG = LoggerFactory.getLogger(Desk.class);
  private static final Duration FOLLOW_PATIENCE = Duration.ofSeconds(20);

  private final Authority authority;
  private final DeviceDesk devices;
  private final StaffDesk staff;
  private final Followers followers;
  private final Map<UserId, Certificate> ahead = new ConcurrentHashMap<>();

  Desk(
      Authority authority,
      DeviceDesk devices,
      Supplier<List<HostAndPort>> advertised,
      Followers followers) {
    this.authority = authority;
    this.devices = devices;
    this.staff = new StaffDesk(authority, advertised);
    this.followers = followers;
  }

  /** The peer is null for a guest. */
  AuthorityReply.Builder answer(
      AuthorityRequest request, Connection connection, @Nullable Certificate peer)
      throws IOException, InterruptedException {
    AuthorityReply.Builder reply = AuthorityReply.newBuilder();
    if (request.hasTime()) {
      return reply.setTimeMs(authority.nowMillis());
    }
    if (peer == null) {
      if (request.hasRedeem() || request.hasFinishSignIn()) {
        refuseDuringRepair();
      }
      return request.hasRedeem()
          ? enrolled(authority.certifier().redeem(request.getRedeem()))
          : devices.answerGuest(request);
    }
    refuseIfRevoked(peer);
    if (DeviceDesk.serves(request, peer)) {
      return devices.answer(request, peer);
    }
    if (request.hasRedeem() && peer.role() == Role.DEVICE) {
      refuseDuringRepair();
      return enrolled(authority.certifier().addSpareKey(request.getRedeem(), peer));
    }
    if (!isAllowed(request, peer)) {
      throw new AuthorityRefusal("only an operator may ask that, and this is " + peer);
    }
    return switch (request.getKindCase()) {
      case FOLLOW -> reply.setFeed(feed(request.getFollow(), connection, peer));
      case RENEW_TLS -> reply.setTlsCertificate(tls(peer, request.getRenewTls().getPublicKey()));
      case CERTIFY_TLS -> {
        CertifyTls certify = request.getCertifyTls();
        Certificate server = Certificate.decode(certify.getCertificate().toByteArray());
        yield reply.setTlsCertificate(tls(server, certify.getPublicKey()));
      }
      case CERTIFICATES_OF ->
          reply.setCertificates(certificatesOf(new UserId(request.getCertificatesOf())));
      case PERSON -> reply.setPeople(staff.person(request.getPerson()));
      case PEOPLE_AFTER -> reply.setPeople(staff.pageAfter(request.getPeopleAfter()));
      case ORDERS -> {
        refuseIfBehind("");
        reply.setRulings(staff.take(request.getOrders(), connection, peer));
        yield request.getOrders().getApply() ? inForce(reply) : reply;
      }
      case CERTIFY -> inForce(reply.setCertificates(encode(certify(request.getCertify(), peer))));
      case DECREES -> reply.setDecreed(authority.directory().decrees().all());
      case HANDOVERS -> reply.setSigned(authority.ledger().handovers(request.getHandovers()));
      case HAND_OVER -> inForce(reply.setSigned(handOver(request.getHandOver(), peer)));
      case NAME_KEEPER, LIST_ROLES, ANNOUNCE_RESTORE ->
          inForce(reply.setDecreed(decree(request, peer)));
      case REVOKE -> inForce(reply.setCertificates(encode(revoke(request.getRevoke(), peer))));
      case SITE -> reply.setSite(devices.site());
      case REDEEM,
          TIME,
          REVOCATION_OF,
          START_SIGN_IN,
          FINISH_SIGN_IN,
          START_SIGN_OUT,
          SHARED_PC,
          KEEP_HEADS,
          PUSH_SUBSCRIPTION,
          WAKE,
          HAND_BACK,
          DIRECTIONS,
          KIND_NOT_SET ->
          throw new AuthorityRefusal("this release takes no such request from " + peer);
    };
  }

  void onClosed(Connection connection) {
    followers.left(connection);
    staff.onClosed(connection);
  }

  private static boolean isAllowed(AuthorityRequest request, Certificate peer) {
    String own = peer.subject().name();
    return switch (peer.role()) {
      case OPERATOR -> true;
      case RELAY, WITNESS -> request.hasFollow() || request.hasRenewTls();
      case DEVICE ->
          request.getPerson().equals(own)
              || request.hasHandOver()
              || request.hasHandovers()
              || (request.getRevoke().hasCertificate()
                  && request.getRevoke().getSubject().equals(own));
    };
  }

  /** Waits for the mirrors to hold what has just been changed. */
  private AuthorityReply.Builder inForce(AuthorityReply.Builder reply)
      throws AuthorityRefusal, InterruptedException {
    followers.awaitAllReach(authority.ledger().bytes());
    // Only now, so that a node cannot prevent a revocation by claiming to be ahead.
    refuseIfBehind("this is stored but NOT IN FORCE everywhere, so repeat it after the repair: ");
    return reply;
  }

  /** Says so if some mirror holds changes that this authority lacks, and has stopped following. */
  Optional<String> whyBehind() {
    List<String> names =
        ahead.values().stream()
            .filter(mirror -> !authority.directory().isRevoked(mirror.id()))
            .map(mirror -> mirror.subject().name())
            .sorted()
            .toList();
    return names.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "the authority's directory lacks changes that %s hold, as after a restore: stop it, and copy in the largest 'directory' file"
                .formatted(names));
  }

  /** Two directories that have both grown cannot be merged. */
  private void refuseIfBehind(String preface) throws AuthorityRefusal {
    Optional<String> why = whyBehind();
    if (why.isPresent()) {
      throw new AuthorityRefusal(preface + why.get());
    }
  }

  private Feed feed(Follow follow, Connection connection, Certificate mirror)
      throws IOException, InterruptedException {
    follow
        .getUsedList()
        .forEach(
            device ->
                authority.ledger().devices.onUsed(Protos.hash(device), authority.nowMillis()));
    if (authority.ledger().holdsAllOf(follow)) {
      ahead.remove(mirror.subject());
      followers.reached(connection, follow.getOffset());
    } else if (ahead.put(mirror.subject(), mirror) == null) {
      LOG.error("{} holds changes that this directory lacks, so nobody can be enrolled", mirror);
    }
    return authority.ledger().feed(follow, FOLLOW_PATIENCE).toBuilder()
        .addAllWitnesses(devices.directions().getWitnessesList())
        .build();
  }

  private void refuseDuringRepair() throws AuthorityRefusal {
    if (whyBehind().isPresent()) {
      throw new AuthorityRefusal("the authority is being repaired, so try again later");
    }
  }

  private AuthorityReply.Builder enrolled(Certificate certificate) throws InterruptedException {
    followers.awaitAllReach(authority.ledger().bytes());
    return AuthorityReply.newBuilder()
        .setEnrolled(devices.directions().setCertificate(Protos.bytes(certificate.encode())));
  }

  private List<Certificate> certify(Certify certify, Certificate operator) throws IOException {
    refuseIfBehind("");
    if (certify.getApplicantsCount() > AuthorityClient.APPLICANTS_PER_REQUEST) {
      throw new AuthorityRefusal(
          "one request certifies " + AuthorityClient.APPLICANTS_PER_REQUEST + " keys at most");
    }
    List<Certificate> issued =
        authority.certify(certify.getApplicantsList().stream().map(Desk::claims).toList());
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
              ? authority.revokeFor(asker, Protos.hash(revoke.getCertificate()))
              : authority.revoke(subject, Protos.hash(revoke.getCertificate()));
      case LEAVER -> authority.revokeLeaver(subject);
      case INVITATIONS -> {
        authority.cancelInvitations(subject);
        yield List.of();
      }
      case UNLISTED -> {
        authority.revokeUnlisted(subject, Protos.hash(revoke.getUnlisted()));
        yield List.of();
      }
      case WHAT_NOT_SET -> throw new AuthorityRefusal("the request does not say what to revoke");
    };
  }

  private Certificates.Builder certificatesOf(UserId subject) {
    return encode(authority.directory().certificates(subject)).toBuilder()
        .addAllRevokedIds(
            authority.directory().revocations(0).stream()
                .filter(it -> it.subject().equals(subject) && !it.isDeparture())
                .map(it -> Protos.bytes(it.certificate()))
                .distinct()
                .toList());
  }

  private Signed handOver(ByteString encoded, Certificate device) throws IOException {
    refuseIfBehind("");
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
    refuseIfBehind("");
    LOG.info("{} orders {}", operator, request.getKindCase());
    if (request.hasNameKeeper()) {
      return authority.nameKeeper(request.getNameKeeper());
    }
    return request.hasListRoles()
        ? authority.listRoles(request.getListRoles().getRolesList())
        : authority.announceRestore(request.getAnnounceRestore().getSuccessorShardsMap());
  }

  private ByteString tls(Certificate server, ByteString publicKey) throws AuthorityRefusal {
    X509Certificate issued =
        authority.certifyTls(server, TlsKeys.publicKey(publicKey.toByteArray()));
    return Protos.bytes(TlsKeys.encode(issued));
  }

  private void refuseIfRevoked(Certificate peer) throws AuthorityRefusal {
    if (authority.directory().isRevoked(peer.id())) {
      throw new AuthorityRefusal(peer + " is revoked");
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
