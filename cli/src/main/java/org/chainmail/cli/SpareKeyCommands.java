package org.chainmail.cli;

import java.net.URI;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.chainmail.client.Device;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.client.crypto.RecoveryPhrase;
import org.chainmail.client.crypto.SpareKey;
import org.chainmail.device.spare.SpareKeys;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

final class SpareKeyCommands {
  private SpareKeyCommands() {}

  static SpareKey askForPhrase() {
    return RecoveryPhrase.parse(HomeOption.secret("CHAINMAIL_PHRASE", "Recovery phrase")).key();
  }

  @Command(
      name = "spare-key",
      description =
          "Make a recovery phrase, with which a new device or a shared PC reads your history.")
  static final class Add extends DeviceAction {
    @Option(
        names = "--sign-in",
        paramLabel = "PAGE",
        description = "After a device's first hour: prove who you are, at the hospital's page.")
    @Nullable URI page;

    @Option(
        names = "--invitation",
        paramLabel = "TEXT",
        description = "In place of --sign-in. '-' reads it from standard input.")
    @Nullable String invitation;

    @Override
    int run(Device device) throws Exception {
      String vouched =
          page != null
              ? HospitalPage.at(page).signIn(this::tell)
              : invitation != null ? Lines.argumentOrInput(invitation) : "";
      await(device.catchUp());
      RecoveryPhrase phrase = RecoveryPhrase.generate(new SecureRandom());
      SpareKeys.Added added = device.addSpareKey(phrase.key(), "Recovery phrase", vouched).get();
      String words = String.join(" ", phrase.words());
      print(
          words,
          new JsonObject()
              .put("phrase", words)
              .put("device", added.id())
              .put("waiting", added.waiting())
              .put("replaced", added.replaced()));
      tell(
          "Write these words down, and keep them apart from this device. Nobody can show them again.");
      if (added.replaced() > 0) {
        tell("Your earlier spare keys no longer work, since they may be in the wrong hands.");
      }
      if (added.waiting() > 0) {
        tell(
            "%d conversations have yet to be given to it. This device does that when it next can."
                .formatted(added.waiting()));
      }
      return Exit.DONE;
    }
  }

  @Command(
      name = "recover",
      description =
          "Read your history on a new device, with your recovery phrase ($CHAINMAIL_PHRASE, or asked for).")
  static final class Recover extends DeviceAction {
    @Override
    int run(Device device) throws Exception {
      CompletableFuture<Void> recovered = device.recover(askForPhrase());
      awaitConnectionOr(device, "Nothing was recovered.");
      recovered.get();
      List<Summary> all = device.conversations().get();
      long waiting =
          all.stream().filter(it -> it.status().waitingFor().contains(Status.Wait.KEY)).count();
      print(
          "%d of your %d conversations can be read here."
              .formatted(all.size() - waiting, all.size()),
          new JsonObject().put("conversations", all.size()).put("waiting", waiting));
      tell("If a device was lost, revoke it, and then replace this phrase: 'chainmail spare-key'.");
      return Exit.DONE;
    }
  }
}
