package org.chainmail.authority;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Role;
import org.chainmail.wire.authority.Applicant;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.authority.NameKeeper;
import org.chainmail.wire.authority.OperatorAct;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.Revoke;

/** Puts operators' requests into words, for the log of their acts. */
final class Deeds {
  private static final int ITEMS_PER_ACT = 256;

  private Deeds() {}

  /** None for orders about people, which are {@linkplain #ofOrders described} as a whole draft. */
  static List<OperatorAct> of(AuthorityRequest request, OperatorAct.Builder by) {
    List<String> items =
        switch (request.getKindCase()) {
          case ORDERS -> List.of();
          case CERTIFY ->
              request.getCertify().getApplicantsList().stream()
                  .map(Deeds::describe)
                  .distinct()
                  .toList();
          case CERTIFY_TLS ->
              List.of(
                  Certificate.decode(request.getCertifyTls().getCertificate().toByteArray())
                      .subject()
                      .name());
          case REVOKE -> List.of(describe(request.getRevoke()));
          case NAME_KEEPER -> List.of(describe(request.getNameKeeper()));
          case LIST_ROLES ->
              Lists.transform(request.getListRoles().getRolesList(), Deeds::describe);
          case ANNOUNCE_RESTORE ->
              List.of("shards go on as " + request.getAnnounceRestore().getSuccessorShardsMap());
          case RAISE_LEVEL -> List.of("to " + request.getRaiseLevel().getLevel());
          case CONFIRM_ADMIN ->
              List.of(
                  request.getConfirmAdmin().getUser()
                      + " in "
                      + request.getConfirmAdmin().getConversation());
          default -> List.of("");
        };
    return acts(
        by.setAction(Ascii.toLowerCase(request.getKindCase().name()).replace('_', '-')), items);
  }

  static List<OperatorAct> ofOrders(List<Order> orders, OperatorAct.Builder by) {
    List<OperatorAct> acts = new ArrayList<>();
    Multimaps.index(
            orders, it -> it.getLeaves() ? "revoke" : it.hasInvitationMs() ? "invite" : "list")
        .asMap()
        .forEach(
            (action, alike) ->
                acts.addAll(
                    acts(by.setAction(action), alike.stream().map(Deeds::describe).toList())));
    return acts;
  }

  static List<OperatorAct> acts(OperatorAct.Builder act, List<String> items) {
    return Lists.partition(items, ITEMS_PER_ACT).stream()
        .map(some -> act.setDetail(String.join("; ", some)).build())
        .toList();
  }

  private static String describe(Applicant applicant) {
    return Ascii.toLowerCase(applicant.getRole())
        + " "
        + applicant.getSubject()
        + when(
            applicant.getRole().equals(Role.OPERATOR.name())
                && !applicant.getDisplayName().equals(applicant.getSubject()),
            "as " + applicant.getDisplayName());
  }

  private static String describe(ListRole role) {
    return role.getName()
        + " "
        + role.getPeopleList()
        + when(role.getShiftsCount() > 0, role.getShiftsCount() + " shifts")
        + when(role.getByHand(), "by hand");
  }

  private static String describe(NameKeeper order) {
    return (order.getUser().isEmpty() ? "(nobody)" : order.getUser())
        + when(order.getCoversChats(), "with chats");
  }

  private static String describe(Revoke revoke) {
    String what =
        switch (revoke.getWhatCase()) {
          case CERTIFICATE -> "certificate " + Protos.hash(revoke.getCertificate());
          case UNLISTED -> "unlisted " + Protos.hash(revoke.getUnlisted());
          case LEAVER -> "leaver";
          case INVITATIONS, WHAT_NOT_SET -> "invitations";
        };
    return revoke.getSubject() + ", " + what + when(revoke.getRepeated(), "repeated");
  }

  private static String describe(Order order) {
    return order.getUser()
        + when(order.getLeaves(), "leaver")
        + when(order.getReturning(), "returning")
        + when(order.getRenamed(), "renamed")
        + when(order.getRenumbered(), "renumbered")
        + when(order.hasLogin(), "login " + order.getLogin())
        + when(order.hasService(), order.getService() ? "service" : "no service");
  }

  private static String when(boolean so, String words) {
    return so ? ", " + words : "";
  }
}
