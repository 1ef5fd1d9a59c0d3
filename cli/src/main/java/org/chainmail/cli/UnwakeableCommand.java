package org.chainmail.cli;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.TextTable;
import org.chainmail.protocol.Duty;
import org.chainmail.wire.authority.Unwakeable;
import org.chainmail.wire.directory.AuthorityClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "unwakeable",
    description = "List those on call whose phones a call would not ring.")
final class UnwakeableCommand extends AuthorityAction {
  private static final List<String> PLACES = List.of("holder", "backup", "listed");

  @Option(names = "--all", description = "Also those on a rota who neither hold nor back it now.")
  boolean all;

  @Override
  int run(AuthorityClient authority) throws IOException {
    // Everyone on the rota of a role that nobody holds is called.
    List<String> vacant =
        RoleCommand.dutiesIn(authority.decrees()).stream()
            .filter(it -> it.holder().isEmpty())
            .map(Duty::name)
            .toList();
    List<Unwakeable.Person> found =
        authority.unwakeable().stream()
            .filter(it -> all || !it.getPlace().equals("listed") || vacant.contains(it.getRole()))
            .sorted(
                Comparator.<Unwakeable.Person>comparingInt(it -> PLACES.indexOf(it.getPlace()))
                    .thenComparing(Unwakeable.Person::getRole))
            .toList();
    TextTable table = new TextTable("ROLE", "LOGIN", "PLACE", "WHY");
    for (Unwakeable.Person each : found) {
      table.add(each.getRole(), each.getUser(), each.getPlace(), inWords(each.getWhy()));
      if (json) {
        out()
            .println(
                new JsonObject()
                    .put("role", each.getRole())
                    .put("user", each.getUser())
                    .put("place", each.getPlace())
                    .put("why", each.getWhy()));
      }
    }
    if (!json && found.isEmpty()) {
      out().println("Each has a phone that is set to be woken.");
    } else if (!json) {
      out().println(table);
    }
    return found.isEmpty() ? Exit.DONE : Exit.PENDING;
  }

  private static String inWords(String why) {
    return switch (why) {
      case "no_device" -> "has no device";
      case "not_subscribed" -> "has not pressed \"Wake me for messages\", or that has lapsed";
      case "push_failed" -> "the push service did not take the last call";
      default -> why;
    };
  }
}
