package org.chainmail.connectors.pipe;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendId;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Patient;
import org.chainmail.device.ConversationCore;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.queue.Address;

/**
 * The patient whom a program last asked for in each conversation. Nothing tells whether it has read
 * that a tag failed, so its messages count on that patient until one is saved. For the device's
 * thread.
 */
final class LastTags {
  /**
   * @param replaced the titles that it was to replace. None if the device held none
   */
  private record Tag(
      Address to,
      Optional<Patient> wanted,
      List<String> replaced,
      CompletableFuture<Outcome> outcome) {}

  private final List<Tag> tags = new ArrayList<>();

  void onGiven(
      DeviceCore core,
      Address to,
      Optional<Patient> wanted,
      SendId id,
      CompletableFuture<Outcome> outcome) {
    tags.removeIf(it -> core.requests().addresses().mayMeet(it.to, to));
    List<String> replaced = ward(core, to).stream().flatMap(it -> titlesOf(it, id)).toList();
    tags.add(new Tag(to, wanted, replaced, outcome));
  }

  /** A repeat was meant for the title of its first time, and the ward may have moved on. */
  private static Stream<String> titlesOf(ConversationCore ward, SendId tag) {
    boolean isRepeat = ward.unsentChanges().stream().anyMatch(it -> it.id().equals(tag));
    for (Condition condition : ward.conditionsOf(tag)) {
      if (isRepeat && condition instanceof Condition.Titled(String title)) {
        return Stream.of(title);
      }
    }
    return Stream.of(ward.history().summary().title(), ward.titleAsMeant());
  }

  /** For a message that goes by the title. */
  Optional<Condition> conditionFor(DeviceCore core, Address to) {
    tags.removeIf(it -> it.outcome.getNow(Outcome.PENDING) instanceof Outcome.Saved);
    return tags.stream()
        .filter(it -> core.requests().addresses().mayMeet(it.to, to))
        .filter(it -> !it.outcome.isDone() || hasPatientToReplace(it, ward(core, to)))
        .<Condition>map(it -> new Condition.About(it.wanted))
        .findAny();
  }

  private static boolean hasPatientToReplace(Tag tag, Optional<ConversationCore> ward) {
    Optional<Patient> now = ward.map(ConversationCore::titleAsMeant).flatMap(Patient::inTitle);
    return tag.replaced.isEmpty()
        || (now.isPresent() && tag.replaced.stream().map(Patient::inTitle).anyMatch(now::equals));
  }

  private static Optional<ConversationCore> ward(DeviceCore core, Address to) {
    return core.requests().addresses().held(to).stream()
        .map(any -> core.conversation(core.conversation(any).history().parts().getLast()))
        .findAny();
  }
}
