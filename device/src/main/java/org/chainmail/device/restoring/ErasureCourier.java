package org.chainmail.device.restoring;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.Notice;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.text.Legible;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.LateErasures;
import org.chainmail.device.chain.WardParts;
import org.chainmail.device.conversation.ActiveConversations;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.Done;
import org.chainmail.device.link.Requests;
import org.chainmail.device.step.Countdown;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.LateErasure;

/** Takes this device's orders to erase an earlier part to that part's shard, with their proof. */
public final class ErasureCourier {

  private final ActiveConversations conversations;
  private final WardParts wardParts;
  private final Requests requests;
  private final Multiset<ConversationId> underWay = HashMultiset.create();
  private final ListMultimap<ConversationId, Callback<Done>> waiting = ArrayListMultimap.create();
  private final Map<ConversationId, String> failures = new HashMap<>();

  public ErasureCourier(ActiveConversations conversations, WardParts wardParts, Requests requests) {
    this.conversations = conversations;
    this.wardParts = wardParts;
    this.requests = requests;
  }

  /** The order has been saved in a successor. */
  public void carry(StoredEntry order, ConversationId part) {
    ConversationId holder = order.entry().header().conversation();
    underWay.add(part);
    failures.remove(part);
    List<ConversationId> line =
        Stream.concat(wardParts.before(holder).stream(), Stream.of(holder))
            .dropWhile(id -> !id.equals(part))
            .skip(1)
            .toList();
    Map<ConversationId, Entry> foundings = new HashMap<>();
    Countdown.forEach(
        line,
        (id, done) ->
            conversations
                .get(id)
                .timeline()
                .entries(
                    0,
                    1,
                    Callback.of(
                        first -> {
                          first.forEach(stored -> foundings.put(id, stored.entry()));
                          done.run();
                        },
                        _ -> done.run())),
        () -> {
          if (line.isEmpty() || foundings.size() < line.size()) {
            end(part, Optional.of("this device lacks the start of a later part"));
          } else {
            show(
                new ErasureProofs(conversations)
                    .ofSuccessorsOrder(order, line.stream().map(foundings::get).toList(), part));
          }
        });
  }

  /** Once no order for the part is on its way. It fails if the last was turned down. */
  public void whenCarriedOut(ConversationId part, Callback<Done> result) {
    if (underWay.contains(part)) {
      waiting.put(part, result);
    } else if (failures.containsKey(part)) {
      result.fail(failures.get(part));
    } else {
      result.accept(Done.DONE);
    }
  }

  private void show(LateErasure proof) {
    requests.askInBackground(
        proof.part().shard(),
        LateErasures.showing(proof),
        reply -> {
          if (reply.hasDone()) {
            LateErasures.note(proof, conversations.get(proof.part()).state.store());
          }
          end(
              proof.part(),
              Optional.of(reply.getFailure().getDetail()).filter(_ -> !reply.hasDone()));
        });
  }

  private void end(ConversationId part, Optional<String> why) {
    ConversationState state = conversations.get(part).state;
    why.ifPresent(
        reason -> {
          String text =
              Legible.line(
                  "Nothing from before the restore was erased in “%s”, because %s."
                      .formatted(state.view().title(), reason));
          failures.put(part, text);
          state
              .listeners()
              .notice(
                  new Notice(
                      "unerased-" + part, Notice.Kind.UNSENT, text, state.steps().wallMillis()));
        });
    underWay.remove(part);
    waiting.removeAll(part).forEach(result -> whenCarriedOut(part, result));
  }
}
