package org.chainmail.page;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.chainmail.client.SendId;
import org.chainmail.device.ConversationCore;
import org.chainmail.device.DeviceCore;
import org.chainmail.protocol.ConversationId;

/**
 * All that the user has written and the device's outbox does not hold. Every change is stored in
 * its own step, so what leaves a draft is in a message by the same commit.
 */
final class Unfinished {
  static final String RESTARTED = "The device stopped before the file was saved.";

  private static final String DRAFTS = "app/writings";
  private static final String MESSAGES = "app/waiting";

  private final DeviceCore device;
  private final KeptFiles files;
  private final Consumer<ConversationId> onMessageChanged;
  private final Runnable onDraftsChanged;
  private final Map<String, Draft> drafts = new LinkedHashMap<>();
  private final Map<SendId, WaitingMessage> messages = new LinkedHashMap<>();
  private final Map<Call, SendId> arriving = new LinkedHashMap<>();
  private int draftsRevision;

  Unfinished(
      DeviceCore device, Consumer<ConversationId> onMessageChanged, Runnable onDraftsChanged) {
    this.device = device;
    this.onMessageChanged = onMessageChanged;
    this.onDraftsChanged = onDraftsChanged;
    files = new KeptFiles(device);
  }

  /** First of all, in a step. */
  void load() {
    Notes.list(device, DRAFTS, Draft::read).forEach(draft -> drafts.put(draft.key(), draft));
    Notes.list(device, MESSAGES, in -> WaitingMessage.read(in, RESTARTED))
        .forEach(message -> messages.put(message.id(), message));
  }

  KeptFiles files() {
    return files;
  }

  /** The last changed comes last. */
  List<Draft> drafts() {
    return List.copyOf(drafts.values());
  }

  /** Goes up by one with each change, so that a tab can tell whether another has made any. */
  int draftsRevision() {
    return draftsRevision;
  }

  void put(Draft draft) {
    drafts.remove(draft.key());
    drafts.put(draft.key(), draft);
    keepDraft(draft.key());
  }

  void removeDraft(String key) {
    if (drafts.remove(key) != null) {
      keepDraft(key);
    }
  }

  /** In the order of sending. */
  List<WaitingMessage> messages() {
    return List.copyOf(messages.values());
  }

  /** Those of all its parts. */
  List<WaitingMessage> messagesOf(ConversationCore conversation) {
    List<ConversationId> parts = messages.isEmpty() ? List.of() : conversation.history().parts();
    return messages.values().stream().filter(it -> parts.contains(it.conversation())).toList();
  }

  Optional<WaitingMessage> message(SendId id) {
    return Optional.ofNullable(messages.get(id));
  }

  /** Whether Send has been pressed on the message with this id, in any tab. */
  boolean wasSent(SendId id) {
    return messages.containsKey(id) || device.outcome(id).isPresent();
  }

  /** A reply or a correction takes several steps to become a message. */
  void expect(Call send, SendId id) {
    arriving.keySet().removeIf(Call::isOver);
    arriving.put(send, id);
  }

  boolean isExpected(Call send) {
    return arriving.containsKey(send);
  }

  void stopExpecting(SendId id) {
    arriving.values().removeIf(id::equals);
  }

  void put(WaitingMessage message) {
    messages.put(message.id(), message);
    keep(message);
  }

  void remove(WaitingMessage message) {
    messages.remove(message.id());
    keep(message);
  }

  Stream<PickedFile> pickedFiles() {
    return Stream.concat(
        drafts.values().stream().flatMap(draft -> draft.files().stream()),
        messages.values().stream().flatMap(message -> message.file().stream()));
  }

  /** Only the one that has changed, since another process on this folder may have its own. */
  private void keepDraft(String key) {
    List<Draft> stored = new ArrayList<>(Notes.list(device, DRAFTS, Draft::read));
    stored.removeIf(draft -> draft.key().equals(key));
    Optional.ofNullable(drafts.get(key)).ifPresent(stored::add);
    Notes.put(device, DRAFTS, stored, Draft::write);
    dropUnnamedFiles();
    draftsRevision++;
    onDraftsChanged.run();
  }

  private void keep(WaitingMessage changed) {
    Map<SendId, WaitingMessage> stored = new LinkedHashMap<>();
    Notes.list(device, MESSAGES, WaitingMessage::read).forEach(it -> stored.put(it.id(), it));
    stored.compute(changed.id(), (id, _) -> messages.get(id));
    Notes.put(device, MESSAGES, stored.values(), WaitingMessage::write);
    dropUnnamedFiles();
    onMessageChanged.accept(
        device.conversation(changed.conversation()).history().parts().getLast());
  }

  private void dropUnnamedFiles() {
    files.keepOnly(
        Stream.concat(
                Notes.list(device, DRAFTS, Draft::read).stream().flatMap(it -> it.files().stream()),
                Notes.list(device, MESSAGES, WaitingMessage::read).stream()
                    .flatMap(it -> it.file().stream()))
            .map(PickedFile::key)
            .collect(Collectors.toSet()));
  }
}
