package org.chainmail.cli;

import java.io.IOException;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.directory.AuthorityClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "confirm", description = "Vouch for a ward's admin, whom a thief may have chosen.")
@SuppressWarnings("NullAway.Init") // Picocli sets the required fields.
final class ConfirmCommand extends AuthorityAction {
  @Parameters(index = "0", paramLabel = "USER", description = "Who is an admin there already.")
  UserId admin;

  @Parameters(
      index = "1",
      paramLabel = "WARD_ID",
      description = "All of it, as a member's 'chainmail status WARD --json' gives it.")
  String ward;

  @Override
  int run(AuthorityClient authority) throws IOException {
    authority.confirmAdmin(ConversationId.parse(ward), admin);
    tell(
        "If %1$s is an admin there, a member's device records that within a minute of being online. %1$s must then add again whoever is still unconfirmed."
            .formatted(admin));
    return Exit.DONE;
  }
}
