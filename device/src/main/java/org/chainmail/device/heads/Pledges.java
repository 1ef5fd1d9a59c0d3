package org.chainmail.device.heads;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.frames.Protos;
import org.chainmail.frames.heads.PostLimits;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Head;
import org.chainmail.wire.witness.Pledge;
import org.chainmail.wire.witness.Post;

/**
 * Tells the witness what this device has signed, as it leaves for the relay. If the device is lost
 * the next moment, its last entries can then be dated without the relay's word.
 */
public final class Pledges {
  /** A person's sends are pledged at once, and a feed's a few times a second. */
  private static final int BURST = 8;

  private static final long SPACING_MILLIS = 250;

  /** A witness that speaks this long after a pledge has passed it on. */
  private static final long PASSED_ON_MILLIS = 1000;

  private record Signed(Head verified, List<Head> newestFirst) {}

  private record Posted(Signed signed, long atMillis) {}

  private final Steps steps;
  private final Chains chains;
  private final Predicate<Post.Builder> post;
  private final Task task;
  private final LinkedHashMap<ConversationId, Signed> recent = new LinkedHashMap<>();
  private final Set<ConversationId> unsent = new LinkedHashSet<>();
  private final Map<ConversationId, Posted> inDoubt = new LinkedHashMap<>(0);
  private long paidUntilMillis = Long.MIN_VALUE / 2;
  private boolean removing;

  /** {@code post} is false while there is no connection. */
  Pledges(Steps steps, Chains chains, Predicate<Post.Builder> post) {
    this.steps = steps;
    this.chains = chains;
    this.post = post;
    task = steps.task(this::send);
  }

  /** {@code signed} is the head that a run gives if it lands. */
  public void add(ConversationId conversation, Head verified, Head signed, boolean removes) {
    removing |= removes;
    List<Head> heads = new ArrayList<>(List.of(signed));
    Signed before = recent.remove(conversation);
    if (before != null) {
      before.newestFirst.stream()
          .filter(head -> head.index() > verified.index() && !head.equals(signed))
          .limit(PostLimits.PLEDGED_HEADS - 2)
          .forEach(heads::add);
    }
    owe(conversation, new Signed(verified, heads));
  }

  private void owe(ConversationId conversation, Signed signed) {
    recent.put(conversation, signed);
    unsent.add(conversation);
    if (recent.size() > PostLimits.ITEMS) {
      ConversationId oldest = recent.keySet().iterator().next();
      recent.remove(oldest);
      unsent.remove(oldest);
    }
    task.soon();
  }

  /** The last witness may have been lost before the last pledges reached it. */
  void onConnected() {
    inDoubt.forEach((id, posted) -> owe(id, recent.getOrDefault(id, posted.signed)));
    task.soon();
  }

  void onBulletin() {
    inDoubt.values().removeIf(it -> steps.nowMillis() - it.atMillis > PASSED_ON_MILLIS);
  }

  private void send() {
    long now = steps.nowMillis();
    long allowedAt = paidUntilMillis - BURST * SPACING_MILLIS;
    if (unsent.isEmpty()) {
      return;
    }
    if (now < allowedAt) {
      task.at(allowedAt);
    } else if (post.test(draft())) {
      unsent.forEach(
          id -> inDoubt.put(id, new Posted(Objects.requireNonNull(recent.get(id)), now)));
      unsent.clear();
      recent.entrySet().removeIf(this::isOvertaken);
      removing = false;
      paidUntilMillis = Math.max(paidUntilMillis, now) + SPACING_MILLIS;
    }
  }

  private Post.Builder draft() {
    Post.Builder draft = Post.newBuilder().setInquiryFollows(removing);
    for (ConversationId each : unsent) {
      draft.addPledges(encode(each, Objects.requireNonNull(recent.get(each))));
    }
    return draft;
  }

  /** No later pledge would repeat any of its heads. */
  private boolean isOvertaken(Map.Entry<ConversationId, Signed> pledge) {
    long verified = chains.headIndex(pledge.getKey());
    return Iterables.all(pledge.getValue().newestFirst, head -> head.index() <= verified);
  }

  private static Pledge encode(ConversationId conversation, Signed signed) {
    Pledge.Builder pledge = Pledge.newBuilder().setConversation(Protos.bytes(conversation));
    for (Head head : Iterables.concat(signed.newestFirst, List.of(signed.verified))) {
      if (head.index() >= 0) {
        pledge.addHeads(Protos.bytes(head.write(new Encoder()).toBytes()));
      }
    }
    return pledge.build();
  }
}
