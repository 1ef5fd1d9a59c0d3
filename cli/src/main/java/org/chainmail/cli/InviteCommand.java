package org.chainmail.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.chainmail.authority.StaffList;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.directory.Draft;
import org.chainmail.wire.directory.Invitation;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "invite",
    description = "Print an invitation, which enrols one device, once. Keep it as a password.")
final class InviteCommand extends AuthorityAction {
  @Parameters(paramLabel = "USER", arity = "0..1")
  @Nullable UserId user;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "The name that colleagues see. Default: the one that they have.")
  String name = "";

  @Option(
      names = "--csv",
      paramLabel = "FILE",
      description = "In place of USER: a staff list. Prints a CSV file of invitations.")
  @Nullable Path staff;

  @Mixin InvitationOptions options;

  @Override
  int run(AuthorityClient authority) throws IOException {
    List<Invitation> invitations = options.apply(draft(authority));
    if (options.file != null) {
      return Exit.DONE;
    }
    if (staff != null && !json) {
      InvitationOptions.table(invitations).forEach(out()::println);
    } else {
      invitations.forEach(invitation -> print(invitation.toText(), json(invitation)));
    }
    return Exit.DONE;
  }

  private Draft draft(AuthorityClient authority) throws IOException {
    if (user != null && staff == null) {
      return authority.draft(
          List.of(inviting(Order.newBuilder().setUser(user.name()).setName(name.strip()))));
    }
    if (user != null || staff == null || !name.isEmpty() || options.returning || options.renamed) {
      throw misuse(
          "Give either USER, with --name, --returning or --renamed if you like, or --csv.");
    }
    StaffList list = options.read(staff);
    List<Order> orders = list.people().stream().map(person -> inviting(person.toOrder())).toList();
    Draft draft = authority.draft(orders);
    list.requireApproved(orders, draft.rulings());
    tell("Inviting %d, by the column '%s'.".formatted(orders.size(), list.userHeading()));
    long nameless = orders.stream().filter(it -> it.getName().equals(it.getUser())).count();
    if (nameless > 0) {
      tell(nameless + " have no name in the list. --name-column says where names are.");
    }
    return draft;
  }

  private Order inviting(Order.Builder order) {
    return options.confirmed(order.setInvitationMs(options.lifetime().toMillis()));
  }

  private static JsonObject json(Invitation invitation) {
    return new JsonObject()
        .put("user", invitation.user())
        .put("name", invitation.terms().displayName())
        .put("expires", invitation.terms().expiry())
        .put("invitation", invitation.toText());
  }
}
