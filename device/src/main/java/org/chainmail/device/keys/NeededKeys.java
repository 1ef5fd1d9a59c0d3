package org.chainmail.device.keys;

import java.util.Collections;
import java.util.Map;
import java.util.Set;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Seam;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Whether a key that the device lacks would open anything. A restore can take every copy of the key
 * of a part's last epochs, and nothing more is written there, so an unused one is no loss.
 */
final class NeededKeys {
  private record Question(Map<Hash, Long> missing, long oldest, long head) {}

  private final ConversationState state;
  private @Nullable Question asked;
  private boolean answer;

  NeededKeys(ConversationState state) {
    this.state = state;
  }

  boolean isAnyMissing() {
    View view = state.view();
    Map<Hash, Long> missing = view.keyring().unopened();
    if (missing.isEmpty() || !state.isRestored()) {
      return !missing.isEmpty();
    }
    if (missing.containsValue(0L)
        || !Epochs.isFullyRead(view.keyring())
        || Titles.isLocked(state)) {
      return true;
    }
    Question question = new Question(missing, view.origin().oldest(), view.head().index());
    if (!question.equals(asked)) {
      asked = question;
      answer = isAnyUsed(question);
    }
    return answer;
  }

  /** An unused epoch of a successor may still pass on the keys of the parts before it. */
  boolean mayOpenEarlierParts() {
    return Seam.allBefore(state.view(), state.store()).stream()
        .map(Seam::old)
        .anyMatch(old -> old.chain().isEmpty() || !old.keyring().lacksNone());
  }

  /** From the head back, since it is nearly always the newest key that is missing. */
  private boolean isAnyUsed(Question question) {
    long first = Math.max(question.oldest, Collections.min(question.missing.values()));
    for (long end = question.head; end >= first; end -= Limits.RUN_ENTRIES) {
      for (StoredEntry stored : state.entries(Math.max(first, end - Limits.RUN_ENTRIES + 1), end)) {
        if (isSealedUnder(question.missing.keySet(), stored.entry())) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isSealedUnder(Set<Hash> epochs, Entry entry) {
    Kind kind = entry.header().kind();
    return kind == Kind.MESSAGE
        ? !entry.isErased() && epochs.contains(entry.header().epoch())
        : kind == Kind.RENAME && epochs.contains(((Control.Rename) Control.of(entry)).epoch());
  }
}
