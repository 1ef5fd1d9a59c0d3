package org.chainmail.device.wards;

import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.Summary;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.client.store.View;
import org.chainmail.device.conversation.ActiveConversation;
import org.chainmail.device.conversation.ActiveConversations;
import org.chainmail.device.host.Callback;
import org.chainmail.device.joining.RosterCheck;
import org.chainmail.device.keys.Titles;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.device.step.Steps;
import org.chainmail.frames.Folding;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;

/**
 * Finds conversations by words of any title that they have had, and by anyone who was ever in them.
 * One that the device has not seen enough of is fetched, and is never taken for no match.
 */
public final class RecordSearch {
  private static final int CONVERSATIONS_PER_STEP = 512;
  private static final long PATIENCE_MILLIS = 15_000;
  private static final long LOOK_AGAIN_MILLIS = 100;

  /**
   * In no order.
   *
   * @param undecided those that may match, by a title that this device cannot read yet or by a
   *     member of whom it has not heard
   */
  public record Findings(List<Summary> matches, List<Summary> undecided) {
    public List<Summary> all() {
      return Stream.concat(matches.stream(), undecided.stream()).toList();
    }
  }

  /** The order matters: of two conditions, the lower answer holds. */
  private enum Answer {
    NO,
    PERHAPS,
    YES
  }

  private final ActiveConversations conversations;
  private final Steps steps;
  private final List<String> words;
  private final Optional<UserId> person;
  private final Callback<Findings> result;
  private final long patientUntilMillis;
  private final List<Summary> found = new ArrayList<>();
  private final List<ConversationId> undecided = new ArrayList<>();
  private Iterator<ConversationId> left;
  private boolean moreMayCome;

  public RecordSearch(
      ActiveConversations conversations,
      Steps steps,
      String titleWords,
      Optional<UserId> person,
      Callback<Findings> result) {
    this.conversations = conversations;
    this.steps = steps;
    this.words = Folding.query(titleWords).words();
    this.person = person;
    this.result = result;
    patientUntilMillis = steps.nowMillis() + PATIENCE_MILLIS;
    left = conversations.stored().iterator();
  }

  public void advance() {
    for (int i = 0; i < CONVERSATIONS_PER_STEP && left.hasNext(); i++) {
      View view = conversations.view(left.next());
      if (view != null && !view.chain().isEmpty()) {
        judge(view);
      }
    }
    if (left.hasNext()) {
      steps.task(this::advance).in(0);
    } else if (moreMayCome && steps.nowMillis() < patientUntilMillis) {
      left = List.copyOf(undecided).iterator();
      undecided.clear();
      moreMayCome = false;
      steps.task(this::advance).in(LOOK_AGAIN_MILLIS);
    } else {
      result.accept(new Findings(found, conversations.summaries(undecided)));
    }
  }

  private void judge(View view) {
    Answer byPerson = person.map(user -> hasHad(view, user)).orElse(Answer.YES);
    Answer answer = byPerson == Answer.NO ? byPerson : Comparators.min(byPerson, byTitle(view));
    if (answer == Answer.YES) {
      found.add(conversations.get(view.id()).summary());
    } else if (answer == Answer.PERHAPS) {
      undecided.add(view.id());
      moreMayCome |= seek(conversations.review(view.id()));
    }
  }

  /** An old title's key comes with the epochs after it. True while something is on its way. */
  private static boolean seek(ActiveConversation conversation) {
    View view = conversation.state.view();
    Optional<Long> behind =
        renames(view)
            .filter(step -> !view.keyring().has(((Control.Rename) step.control()).epoch()))
            .map(RosterStep::index)
            .filter(index -> index < view.origin().oldest())
            .findFirst();
    behind.ifPresent(conversation.backfill()::want);
    return conversation.state.relay().isOnline()
        && (RosterCheck.isNeeded(conversation.state)
            || (behind.isPresent() && !conversation.backfill().isStuck())
            || conversation.keys.isAsking()
            || conversation.keys.isWorthAwaiting());
  }

  private static Answer hasHad(View view, UserId user) {
    if (view.access().isMember(user)
        || view.roster().steps().stream().anyMatch(step -> step.names(user))) {
      return Answer.YES;
    }
    return view.roster().isVerified() && view.roster().isFromFounding()
        ? Answer.NO
        : Answer.PERHAPS;
  }

  private Answer byTitle(View view) {
    List<Control.Rename> renames =
        renames(view).map(step -> (Control.Rename) step.control()).toList();
    if (Stream.concat(
            Stream.of(view.keyring().title()),
            renames.stream()
                .flatMap(rename -> Sealing.openTitle(view.keyring().keys(), rename).stream()))
        .anyMatch(title -> words.stream().allMatch(Folding.fold(title)::contains))) {
      return Answer.YES;
    }
    boolean hasReadAll =
        view.roster().isVerified()
            && (view.keyring().lacksNone()
                || !Titles.isFirstLocked(conversations.get(view.id()).state))
            && renames.stream().map(Control.Rename::epoch).allMatch(view.keyring()::has);
    return hasReadAll ? Answer.NO : Answer.PERHAPS;
  }

  private static Stream<RosterStep> renames(View view) {
    return view.roster().steps().stream().filter(step -> step.control() instanceof Control.Rename);
  }
}
