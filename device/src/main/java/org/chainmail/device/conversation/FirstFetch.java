package org.chainmail.device.conversation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.View;
import org.chainmail.device.heads.KeptHeads;
import org.chainmail.device.link.RelayConnection;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.device.syncing.ShardSync;
import org.chainmail.protocol.ConversationId;

/**
 * Has a device that starts with an empty store fetch its conversations in rounds, the most recently
 * active first. All word of a conversation waits for its round, unless something else takes it up
 * sooner: a push, a send or a caller.
 */
public final class FirstFetch {
  private static final int FEWEST_PER_ROUND = 4;
  private static final int MOST_PER_ROUND = 1024;

  /** Besides its round trips. A caller may have to wait this long behind a round. */
  private static final long ROUND_MILLIS = 250;

  /** A relay that lists or serves nothing must not keep the device from finding that out. */
  private static final long PATIENCE_MILLIS = 2000;

  /** Then the rest go at once, so that a relay cannot keep one waiting by listing others. */
  private static final long LONGEST_MILLIS = 120_000;

  private record Waiting(ConversationId id, long age, long heardAs, List<Runnable> word) {}

  private final Steps steps;
  private final DeviceStore store;
  private final RelayConnection relay;
  private final ShardSync sync;
  private final ActiveConversations conversations;
  private final Task nextRound;
  private final Task finish;
  private final Map<ConversationId, Waiting> waiting = new HashMap<>();
  private final Set<Waiting> youngestFirst =
      new TreeSet<>(Comparator.comparingLong(Waiting::age).thenComparingLong(Waiting::heardAs));
  private final List<ConversationId> round = new ArrayList<>(0);
  private final List<ConversationId> newest = new ArrayList<>(0);
  private boolean underWay;
  private int width = FEWEST_PER_ROUND;
  private int roundSize;
  private long heard;
  private long roundBeganMillis;
  private long endsAtMillis = Long.MAX_VALUE;

  public FirstFetch(
      Steps steps,
      DeviceStore store,
      RelayConnection relay,
      ShardSync sync,
      ActiveConversations conversations) {
    this.steps = steps;
    this.store = store;
    this.relay = relay;
    this.sync = sync;
    this.conversations = conversations;
    nextRound = steps.task(this::beginRound);
    finish = steps.task(this::finish);
  }

  /** For an empty store. Without this, nothing ever waits. */
  public void begin() {
    underWay = true;
  }

  /** How many conversations have yet to be begun on. */
  public int waiting() {
    return waiting.size();
  }

  boolean isWaiting(ConversationId id) {
    return waiting.containsKey(id);
  }

  /** For word of a conversation that says nothing of its age. */
  public void inTurn(ConversationId id, Runnable word) {
    if (underWay && !conversations.isActive(id) && store.view(id) == null) {
      if (!isWaiting(id)) {
        hold(new Waiting(id, Long.MAX_VALUE, heard++, new ArrayList<>(2)));
      }
      Objects.requireNonNull(waiting.get(id)).word.add(word);
      nextRound.in(PATIENCE_MILLIS);
    } else {
      word.run();
    }
  }

  /** For the relay's listing. Nobody signed the age, so it decides nothing but the order. */
  public void inTurn(ConversationId id, long age, Runnable word) {
    inTurn(id, word);
    Waiting listed = waiting.get(id);
    if (listed != null) {
      youngestFirst.remove(listed);
      hold(new Waiting(id, age, listed.heardAs, listed.word));
      if (newest.isEmpty()) {
        nextRound.in(roundMillis()); // A shard that is down must not hold up the others.
      }
    }
  }

  private void hold(Waiting conversation) {
    waiting.put(conversation.id, conversation);
    youngestFirst.add(conversation);
  }

  /** Before anything else is done with it, so that nothing acts on less than the device knows. */
  public void onTakenUp(ConversationId id) {
    Waiting taken = waiting.remove(id);
    if (taken != null) {
      youngestFirst.remove(taken);
      if (newest.size() < KeptHeads.MOST) {
        newest.add(id);
      }
      taken.word.forEach(Runnable::run);
    }
  }

  /** At the end of every step. */
  public void check() {
    if (!underWay) {
      return;
    }
    round.removeIf(id -> !conversations.isFetching(id));
    if (!round.isEmpty() || (roundSize == 0 && !sync.isComplete())) {
      return;
    }
    if (!waiting.isEmpty()) {
      nextRound.in(0);
    } else if (sync.isComplete()
        && conversations.stream().noneMatch(ActiveConversation::isCatchingUp)) {
      underWay = false;
      finish.in(0); // After this step's views have been stored.
    }
  }

  private long roundMillis() {
    return ROUND_MILLIS + 4 * relay.roundTripMillis();
  }

  private void beginRound() {
    endsAtMillis = Math.min(endsAtMillis, steps.nowMillis() + LONGEST_MILLIS);
    if (steps.nowMillis() >= endsAtMillis) {
      underWay = false;
      youngestFirst.stream().map(Waiting::id).toList().forEach(conversations::review);
      return;
    }
    if (roundSize > 0) {
      boolean quick = steps.nowMillis() - roundBeganMillis < roundMillis();
      boolean stalled = round.size() == roundSize;
      width =
          Math.clamp(quick || stalled ? width * 2L : width / 2, FEWEST_PER_ROUND, MOST_PER_ROUND);
    }
    round.clear();
    youngestFirst.stream().limit(width).forEach(each -> round.add(each.id));
    round.forEach(conversations::review);
    roundSize = round.size();
    roundBeganMillis = steps.nowMillis();
    if (!waiting.isEmpty()) {
      nextRound.in(PATIENCE_MILLIS);
    }
  }

  /** A store ranks by last change, and would otherwise take the oldest for the newest. */
  private void finish() {
    nextRound.cancel();
    for (ConversationId id : newest.reversed()) {
      View view = store.view(id);
      if (view != null) {
        store.put(view);
      }
    }
    newest.clear();
  }
}
