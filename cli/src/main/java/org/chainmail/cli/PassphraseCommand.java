package org.chainmail.cli;

import java.io.IOException;
import org.chainmail.client.DeviceFolder;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "passphrase", description = "Lock a device's keys and history with a passphrase.")
final class PassphraseCommand extends Action {
  @Mixin HomeOption home;

  @Option(names = "--remove", description = "Go back to this account's key, which needs no prompt.")
  boolean remove;

  @Override
  public Integer call() throws IOException {
    String old = HomeOption.passphrase(home.path);
    DeviceFolder.setPassphrase(home.path, old, remove ? null : chosen());
    print(
        home.path
            + (remove
                ? " has no passphrase now, and opens only in this account."
                : " is locked. Nobody can recover the passphrase."),
        new JsonObject().put("locked", !remove));
    return Exit.DONE;
  }

  private static String chosen() {
    String variable = "CHAINMAIL_NEW_PASSPHRASE";
    String first = HomeOption.secret(variable, "New passphrase");
    if (!first.equals(HomeOption.secret(variable, "The same again"))) {
      throw new CommandFailure("The two differ, so nothing was changed.");
    }
    return first;
  }
}
