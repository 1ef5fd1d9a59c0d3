package org.chainmail.lab.sim;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Caution;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Extension;
import org.chainmail.client.content.Patient;
import org.chainmail.client.content.Version;
import org.chainmail.device.ConversationHistory;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.content.ConversationReading;
import org.chainmail.lab.chaos.devices.Texts;
import org.chainmail.lab.checker.Observation;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.world.Dice;
import org.chainmail.lab.sim.world.World;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;

/** Messages with extensions, their corrections, and whether a reader is cautioned of both. */
final class Revisions {
  private static final String TAG = "org.example.tag";
  private static final int SCREEN = 40;

  private final World world;
  private final Actions actions;

  /** Each author's withdrawals, landed or not, by the first version if that was known. */
  private final SetMultimap<UserId, Optional<Hash>> withdrawn = HashMultimap.create();

  Revisions(World world, Actions actions) {
    this.world = world;
    this.actions = actions;
  }

  /** Its user looks at the newest messages, and corrects one of their own or writes another. */
  void revise(SimulatedDevice device, DeviceCore core, Summary summary, Dice own) {
    ConversationHistory history = core.conversation(summary.id()).history();
    long from = Math.max(summary.oldest(), summary.shown() - SCREEN);
    List<Message> screen = Item.messagesIn(history.between(from, summary.shown()));
    Annotations said =
        new ConversationReading(device.user(), history).annotationsSince(from, summary);
    screen.forEach(message -> requireCautions(device, message, screen, said));

    List<Message> mine =
        screen.stream()
            .filter(it -> it.author().equals(device.user()))
            .filter(it -> it.content().filter(content -> !content.isRemark()).isPresent())
            .toList();
    Optional<Message> original =
        mine.isEmpty() || own.oneIn(4) ? Optional.empty() : Optional.of(own.pick(mine));
    boolean tags = original.isEmpty() || own.nextBoolean();
    Extension tag = Extension.of(TAG, own.bytes(4)).asLasting().asCritical();
    Patient patient = new Patient("Jane Doe", "4711");
    if (tags && original.isPresent() && own.oneIn(3)) {
      // The checker knows each message by its words, which readers are never shown.
      Content withdrawal = Content.withdrawing(original.get());
      withdrawn.put(device.user(), firstVersionOf(original.get()));
      String send =
          actions.send(
              device,
              core,
              summary,
              SendOptions.DEFAULT,
              50,
              words ->
                  new Content(
                      words.text(),
                      withdrawal.urgent(),
                      withdrawal.cites(),
                      withdrawal.file(),
                      withdrawal.version(),
                      withdrawal.extensions()));
      record(send, original, false, true);
      return;
    }
    String send =
        actions.send(
            device,
            core,
            summary,
            SendOptions.DEFAULT,
            50,
            words -> {
              Content content =
                  tags
                      ? words
                          .with(tag)
                          .about(patient)
                          .mentioning(summary.members().keySet().stream().limit(2).toList())
                      : words;
              // A file that it kept might have been erased.
              return original.map(it -> content.correcting(it).withoutFile()).orElse(content);
            });
    record(send, original, tags, false);
  }

  private void record(
      String send, Optional<Message> original, boolean namesPatient, boolean withdraws) {
    String corrects =
        original.flatMap(Message::letter).flatMap(it -> Texts.nameOf(it.id())).orElse("");
    world.record(new Observation.Revising(world.millis(), send, corrects, namesPatient, withdraws));
  }

  private void requireCautions(
      SimulatedDevice device, Message message, List<Message> screen, Annotations said) {
    boolean mayBeUntagged = mayBeWithdrawn(message);
    for (Message later : screen) {
      if (later.content().flatMap(Content::corrects).filter(it -> it.matches(message)).isPresent()
          && message.content().isPresent()
          && !message.disowned()) {
        require(device, said.successorOf(message).isPresent(), "a corrected message stands");
        require(
            device,
            !isTagged(message) || isTagged(later) || mayBeUntagged,
            "a correction lost an extension");
        require(
            device,
            !isTagged(said.completed(message)) || isTagged(said.completed(later)),
            "an extension ended without a withdrawal");
        boolean withdraws = later.content().filter(Content::isWithdrawn).isPresent();
        require(
            device,
            !withdraws || saysNothing(said.completed(message)),
            "a withdrawn message is shown");
      }
    }
    boolean isIncomplete = Caution.allOf(message, said).contains(Caution.Plain.INCOMPLETE);
    require(
        device,
        isIncomplete || !isTagged(mayBeUntagged ? said.completed(message) : message),
        "a critical extension is passed over");
  }

  private boolean mayBeWithdrawn(Message message) {
    Optional<Hash> first = firstVersionOf(message);
    return withdrawn.get(message.author()).stream()
        .anyMatch(other -> other.isEmpty() || first.isEmpty() || other.equals(first));
  }

  private static Optional<Hash> firstVersionOf(Message message) {
    return Content.withdrawing(message).version().flatMap(Version::first).map(Citation::hash);
  }

  private static boolean saysNothing(Message shown) {
    return shown
        .content()
        .filter(
            it ->
                it.isWithdrawn()
                    && it.text().isEmpty()
                    && it.file().isEmpty()
                    && it.patient().isEmpty())
        .isPresent();
  }

  private static boolean isTagged(Message message) {
    return message.content().flatMap(it -> it.extension(TAG)).isPresent();
  }

  private void require(SimulatedDevice device, boolean holds, String otherwise) {
    if (!holds) {
      world.record(new Observation.Trouble(world.millis(), device.name(), otherwise));
    }
  }
}
