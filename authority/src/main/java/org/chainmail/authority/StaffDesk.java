package org.chainmail.authority;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.MalformedException;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.Orders;
import org.chainmail.wire.authority.People;
import org.chainmail.wire.authority.PersonRecord;
import org.chainmail.wire.authority.Ruling;
import org.chainmail.wire.authority.Rulings;
import org.chainmail.wire.directory.ActChain;
import org.chainmail.wire.directory.Staff;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers requests about people, and holds each connection's drafts until they are applied. */
final class StaffDesk {
  private static final Logger LOG = LoggerFactory.getLogger(StaffDesk.class);
  private static final int PAGE_BYTES = 1 << 20;

  private record DraftId(Caller caller, int number) {}

  private record Judged(Ruling ruling, Optional<Registrar.Approved> approved) {}

  private static final class Held {
    final List<Registrar.Approved> approved = new ArrayList<>();
    @Nullable String objection;
  }

  private final Authority authority;
  private final Supplier<List<HostAndPort>> advertised;
  private final Map<DraftId, Held> drafts = new ConcurrentHashMap<>();

  StaffDesk(Authority authority, Supplier<List<HostAndPort>> advertised) {
    this.authority = authority;
    this.advertised = advertised;
  }

  Rulings take(Orders orders, Caller caller, Certificate operator) throws IOException {
    DraftId id = new DraftId(caller, orders.getDraft());
    Held draft = drafts.computeIfAbsent(id, _ -> new Held());
    if (orders.getApply() || !caller.isOpen()) {
      drafts.remove(id);
    }
    Rulings.Builder rulings = Rulings.newBuilder();
    synchronized (draft) {
      for (Judged judged :
          orders.getOrdersList().parallelStream().map(it -> judge(it, operator)).toList()) {
        rulings.addRulings(judged.ruling);
        judged.approved.ifPresentOrElse(
            draft.approved::add, () -> draft.objection = judged.ruling.getObjection());
      }
      if (orders.getApply()) {
        if (draft.objection != null) {
          throw new AuthorityRefusal(draft.objection);
        }
        List<Order> whole = Lists.transform(draft.approved, Registrar.Approved::asCarriedOut);
        for (Order order : whole) {
          new Powers(authority.directory()).require(order, operator);
        }
        authority
            .ledger()
            .attribute(Deeds.ofOrders(whole, ActChain.act(operator, authority.nowMillis())));
        authority.carryOut(draft.approved);
        draft.approved.forEach(it -> LOG.info("{} {}", operator, describe(it)));
      }
    }
    return rulings.build();
  }

  private Judged judge(Order order, Certificate operator) {
    Ruling.Builder ruling = Ruling.newBuilder();
    try {
      new Powers(authority.directory()).require(order, operator);
      Optional<Invitation> invitation = authority.approve(order, advertised.get());
      invitation.map(Invitation::toText).ifPresent(ruling::setInvitation);
      return new Judged(ruling.build(), Optional.of(authority.sign(order, invitation)));
    } catch (AuthorityRefusal | MalformedException e) {
      return new Judged(
          ruling.setObjection(String.valueOf(e.getMessage())).build(), Optional.empty());
    }
  }

  private static String describe(Registrar.Approved approved) {
    Order order = approved.order();
    String verb = approved.invited().isPresent() ? "invited " : "listed ";
    return (order.getLeaves() ? "revoked the leaver " : verb) + order.getUser();
  }

  void onClosed(Caller caller) {
    drafts.keySet().removeIf(id -> id.caller.equals(caller));
  }

  People person(String login) {
    People.Builder found = People.newBuilder();
    new LedgerBooks(authority, null).called(login).ifPresent(found::addPeople);
    return found.build();
  }

  /** Empty after the last. */
  People pageAfter(String login) {
    People.Builder page = People.newBuilder();
    int bytes = 0;
    for (Staff.Member member : authority.directory().staff().after(login)) {
      PersonRecord person = authority.describe(member);
      page.addPeople(person);
      bytes += person.getSerializedSize();
      if (bytes >= PAGE_BYTES) {
        break;
      }
    }
    return page.build();
  }
}
