package org.chainmail.device.chain;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.store.View;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Split;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/**
 * The other conversations in which a split ward goes on. Whoever is in two of them sees that, and
 * {@linkplain Split says so} in each, for those who are in only one.
 */
public final class RivalWards {
  private record Word(Split split, UserId sender) {}

  private final ConversationState state;
  private final Map<ConversationId, Word> said = new LinkedHashMap<>(0);
  private final Map<ConversationId, Split> seen = new LinkedHashMap<>(0);

  public RivalWards(ConversationState state) {
    this.state = state;
    View view = state.view();
    if (view.origin().predecessor().isEmpty() || !Continuations.isInUse(view, state.user())) {
      return;
    }
    state.parts().before(state.id()).stream()
        .map(state.store()::view)
        .filter(Objects::nonNull)
        .forEach(this::readWordsIn);
    readWordsIn(view);
    Continuations.siblingsOf(state).stream()
        .filter(sibling -> Continuations.isInUse(sibling, state.user()))
        .forEach(this::look);
    // The newest part first, so that a rival's successor is announced before its end.
    said.keySet().stream()
        .flatMap(rival -> state.parts().line(rival).reversed().stream())
        .map(state.store()::view)
        .filter(Objects::nonNull)
        .filter(part -> !part.chain().isEmpty())
        .forEach(this::look);
  }

  public List<Split> inUse() {
    return Stream.concat(
            seen.values().stream(), said.values().stream().filter(this::stands).map(Word::split))
        .filter(Split::goesOn)
        .toList();
  }

  /** What this device knows better than the members have been told. */
  public Optional<Split> untold() {
    return seen.values().stream().filter(this::isNews).findFirst();
  }

  private boolean isNews(Split own) {
    Word last = said.get(own.rival());
    if (!outdates(own, last)) {
      return false;
    }
    if (last == null || !last.split.goesOn() || !hasSpeaker(last)) {
      return own.goesOn();
    }
    return !own.goesOn()
        || (own.index() > last.split.index() && !own.admins().equals(last.split.admins()));
  }

  private boolean stands(Word word) {
    Split own = seen.get(word.split.rival());
    return hasSpeaker(word) && (own == null || !(own.goesOn() || outdates(own, word)));
  }

  /** Otherwise there may be nobody left to take it back. If there is, they say it again. */
  private boolean hasSpeaker(Word word) {
    return state.view().access().isMember(word.sender);
  }

  /** An end wins a tie, so that two devices cannot contradict each other for ever. */
  private static boolean outdates(Split next, @Nullable Word last) {
    return last == null
        || next.index() > last.split.index()
        || (next.index() == last.split.index() && last.split.goesOn());
  }

  private void readWordsIn(View part) {
    for (RosterStep step : part.roster().steps()) {
      if (step.warrant().orElse(null) instanceof Split split
          && outdates(split, said.get(split.rival()))
          && !state.parts().line(split.rival()).contains(state.id())) {
        said.put(split.rival(), new Word(split, step.sender()));
      }
    }
  }

  /** A former member of the rival can tell that it has ended, but not that it goes on. */
  private void look(View rival) {
    Access access = rival.access();
    boolean goesOn =
        state.parts().successorOf(rival.id()).isEmpty()
            && state.view().access().members().keySet().stream()
                .anyMatch(user -> Continuations.isInUse(rival, user));
    if (!goesOn || access.isMember(state.user())) {
      List<UserId> admins =
          access.members().keySet().stream()
              .filter(user -> goesOn && access.isAdmin(user))
              .toList();
      seen.put(rival.id(), new Split(rival.id(), rival.head().index(), goesOn, admins));
    }
  }
}
