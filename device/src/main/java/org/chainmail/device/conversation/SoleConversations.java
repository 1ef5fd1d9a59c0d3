package org.chainmail.device.conversation;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.Summary;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.sending.SoleFoundings;
import org.chainmail.device.step.Steps;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/**
 * Finds or founds a user's one conversation with a colleague or a role. Rival foundings meet in one
 * shard, which takes the first and names it to the others. When the cluster grows they meet in
 * another, so the old one takes no more, and a founder first has every shard's list again.
 */
public record SoleConversations(
    Steps steps,
    DeviceStore store,
    ActiveConversations conversations,
    Readiness readiness,
    Founder founder) {
  private static final int MOST_FOUNDINGS = 4;

  /**
   * One user's conversation with one other party.
   *
   * @param known the one that the device holds
   * @param serves whether a rival that {@code known} does not give will do all the same
   * @param draft gives what to found
   * @param otherwise starts the message of a refusal
   */
  public record Wanted(
      UserId other,
      Supplier<Optional<ConversationId>> known,
      Predicate<Summary> serves,
      Consumer<Callback<NewConversation>> draft,
      String otherwise) {}

  public void open(Wanted wanted, Callback<ConversationId> result) {
    open(wanted, result, 1);
  }

  private void open(Wanted wanted, Callback<ConversationId> result, int attempt) {
    IntConsumer amongShards =
        shards ->
            wanted
                .known
                .get()
                .ifPresentOrElse(
                    result::accept,
                    () ->
                        new Attempt(this, wanted, result, attempt, shards).found(Optional.empty()));
    if (wanted.known.get().isPresent() || (wanted.other.isRole() && readiness.hasCaughtUp())) {
      amongShards.accept(0);
    } else if (wanted.other.isRole()) {
      // A second conversation with a role calls as well as the first, and a call cannot wait.
      readiness.whenLiveShardsAreCaughtUp(() -> amongShards.accept(0));
    } else {
      // It may lie in any shard, if it is older than the last that were added.
      readiness.whenListedSinceGrowth(amongShards);
    }
  }

  private static final class Attempt implements SendWatcher {
    private final SoleConversations all;
    private final Wanted wanted;
    private final Callback<ConversationId> result;
    private final int number;
    private final int shards;
    private @Nullable ConversationId founded;

    Attempt(
        SoleConversations all,
        Wanted wanted,
        Callback<ConversationId> result,
        int number,
        int shards) {
      this.all = all;
      this.wanted = wanted;
      this.result = result;
      this.number = number;
      this.shards = shards;
    }

    void found(Optional<ConversationId> replaces) {
      SoleFoundings.Claim claim = new SoleFoundings.Claim(wanted.other, replaces, shards);
      wanted.draft.accept(result.after(draft -> all.founder.foundSole(draft, claim, this)));
    }

    @Override
    public void onQueued(ConversationId conversation) {
      founded = conversation;
    }

    @Override
    public void onFailed(ChainmailException why) {
      result.fail(why);
    }

    @Override
    public void onSettled(Outcome outcome) {
      all.steps.run(all.steps.nowMillis(), all.steps.wallMillis(), () -> conclude(outcome));
    }

    private void conclude(Outcome outcome) {
      Optional<ConversationId> rival =
          Optional.ofNullable(outcome instanceof Outcome.Refused ? founded : null)
              .flatMap(id -> SoleFoundings.rivalOf(id, all.store));
      boolean isOutgrown =
          rival.isEmpty() && outcome.equals(new Outcome.Refused(Refusal.STARTED_TWICE));
      if (isOutgrown && number < MOST_FOUNDINGS) {
        all.open(wanted, result, number + 1);
        return;
      }
      if (rival.isEmpty()) {
        SendWatcher.untilSaved(wanted.otherwise, result).onSettled(outcome);
        return;
      }
      all.conversations
          .get(rival.get())
          .whenCaughtUp(
              Callback.of(
                  summary -> goOn(rival.get(), wanted.serves.test(summary)),
                  _ -> goOn(rival.get(), false)));
    }

    private void goOn(ConversationId rival, boolean serves) {
      Optional<ConversationId> known =
          wanted.known.get().or(() -> Optional.of(rival).filter(_ -> serves));
      if (known.isPresent()) {
        result.accept(known.get());
      } else if (number < MOST_FOUNDINGS) {
        new Attempt(all, wanted, result, number + 1, shards).found(Optional.of(rival));
      } else {
        result.fail(wanted.otherwise + ", because the relay keeps naming another conversation");
      }
    }
  }
}
