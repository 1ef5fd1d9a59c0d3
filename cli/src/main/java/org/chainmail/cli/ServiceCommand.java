package org.chainmail.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.directory.AuthorityClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "service",
    description =
        "Mark programs' accounts: no sync takes them for leavers, and they are never heirs.")
@SuppressWarnings("NullAway.Init") // Picocli sets the required fields.
final class ServiceCommand extends AuthorityAction {
  @Parameters(paramLabel = "USER", arity = "1..*")
  Set<UserId> users;

  @Option(names = "--undo", description = "They are people after all.")
  boolean undo;

  @Override
  int run(AuthorityClient authority) throws IOException {
    List<Order> orders = new ArrayList<>();
    for (UserId user : users) {
      if (authority.person(user).filter(it -> !it.getLeft()).isEmpty()) {
        throw new CommandFailure(
            "Nothing was changed. %s is not in the directory, or has left. Check the name, or use 'invite --service'."
                .formatted(user));
      }
      orders.add(Order.newBuilder().setUser(user.name()).setService(!undo).build());
    }
    authority.draft(orders).apply();
    for (UserId user : users) {
      print(
          user + (undo ? " is not a service." : " is a service."),
          new JsonObject().put("user", user).put("service", !undo));
    }
    return Exit.DONE;
  }
}
