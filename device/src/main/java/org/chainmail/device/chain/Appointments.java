package org.chainmail.device.chain;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.LateErasure;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Warrant;

/** Finds the changes of members that show a closed shard who may erase, and who may lift a hold. */
public final class Appointments {
  private record Step(ConversationId part, long index) {}

  private Appointments() {}

  /** The indexes of those in the order's own part that lie before all that the device holds. */
  public static List<Long> lacking(StoredEntry order, View part) {
    return stepsBehind(order, List.of(part)).stream()
        .map(Step::index)
        .filter(index -> index < part.origin().oldest())
        .toList();
  }

  /**
   * As far as the device has them.
   *
   * @param parts oldest first, through the one that holds the order
   * @param fetched by index, entries of that last part which the store lacks
   */
  public static List<LateErasure.Placed> behind(
      StoredEntry order,
      List<View> parts,
      DeviceStore store,
      Map<Long, LateErasure.Placed> fetched) {
    List<LateErasure.Placed> found = new ArrayList<>();
    for (Step step : stepsBehind(order, parts)) {
      if (step.part.equals(parts.getLast().id()) && fetched.containsKey(step.index)) {
        found.add(fetched.get(step.index));
      } else {
        store
            .entries(step.part, step.index, step.index)
            .forEach(it -> found.add(StoredChain.signed(it)));
      }
    }
    return found;
  }

  /**
   * Back from the order: each appointment of whoever made the later one, and each of a keeper.
   * Before an heir's it takes every change of members, to show that no admin was left.
   */
  private static List<Step> stepsBehind(StoredEntry order, List<View> parts) {
    List<Step> found = new ArrayList<>();
    UserId admin = order.entry().sender().subject();
    boolean inherited = false;
    for (View part : parts.reversed()) {
      boolean holdsOrder = part.id().equals(order.entry().header().conversation());
      for (RosterStep step : part.roster().steps().reversed()) {
        boolean policy = step.warrant().orElse(null) instanceof RecordsPolicy;
        if (holdsOrder && step.index() > order.index() && !policy) {
          continue;
        }
        boolean seats = Seats.addedBy(step.control()).contains(new Control.Seat(admin, true));
        inherited |= seats && step.warrant().orElse(null) instanceof Warrant.Vacancy;
        boolean appoints =
            inherited ? step.control() instanceof Control.Members : seats && step.needsAdmin();
        admin = appoints ? step.sender() : admin;
        if (appoints || policy) {
          found.addFirst(new Step(part.id(), step.index()));
        }
      }
    }
    return found;
  }
}
