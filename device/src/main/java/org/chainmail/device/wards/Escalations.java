package org.chainmail.device.wards;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.content.ConversationReading;
import org.chainmail.device.content.MessageSource;
import org.chainmail.device.content.RecentMessages;
import org.chainmail.device.conversation.ActiveConversation;
import org.chainmail.device.conversation.ActiveConversations;
import org.chainmail.device.directory.AuthorityClock;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.UserId;

/**
 * Passes an urgent message on to a role's backup if its holder has not acknowledged it in time. The
 * backup's own device does that, so the sender's may be off. Any other does it a little later.
 */
public final class Escalations {
  private static final String NOTE = "escalations";
  private static final long OTHERS_LATER_MILLIS = 5000;
  private static final long RETRY_MILLIS = 2000;
  private static final long LONGEST_RETRY_MILLIS = 300_000;

  /** A new device gets a whole history at once, and only its end can hold an open call. */
  private static final long OLD_LOOKING_ENTRIES = 256;

  /** {@code atMillis} is when it arrived: one slow clock must not make a call old. */
  private record Watched(ConversationId conversation, long index, long atMillis) {}

  private final ActiveConversations conversations;
  private final Function<ConversationId, MessageSource> sources;
  private final DeviceStore store;
  private final AuthorityClock clock;
  private final Consumer<Message> escalate;

  private final Task task;

  public Escalations(
      ActiveConversations conversations,
      Function<ConversationId, MessageSource> sources,
      Steps steps,
      DeviceStore store,
      AuthorityClock clock,
      Consumer<Message> escalate) {
    this.conversations = conversations;
    this.sources = sources;
    this.store = store;
    this.clock = clock;
    this.escalate = escalate;
    task = steps.task(this::review);
  }

  public static boolean areWatched(DeviceStore store) {
    return !stored(store).isEmpty();
  }

  /**
   * For each new message in a conversation with a role. One that lacks its key may be urgent, and a
   * correction may keep the urgency of a version that it did not know of.
   */
  public void watch(Message message) {
    boolean mayCall =
        isLocked(message)
            || message.content().filter(it -> it.urgent() || it.version().isPresent()).isPresent();
    long atMillis = isLocked(message) ? clock.now().hospitalMillis() : message.arrivedAtMillis();
    if (mayCall && !isOld(atMillis)) {
      Set<Watched> all = new LinkedHashSet<>(stored(store));
      if (isOld(newsSinceMillis(message))) {
        all.removeIf(
            it ->
                it.conversation.equals(message.conversation())
                    && it.index < message.index() - OLD_LOOKING_ENTRIES);
      }
      all.add(new Watched(message.conversation(), message.index(), atMillis));
      save(all);
      task.in(0);
    }
  }

  public void onRolesChanged() {
    task.in(0);
  }

  public void review() {
    List<Watched> all = stored(store);
    long now = clock.now().hospitalMillis();
    Map<ConversationId, ConversationReading> readings = new HashMap<>();
    List<Watched> open =
        all.stream()
            // The clock may have been ahead when a message came.
            .map(it -> new Watched(it.conversation, it.index, Math.min(it.atMillis, now)))
            .filter(watched -> !isOld(watched.atMillis) && !settle(watched, readings))
            .toList();
    if (!open.equals(all)) {
      save(open);
    }
  }

  /** False if it must be looked at again, at a time that is set or when the role changes. */
  private boolean settle(Watched watched, Map<ConversationId, ConversationReading> readings) {
    ActiveConversation conversation = conversations.get(watched.conversation);
    Summary summary = conversation.summary();
    UserId self = conversation.state.user();
    Duty duty = summary.duty().orElse(null);
    if (!conversation.state.isMember() || summary.isOnlyKeeper(self)) {
      return true;
    }
    long now = clock.now().hospitalMillis();
    if (duty == null) {
      // Each look asks for the rota, and there may be none.
      task.in(Math.clamp(now - watched.atMillis, RETRY_MILLIS, LONGEST_RETRY_MILLIS));
      return false;
    }
    long left = dueMillis(startOf(watched, conversation), duty, self) - now;
    Message message = left > 0 ? null : messageOf(watched, conversation).orElse(null);
    // Until it has caught up, the device cannot know that nobody has answered.
    if (message == null || isLocked(message) || !isCurrent(watched.conversation)) {
      task.in(left > 0 ? Math.min(left, OTHERS_LATER_MILLIS) : RETRY_MILLIS);
      return false;
    }
    Annotations annotations = annotationsSince(message, self, readings);
    Message call = annotations.unansweredAs(message).orElse(null);
    if (call == null || !annotationsSince(call, self, readings).awaitsHolder(call)) {
      return true;
    }
    // All are called already. A handover can end that, and the call must then go on.
    if (duty.nextCalled().isEmpty()) {
      return false;
    }
    escalate.accept(call);
    return true;
  }

  /** After a restore, an answer or a correction lands in a later part. */
  private boolean isCurrent(ConversationId part) {
    List<ConversationId> parts = sources.apply(part).parts();
    return parts.subList(parts.indexOf(part), parts.size()).stream()
        .map(conversations::get)
        .allMatch(it -> !it.state.isMember() || it.gap.isCurrent());
  }

  private Annotations annotationsSince(
      Message message, UserId self, Map<ConversationId, ConversationReading> readings) {
    MessageSource part = sources.apply(message.conversation());
    return readings
        .computeIfAbsent(message.conversation(), _ -> new ConversationReading(self, part))
        .annotationsSince(message.index(), part.summary());
  }

  private static Optional<Message> messageOf(Watched watched, ActiveConversation conversation) {
    List<Item> stored =
        conversation.timeline().stored(watched.index, watched.index).orElse(List.of());
    return Item.messagesIn(stored).stream().findFirst();
  }

  /** It may be older than its arrival, as on a device that was off or lacked the key. */
  private long startOf(Watched watched, ActiveConversation conversation) {
    return messageOf(watched, conversation).stream()
        .mapToLong(this::newsSinceMillis)
        .reduce(watched.atMillis, Math::min);
  }

  private long newsSinceMillis(Message message) {
    return isLocked(message) ? clock.now().hospitalMillis() : message.newsSinceMillis();
  }

  private static long dueMillis(long startMillis, Duty duty, UserId self) {
    return startMillis
        + 1000L * duty.rota().patienceSeconds()
        + (duty.nextCalled().contains(self) ? 0 : OTHERS_LATER_MILLIS);
  }

  private static boolean isLocked(Message message) {
    return message.legibility() == Message.Legibility.AWAITING_KEY;
  }

  private boolean isOld(long atMillis) {
    return clock.now().earliestMillis() - atMillis > RecentMessages.SHIFT.toMillis();
  }

  private static List<Watched> stored(DeviceStore store) {
    return store
        .note(NOTE, in -> in.list(d -> new Watched(ConversationId.read(d), d.u64(), d.u64())))
        .orElse(List.of());
  }

  private void save(Collection<Watched> all) {
    store.putNote(
        NOTE,
        new Encoder()
            .list(all, (it, out) -> it.conversation.write(out).u64(it.index).u64(it.atMillis))
            .toBytes());
  }
}
