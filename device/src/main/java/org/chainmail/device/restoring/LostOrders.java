package org.chainmail.device.restoring;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.chain.LateErasures;
import org.chainmail.device.conversation.ActiveConversations;
import org.chainmail.device.directory.KnownDecrees;
import org.chainmail.device.heads.HeadChecks;
import org.chainmail.device.heads.Kept;
import org.chainmail.device.link.Requests;
import org.chainmail.device.step.Countdown;
import org.chainmail.device.step.Steps;
import org.chainmail.frames.heads.PostLimits;
import org.chainmail.frames.heads.Ruling;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.LateErasure;

/**
 * A backup brings erased bodies back. So before a device reads from a closed shard, it gives that
 * shard the orders to erase that the witness keeps, from the part itself and from its successors.
 */
public final class LostOrders {
  private static final String NOTE = "orders-passed-on/";

  /** Nobody is kept from a ward's history for longer by a witness that is silent. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private static final int MOST_QUESTIONS = 4 * PostLimits.SUCCESSORS;

  private final ActiveConversations conversations;
  private final HeadChecks heads;
  private final KnownDecrees decrees;
  private final Requests requests;
  private final Steps steps;
  private final DeviceStore store;
  private final Set<ConversationId> underWay = new HashSet<>();

  /** The version of the notices at which the witness last failed to answer in time. */
  private final Map<ConversationId, Long> unanswered = new HashMap<>();

  public LostOrders(
      ActiveConversations conversations,
      HeadChecks heads,
      KnownDecrees decrees,
      Requests requests,
      Steps steps,
      DeviceStore store) {
    this.conversations = conversations;
    this.heads = heads;
    this.decrees = decrees;
    this.requests = requests;
    this.steps = steps;
    this.store = store;
  }

  /** If so, the part is reviewed once that has been tried. */
  public boolean areBeingPassedOn(ConversationId part) {
    if (underWay.contains(part)) {
      return true;
    }
    Optional<Long> version = Optional.of(decrees.noticesVersion());
    if (!heads.hasWitness()
        || Optional.ofNullable(unanswered.get(part)).equals(version)
        || store.note(NOTE + part, Decoder::u64).equals(version)) {
      return false;
    }
    underWay.add(part);
    Consumer<Boolean> end =
        steps.within(
            PATIENCE,
            false,
            answered -> {
              if (answered) {
                store.putNote(NOTE + part, new Encoder().u64(version.get()).toBytes());
              } else {
                unanswered.put(part, version.get());
              }
              underWay.remove(part);
              conversations.review(part);
            });
    Search search = new Search(part);
    search.through(List.of(), () -> steps.task(() -> end.accept(search.answered)).in(0));
    return true;
  }

  private final class Search {
    private final ConversationId part;
    private int questions;
    private boolean answered = true;

    Search(ConversationId part) {
      this.part = part;
    }

    /** The foundings lead from the part to the one that is asked about. */
    void through(List<Entry> foundings, Runnable then) {
      if (++questions > MOST_QUESTIONS) {
        then.run();
        return;
      }
      heads.kept(
          foundings.isEmpty() ? part : foundings.getLast().header().conversation(),
          Long.MAX_VALUE,
          answer -> {
            answered &= answer.isPresent() && !answer.get().isPartial();
            Kept kept = answer.orElse(Kept.NOTHING);
            Countdown.forEach(
                kept.of(Kind.ERASE).stream()
                    .flatMap(order -> proof(order, foundings).stream())
                    .toList(),
                (proof, done) ->
                    requests.ask(part.shard(), LateErasures.showing(proof), _ -> done.run()),
                () ->
                    Countdown.forEach(
                        Lists.transform(kept.of(Kind.FOUND), Ruling::entry),
                        (next, done) ->
                            through(
                                Stream.concat(foundings.stream(), Stream.of(next)).toList(), done),
                        then));
          });
    }

    private Optional<LateErasure> proof(Ruling order, List<Entry> foundings) {
      if (foundings.isEmpty()) {
        return ErasureProofs.ofWitnessedOrder(order, decrees.notice(part));
      }
      return Control.of(order.entry()) instanceof Control.EraseEarlier earlier
              && earlier.part().equals(part)
          ? Optional.of(ErasureProofs.ofWitnessedOrder(order, foundings, Optional.empty()))
          : Optional.empty();
    }
  }
}
