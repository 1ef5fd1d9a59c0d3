package org.chainmail.wire.directory;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.Orders;
import org.chainmail.wire.authority.Ruling;

/**
 * Orders that the authority has judged, and holds until the connection ends. Nothing is changed.
 */
public final class JudgedOrders {
  interface Sender {
    List<Ruling> send(Orders.Builder orders) throws IOException;
  }

  private final Sender sender;
  private final List<Ruling> rulings = new ArrayList<>();

  JudgedOrders(List<Order> orders, Sender sender) throws IOException {
    this.sender = sender;
    for (List<Order> batch : Lists.partition(orders, AuthorityClient.APPLICANTS_PER_REQUEST)) {
      rulings.addAll(sender.send(Orders.newBuilder().addAllOrders(batch)));
    }
  }

  /** One for each order. Hand out no invitation until {@link #apply} has returned. */
  public List<Ruling> rulings() {
    return Collections.unmodifiableList(rulings);
  }

  /** Carries out all the orders, or refuses and carries out none. */
  public void apply() throws IOException {
    sender.send(Orders.newBuilder().setApply(true));
  }
}
