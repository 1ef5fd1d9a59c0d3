package org.chainmail.device;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Spans;
import org.chainmail.client.content.Patient;
import org.chainmail.device.conversation.ActiveConversation;
import org.chainmail.device.keys.Titles;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;

/**
 * The title whose patient an author has been told of. To have read past a change of title is not
 * enough: she must have made it, been shown it, or been shown a message that names its patient.
 *
 * @param read what she was shown of each part
 * @param given those of which she was shown only the messages
 * @param partlyMissed the parts in which she missed some of those, without saying which
 */
record KnownTitle(
    DeviceParts parts,
    Function<ConversationId, Spans> read,
    Function<ConversationId, Spans> given,
    List<ConversationId> partlyMissed) {

  /**
   * By a send's options, which stand for messages alone. A change of title was read only if the
   * user's mark has it, or {@code seen} is its very index.
   */
  static Optional<String> asDeclared(
      SendOptions sight, ConversationId sentTo, List<ConversationId> ward, DeviceParts parts) {
    Function<ConversationId, Spans> given =
        part -> {
          Spans shown =
              Spans.of(0, Math.max(0, parts.conversations.get(part).state.view().shown()));
          if (part.equals(sentTo)) {
            long seen = Math.min(shown.last(), sight.seen().orElse(Long.MAX_VALUE));
            return shown.through(seen).minus(sight.skipped());
          }
          boolean isLater = ward.indexOf(part) > ward.indexOf(sentTo);
          return isLater && sight.seen().isPresent() ? Spans.NONE : shown;
        };
    Function<ConversationId, Spans> read =
        part -> {
          Spans reached = given.apply(part);
          Spans marked = parts.readMarks(part).own().seen().through(reached.last());
          return part.equals(sentTo) && sight.seen().equals(OptionalLong.of(reached.last()))
              ? marked.plus(Spans.of(reached.last(), reached.last()))
              : marked;
        };
    List<ConversationId> partlyMissed =
        sight.missedBeforeRestore()
            ? ward.stream().takeWhile(part -> !part.equals(sentTo)).toList()
            : List.of();
    return new KnownTitle(parts, read, given, partlyMissed).in(ward);
  }

  /** Failing all that, the first under which she read anything. Empty if she has read nothing. */
  Optional<String> in(List<ConversationId> ward) {
    Optional<Patient> present =
        Patient.inTitle(parts.conversations.get(ward.getLast()).state.view().title());
    Optional<String> firstRead = Optional.empty();
    for (ConversationId id : ward.reversed()) {
      ActiveConversation part = parts.conversations.get(id);
      if (!part.state.exists()) {
        continue;
      }
      // A message that she may have missed can count against the present patient, but not for them.
      Predicate<Optional<String>> mayBeNews =
          it -> partlyMissed.contains(id) && it.flatMap(Patient::inTitle).equals(present);
      Spans left = read.apply(id).plus(given.apply(id));
      for (RosterStep step : part.state.view().roster().steps().reversed()) {
        if (!(step.control() instanceof Control.Rename rename)) {
          continue;
        }
        Optional<String> title = Titles.opened(rename, part.state);
        if (Titles.isOwnTag(step, part.state) || read.apply(id).contains(step.index())) {
          return title;
        }
        if (Titles.isOwnRepeat(step, part.state)
            && title.filter(it -> !Patient.inTitle(it).equals(present)).isPresent()) {
          return title; // She may have chosen that patient, so no other is hers.
        }
        Spans under = left.minus(left.through(step.index()));
        if (namePatientOf(title, part, under) && !mayBeNews.test(title)) {
          return title;
        }
        firstRead = title.isPresent() && hasMessage(part, under) ? title : firstRead;
        left = left.through(step.index());
      }
      Optional<String> title = Titles.atFounding(part.state);
      if (namePatientOf(title, part, left) && !mayBeNews.test(title)) {
        return title;
      }
      firstRead = title.isPresent() && hasMessage(part, left) ? title : firstRead;
    }
    return firstRead;
  }

  private boolean hasMessage(ActiveConversation part, Spans shown) {
    return parts.patientSearches.hasMessage(part, shown, Optional.empty());
  }

  private boolean namePatientOf(Optional<String> title, ActiveConversation part, Spans shown) {
    Optional<Patient> patient = title.flatMap(Patient::inTitle);
    return patient.isPresent() && parts.patientSearches.hasMessage(part, shown, patient);
  }
}
