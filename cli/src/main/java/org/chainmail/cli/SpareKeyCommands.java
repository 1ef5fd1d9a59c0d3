package org.chainmail.cli;

import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.chainmail.client.Device;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.client.crypto.RecoveryPhrase;
import org.chainmail.client.crypto.SpareKey;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.device.spare.SpareKeys;
import org.chainmail.protocol.Certificate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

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
    @Mixin ProofOptions proof;

    @Override
    int run(Device device) throws Exception {
      String vouched = proof.obtain(this::tell);
      await(device.catchUp());
      RecoveryPhrase phrase = RecoveryPhrase.generate(new SecureRandom());
      Certificate spare = device.certifySpareKey(phrase.key(), "Recovery phrase", vouched).get();
      show(device, spare, String.join(" ", phrase.words()));
      // Only now may it replace a phrase that the user holds.
      CompletableFuture<SpareKeys.Added> adopted = device.adoptSpareKey(spare);
      if (!finishes(adopted, patience)) {
        tell(
            "It does not cover all of your conversations yet. This device goes on when it next can.");
        return Exit.DONE;
      }
      SpareKeys.Added added = adopted.get();
      if (added.kept() > 0) {
        tell(
            "Your earlier spare key still works, since it may open more than this device can. Keep"
                + " it, and run 'chainmail recover' with it here. It is replaced after that.");
      }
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

    private void show(Device device, Certificate spare, String words) throws Exception {
      JsonObject line = new JsonObject().put("phrase", words).put("device", spare.id());
      if (json) {
        CompletableFuture<SpareKeys.Added> stocked = device.stockSpareKey(spare);
        SpareKeys.Added added =
            finishes(stocked, patience)
                ? stocked.get()
                : new SpareKeys.Added(spare.id(), device.conversations().get().size(), 0, 0);
        line.put("waiting", added.waiting())
            .put("replaced", added.replaced())
            .put("kept", added.kept());
      }
      print(words, line);
      if (out().checkError()) {
        throw new CommandFailure("The phrase could not be printed, so it replaces no other.");
      }
      tell(
          "Write these words down, and keep them apart from this device. Nobody can show them again.");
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
