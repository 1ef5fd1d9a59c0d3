package org.chainmail.cli;

import com.google.common.primitives.Booleans;
import java.io.IOException;
import java.util.List;
import org.chainmail.authority.staff.Logins;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.Wording;
import org.chainmail.wire.authority.PersonRecord;
import org.chainmail.wire.authority.Suspend;
import org.chainmail.wire.directory.AuthorityClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "suspend",
    description = "Shut people out for now, or rule on the provider's mass disabling.")
final class SuspendCommand extends AuthorityAction {
  @Parameters(paramLabel = "USER", arity = "0..*")
  List<String> logins = List.of();

  @Option(names = "--undo", description = "Let them in again.")
  boolean undo;

  @Option(names = "--held", description = "List those whose disabling waits for an operator.")
  boolean held;

  @Option(names = "--confirm", paramLabel = "N", description = "Carry out the N that are held.")
  @Nullable Integer confirmed;

  @Option(names = "--reject", paramLabel = "N", description = "Drop the N that are held.")
  @Nullable Integer rejected;

  @Override
  int run(AuthorityClient authority) throws IOException {
    if (Booleans.countTrue(!logins.isEmpty(), held, confirmed != null, rejected != null) > 1
        || (undo && logins.isEmpty())) {
      throw misuse("Give one of USER (perhaps with --undo), --held, --confirm and --reject.");
    }
    Integer count = confirmed != null ? confirmed : rejected;
    if (count != null) {
      int ruled =
          authority.suspend(Suspend.newBuilder().setHeld(count).setUndo(rejected != null)).size();
      tell((rejected != null ? "Left as they are: " : "Shut out: ") + ruled);
    } else if (logins.isEmpty()) {
      list(authority.people());
    } else {
      Suspend.Builder order = Suspend.newBuilder().setUndo(undo);
      for (String login : logins) {
        order.addUsers(userOf(login, authority));
      }
      var _ = authority.suspend(order);
      for (String user : order.getUsersList()) {
        print(
            user + (undo ? " is not suspended." : " is suspended."),
            new JsonObject().put("user", user).put("suspended", !undo));
      }
    }
    return Exit.DONE;
  }

  private static String userOf(String login, AuthorityClient authority) throws IOException {
    return authority.called(Logins.folded(login)).map(PersonRecord::getUser).orElse(login);
  }

  private void list(List<PersonRecord> people) {
    long waiting = people.stream().filter(PersonRecord::getHeld).count();
    for (PersonRecord person : people) {
      if (held ? person.getHeld() : person.getSuspendedMs() > 0) {
        print(
            "%s  %s  %s"
                .formatted(
                    person.getUser(),
                    person.getName(),
                    !held
                        ? "since " + Wording.time(person.getSuspendedMs())
                        : person.getProvided() ? "to be suspended" : "to be revoked"),
            new JsonObject()
                .put("user", person.getUser())
                .put("name", person.getName())
                .put("since", Wording.instant(person.getSuspendedMs()))
                .put("held", person.getHeld()));
      }
    }
    if (waiting > 0) {
      tell(
          "The provider has disabled %1$d more, who can still read and send. Give --confirm %1$d or --reject %1$d."
              .formatted(waiting));
    }
  }
}
