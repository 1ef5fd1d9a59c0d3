package org.chainmail.cli;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendId;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Patient;
import org.chainmail.protocol.ConversationId;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a pipe's messages from the patient whom its last tag was to replace. A pipe cannot tell
 * whether its program has read that the tag failed, so this lasts until one is saved.
 */
final class UnsavedTags {
  /** With no id if it was never queued. */
  private record Attempt(Optional<Patient> wanted, List<Patient> replaced, @Nullable SendId id) {}

  private final Device device;
  private final Map<ConversationId, Attempt> attempts = new HashMap<>();

  UnsavedTags(Device device) {
    this.device = device;
  }

  /** Before it is queued. */
  void onTagging(Conversation part, Optional<Patient> wanted, @Nullable SendId id) {
    Conversation newest = Successors.onFrom(device, part).getLast();
    List<Patient> replaced =
        titlesReplaced(newest, wanted, id).stream()
            .flatMap(title -> Patient.inTitle(title).stream())
            .filter(it -> !Optional.of(it).equals(wanted))
            .toList();
    Successors.partsOf(device, part).forEach(it -> attempts.remove(it.id()));
    attempts.put(newest.id(), new Attempt(wanted, replaced, id));
  }

  /** A repeat was meant for the title of its first time, and the ward may have moved on. */
  private List<String> titlesReplaced(
      Conversation newest, Optional<Patient> wanted, @Nullable SendId id) {
    return firstTitle(id, wanted)
        .map(title -> List.of(title))
        .or(
            () ->
                DeviceAction.stored(newest)
                    .map(Summary::title)
                    .map(title -> List.of(title, Printed.titleAsMeant(device, newest))))
        .orElse(List.of());
  }

  private Optional<String> firstTitle(@Nullable SendId id, Optional<Patient> wanted) {
    return id == null
        ? Optional.empty()
        : device.thread().call(core -> core.titleReplacedBy(id, wanted)).join();
  }

  /** For any line that got an error, however broken it is. */
  void onError(String line) {
    String named = PipeRequest.fieldIn(line, "conversation");
    if (named == null || !"tag".equals(PipeRequest.fieldIn(line, "op"))) {
      return;
    }
    try {
      Optional<Patient> wanted = wantedIn(line);
      onTagging(device.conversation(ConversationId.parse(named)), wanted, repeatIn(line, wanted));
    } catch (RuntimeException _) {
      // It names no conversation, or the device has stopped.
    }
  }

  private @Nullable SendId repeatIn(String line, Optional<Patient> wanted) {
    try {
      SendId id = Messages.idOf(PipeRequest.parse(line).id());
      return firstTitle(id, wanted).isPresent() ? id : null;
    } catch (RuntimeException _) {
      return null;
    }
  }

  private static Optional<Patient> wantedIn(String line) {
    try {
      return PipeRequest.parse(line).about();
    } catch (RuntimeException _) {
      return Optional.empty();
    }
  }

  /** For a message that goes by the title. What is sent through the result may be refused. */
  Conversation guarding(Conversation handle) {
    if (attempts.isEmpty()) {
      return handle;
    }
    List<Conversation> parts = Successors.partsOf(device, handle);
    for (Conversation part : parts) {
      Attempt last = attempts.get(part.id());
      if (last == null) {
        continue;
      }
      Outcome outcome = last.id == null ? null : device.outcome(last.id).join().orElse(null);
      if (outcome instanceof Outcome.Saved) {
        attempts.remove(part.id());
      } else if (Outcome.PENDING.equals(outcome)) {
        return handle.requiring(new Condition.About(last.wanted));
      } else if (Patient.inTitle(Printed.titleAsMeant(device, parts.getLast()))
          .filter(last.replaced::contains)
          .isPresent()) {
        return handle.requiring(new Condition.About(Optional.empty()));
      }
    }
    return handle;
  }
}
