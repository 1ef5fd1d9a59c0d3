package org.chainmail.authority;

import com.google.common.base.Enums;
import java.util.List;
import java.util.Optional;
import org.chainmail.frames.Protos;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Applicant;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.Revoke;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.directory.Scope;

/** Which scope each of an operator's requests needs. */
record Powers(DirectoryState directory) {
  void require(AuthorityRequest request, Certificate peer) throws AuthorityRefusal {
    if (peer.role() == Role.OPERATOR) {
      for (Scope scope : neededFor(request)) {
        require(scope, peer);
      }
    }
  }

  /** A leaver loses an operator's certificate too, and whoever is the keeper reads every ward. */
  void require(Order order, Certificate operator) throws AuthorityRefusal {
    UserId user = new UserId(order.getUser());
    require(order.getLeaves() ? toDismiss(user) : toLetIn(user), operator);
  }

  private static void require(Scope scope, Certificate operator) throws AuthorityRefusal {
    Optional<String> whyNot = scope.whyNotFor(operator);
    if (whyNot.isPresent()) {
      throw new AuthorityRefusal(whyNot.get());
    }
  }

  private List<Scope> neededFor(AuthorityRequest request) {
    if (request.hasSuspend()) {
      return request.getSuspend().hasHeld()
          ? List.of(Scope.HELP_DESK)
          : request.getSuspend().getUsersList().stream()
              .map(it -> toLetIn(new UserId(it)))
              .toList();
    }
    if (request.hasCertify()) {
      return request.getCertify().getApplicantsList().stream()
          .map(this::toCertify)
          .distinct()
          .toList();
    }
    return List.of(
        switch (request.getKindCase()) {
          case PERSON,
              PEOPLE_AFTER,
              CERTIFICATES_OF,
              DECREES,
              TIMETABLES,
              UNWAKEABLE,
              HANDOVERS,
              LEVELS,
              SITE,
              DIRECTIONS,
              FOLLOW,
              OPERATORS,
              FIND_PROFILES,
              FIND_GROUPS,
              ACTS_FROM ->
              Scope.AUDIT;
          case ORDERS -> Scope.AUDIT; // Each is judged by itself.
          case REVOKE -> toRevoke(request.getRevoke());
          case CONFIRM_ADMIN -> Scope.HELP_DESK;
          case PROVISION, CHANGE_GROUP -> Scope.PROVISIONING;
          case LIST_ROLES -> Scope.ROTAS;
          case NAME_KEEPER -> Scope.RECORDS;
          case CERTIFY_TLS ->
              over(Certificate.decode(request.getCertifyTls().getCertificate().toByteArray()));
          case RAISE_LEVEL, ANNOUNCE_RESTORE -> Scope.CLUSTER;
          default -> Scope.ALL;
        });
  }

  private Scope toCertify(Applicant applicant) {
    Role role = Enums.getIfPresent(Role.class, applicant.getRole()).or(Role.OPERATOR);
    return over(role, new UserId(applicant.getSubject()));
  }

  private Scope toRevoke(Revoke revoke) {
    UserId subject = new UserId(revoke.getSubject());
    return switch (revoke.getWhatCase()) {
      case CERTIFICATE ->
          directory.certificates(subject).stream()
              .filter(it -> Protos.bytes(it.id()).equals(revoke.getCertificate()))
              .map(this::over)
              .findAny()
              // Repeating a revocation changes nothing, but it deletes a retired spare key's wraps.
              .orElse(
                  directory.losesItsWraps(Protos.hash(revoke.getCertificate()))
                      ? Scope.AUDIT
                      : toLetIn(subject));
      case LEAVER -> toDismiss(subject);
      case INVITATIONS -> toLetIn(subject); // It unties the login from its account.
      case UNLISTED, WHAT_NOT_SET -> Scope.ALL; // Any item of the list can be made this way.
    };
  }

  private Scope toDismiss(UserId user) {
    return directory.certificates(user).stream().anyMatch(it -> it.role() == Role.OPERATOR)
        ? Scope.ALL
        : toLetIn(user);
  }

  private Scope toLetIn(UserId user) {
    return directory.decrees().policy().flatMap(RecordsPolicy::keeper).equals(Optional.of(user))
        ? Scope.RECORDS
        : Scope.HELP_DESK;
  }

  private Scope over(Certificate certificate) {
    return over(certificate.role(), certificate.subject());
  }

  /** Witnesses keep the relay honest, so they are not its operators' to make. */
  private Scope over(Role role, UserId subject) {
    return switch (role) {
      case DEVICE -> toLetIn(subject);
      case RELAY -> Scope.CLUSTER;
      case WITNESS, OPERATOR -> Scope.ALL;
    };
  }
}
