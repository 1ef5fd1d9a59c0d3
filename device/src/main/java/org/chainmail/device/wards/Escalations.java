package org.chainmail.device.wards;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.chainmail.client.Item;
import org.chainmail.client.MembershipChange;
import org.chainmail.client.Message;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Content;
import org.chainmail.client.store.DeviceStore;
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

  private record Watched(ConversationId conversation, long index, long atMillis) {}

  private final ActiveConversations conversations;
  private final DeviceStore store;
  private final AuthorityClock clock;
  private final Consumer<Message> escalate;

  private final Task task;

  public Escalations(
      ActiveConversations conversations,
      Steps steps,
      DeviceStore store,
      AuthorityClock clock,
      Consumer<Message> escalate) {
    this.conversations = conversations;
    this.store = store;
    this.clock = clock;
    this.escalate = escalate;
    task = steps.task(this::review);
  }

  public static boolean areWatched(DeviceStore store) {
    return !stored(store).isEmpty();
  }

  /** For each new message in a conversation with a role. One that lacks its key may be urgent. */
  public void watch(Message message) {
    Watched watched =
        new Watched(message.conversation(), message.index(), newsSinceMillis(message));
    boolean mayCall = isLocked(message) || message.content().filter(Content::urgent).isPresent();
    if (mayCall && !isOld(watched)) {
      Set<Watched> all = new LinkedHashSet<>(stored(store));
      all.add(watched);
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
    List<Watched> open =
        all.stream()
            // The clock may have been ahead when a message came.
            .map(it -> new Watched(it.conversation, it.index, Math.min(it.atMillis, now)))
            .filter(watched -> !isOld(watched) && !settle(watched))
            .toList();
    if (!open.equals(all)) {
      save(open);
    }
  }

  /** False if it must be looked at again, at a time that is set or when the role changes. */
  private boolean settle(Watched watched) {
    ActiveConversation conversation = conversations.get(watched.conversation);
    Summary summary = conversation.summary();
    UserId self = conversation.state.user();
    Duty duty = summary.duty().orElse(null);
    if (!conversation.state.isMember() || summary.isOnlyKeeper(self)) {
      return true;
    }
    long left =
        duty == null
            ? RETRY_MILLIS
            : dueMillis(startOf(watched, conversation), duty, self) - clock.now().hospitalMillis();
    List<Item> items =
        left > 0
            ? List.of()
            : conversation.timeline().stored(watched.index, summary.shown()).orElse(List.of());
    List<Message> since = Item.messagesIn(items);
    // Until it has caught up, the device cannot know that nobody has answered.
    if (duty == null
        || since.isEmpty()
        || isLocked(since.getFirst())
        || !conversation.gap.isCurrent()) {
      task.in(left > 0 ? Math.min(left, OTHERS_LATER_MILLIS) : RETRY_MILLIS);
      return false;
    }
    Annotations annotations =
        new Annotations(index -> since.stream().filter(it -> it.index() == index).findAny());
    since.forEach(annotations::add);
    items.forEach(
        item -> {
          if (item instanceof MembershipChange change) {
            annotations.add(change);
          }
        });
    annotations.update(summary.members(), -1, summary.duty());
    if (!annotations.awaitsHolder(since.getFirst())) {
      return true;
    }
    // All are called already. A handover can end that, and the call must then go on.
    if (duty.nextCalled().isEmpty()) {
      return false;
    }
    escalate.accept(since.getFirst());
    return true;
  }

  /** A key that came after its message may show that the message is older than it seemed. */
  private long startOf(Watched watched, ActiveConversation conversation) {
    List<Item> stored =
        conversation.timeline().stored(watched.index, watched.index).orElse(List.of());
    return Item.messagesIn(stored).stream()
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

  private boolean isOld(Watched watched) {
    return clock.now().hospitalMillis() - watched.atMillis > RecentMessages.SHIFT.toMillis();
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
