package org.chainmail.device.restoring;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.LateErasures;
import org.chainmail.device.content.KeptChunks;
import org.chainmail.device.conversation.ActiveConversations;
import org.chainmail.device.conversation.Sweep;
import org.chainmail.device.directory.DirectoryLookups;
import org.chainmail.device.directory.KnownDecrees;
import org.chainmail.device.link.Requests;
import org.chainmail.device.step.Backoff;
import org.chainmail.device.step.Countdown;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.LateErasure;

/**
 * Gives a restored relay all that its backup lacked and this device holds: entries, holds, orders
 * to erase, keys and files. A conversation in which any of that is refused is noted, and tried
 * again.
 */
public final class HandBack implements Sweep.Job {
  public static final int AT_ONCE = 8;

  private static final String UNFINISHED_NOTE = "handing-back";
  private static final long FIRST_PAUSE_MILLIS = 2000;
  private static final long LONGEST_PAUSE_MILLIS = 600_000;

  private final ActiveConversations conversations;
  private final Requests requests;
  private final KnownDecrees decrees;
  private final DeviceStore store;
  private final LostFiles files;
  private final LostEntries entries;
  private final LostKeys keys;
  private final HoldCourier holds;
  private final Task retry;
  private final Backoff pauses;
  private boolean retrying;

  public HandBack(
      Hash device,
      ActiveConversations conversations,
      Requests requests,
      KnownDecrees decrees,
      DirectoryLookups directory,
      HoldCourier holds,
      Steps steps,
      DeviceStore store) {
    this.conversations = conversations;
    this.requests = requests;
    this.decrees = decrees;
    this.store = store;
    this.holds = holds;
    files =
        new LostFiles(
            conversations,
            requests,
            steps,
            new KeptChunks(store),
            new GivenFiles(device, requests, store));
    keys = new LostKeys(conversations, directory, store);
    entries = new LostEntries(conversations, requests, decrees, this::onOffering);
    retry = steps.task(this::retry);
    pauses = new Backoff(retry, FIRST_PAUSE_MILLIS, LONGEST_PAUSE_MILLIS);
  }

  @Override
  public long version() {
    return decrees.noticesVersion();
  }

  /** The relay does not list a conversation that was founded, or joined, since its backup. */
  @Override
  public void visit(ConversationId id, Runnable then) {
    if (decrees.notice(id).isEmpty() || conversations.headIndex(id) < 0) {
      then.run();
      return;
    }
    conversations.get(id).state.markChanged();
    keys.noteIfMakerHasLeft(conversations.get(id).state, decrees.notice(id).orElseThrow());
    giveAll(id, then);
  }

  /** Whatever refused may have been mended, as after a new connection. */
  public void tryUnfinished() {
    if (!unfinished().isEmpty()) {
      pauses.shorten(FIRST_PAUSE_MILLIS);
      retry.in(0);
    }
  }

  /** A shard may now serve a late backup, whose entries a colleague was the first to complete. */
  public void checkGivenFiles() {
    files.given().check(id -> noteUnless(false, id));
  }

  /** For a hold in a successor. A shard that refuses it, or is not reached, is tried again. */
  public void giveHoldToEarlierParts(ConversationId holder, Runnable then) {
    Countdown.forEach(
        holds.heldBefore(holder),
        (part, done) -> {
          noteUnless(false, part);
          holds.give(part, _ -> done.run());
        },
        then);
  }

  /** Asks the relay for its head, and gives it the entries after that. */
  public void offerEntries(ConversationId id) {
    entries.offer(id, taken -> noteUnless(taken, id));
  }

  /** The relay names its head, which may be behind the one that the device holds a receipt for. */
  public void onRelayBehind(ConversationId id, long relayHead) {
    entries.giveAfter(id, relayHead, taken -> noteUnless(taken, id));
  }

  /** A relay that lacks entries lacks what came with them, even if it was once given that. */
  private void onOffering(ConversationState state, List<StoredEntry> page) {
    noteUnless(!keys.noteIfOwed(state, page) && !files.areKept(state.id()), state.id());
  }

  private void noteUnless(boolean done, ConversationId id) {
    if (!done && decrees.notice(id).isPresent()) {
      save(Sets.union(unfinished(), Set.of(id)));
      retry.in(FIRST_PAUSE_MILLIS);
    }
  }

  /** One kind that is refused does not hold up the next. */
  private void giveAll(ConversationId id, Runnable then) {
    List<BiConsumer<ConversationId, Consumer<Boolean>>> kinds =
        List.of(entries::offer, holds::give, this::giveOrder, keys::give, files::give);
    give(id, kinds.iterator(), true, then);
  }

  private void give(
      ConversationId id,
      Iterator<BiConsumer<ConversationId, Consumer<Boolean>>> kinds,
      boolean allTaken,
      Runnable then) {
    if (kinds.hasNext()) {
      kinds.next().accept(id, taken -> give(id, kinds, allTaken && taken, then));
      return;
    }
    boolean done = allTaken && !keys.areOwed(id);
    if (done && unfinished().contains(id)) {
      save(Sets.difference(unfinished(), Set.of(id)));
    }
    noteUnless(done, id);
    then.run();
  }

  private void retry() {
    if (!retrying && !unfinished().isEmpty() && pauses.isReady()) {
      retrying = true;
      retry(unfinished().iterator());
    }
  }

  private void retry(Iterator<ConversationId> left) {
    if (left.hasNext()) {
      giveAll(left.next(), () -> retry(left));
      return;
    }
    retrying = false;
    if (unfinished().isEmpty()) {
      pauses.reset();
    } else {
      pauses.fail();
      retry.in(FIRST_PAUSE_MILLIS);
    }
  }

  private Set<ConversationId> unfinished() {
    return ImmutableSet.copyOf(
        store.note(UNFINISHED_NOTE, in -> in.list(ConversationId::read)).orElse(List.of()));
  }

  private void save(Set<ConversationId> unfinished) {
    store.putNote(UNFINISHED_NOTE, new Encoder().list(unfinished, ConversationId::write).toBytes());
  }

  /** A backup from before a successor's order to erase has brought the bodies back. */
  private void giveOrder(ConversationId id, Consumer<Boolean> then) {
    LateErasure order =
        LateErasures.furthest(id, store).filter(it -> !it.isInItsPart()).orElse(null);
    if (order == null) {
      then.accept(true);
      return;
    }
    LateErasure renewed = new ErasureProofs(conversations).renewed(order);
    requests.askInBackground(
        id.shard(), LateErasures.showing(renewed), reply -> then.accept(reply.hasDone()));
  }
}
