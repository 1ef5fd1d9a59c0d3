package org.chainmail.page;

import com.github.difflib.algorithm.Change;
import com.github.difflib.algorithm.myers.MyersDiff;
import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.chainmail.client.content.Excerpt;

/**
 * Two versions of a message, shortened to be read side by side. Only words that both have are left
 * out, and from both, so every change shows and no dose is set against another drug's.
 */
record Contrast(String withdrawn, String standing) {
  static final int MOST_CHARS = 600;

  /** Comparing takes the square of this in steps, at worst, in the thread that also sends. */
  private static final int MOST_WORDS_COMPARED = 1200;

  private static final int MOST_CHARS_COMPARED = 10 * MOST_WORDS_COMPARED;
  private static final int LEAST_CONTEXT_CHARS = 24;

  /** The sentence of a change is kept, as it names the drug. One that runs on is cut here. */
  private static final int MOST_CONTEXT_CHARS = 120;

  private static final int LEAST_LEFT_OUT_CHARS = 60;
  private static final Pattern WORD = Pattern.compile("[^\\s。]+[\\s。]*|[\\s。]+");

  /** Words that both versions have, and where they start in each. */
  private record Shared(int inWithdrawn, int inStanding, int length) {
    Shared part(int from, int until) {
      return new Shared(inWithdrawn + from, inStanding + from, until - from);
    }

    Stream<Shared> splitAt(OptionalInt position) {
      int at = position.orElse(-1) - inWithdrawn;
      return at < 0 || at >= length ? Stream.of(this) : Stream.of(part(0, at), part(at, length));
    }
  }

  /**
   * Empty if the changes are too many to quote, since some of them would pass for all.
   *
   * @param wanted a position in the withdrawn text that must show too
   */
  static Optional<Contrast> of(String withdrawn, String standing, OptionalInt wanted) {
    List<Shared> shared =
        sharedBy(withdrawn, standing).stream().flatMap(it -> it.splitAt(wanted)).toList();
    StringBuilder before = new StringBuilder(withdrawn);
    StringBuilder after = new StringBuilder(standing);
    for (int i = shared.size() - 1; i >= 0; i--) {
      Shared both = shared.get(i);
      String words = withdrawn.substring(both.inWithdrawn, both.inWithdrawn + both.length);
      boolean isLast = i == shared.size() - 1;
      Shared gap =
          both.part(i == 0 ? 0 : endOfContext(words), isLast ? both.length : startOfContext(words));
      if (gap.length >= LEAST_LEFT_OUT_CHARS) {
        String sign = i == 0 || isLast ? "…" : "…\n…";
        before.replace(gap.inWithdrawn, gap.inWithdrawn + gap.length, sign);
        after.replace(gap.inStanding, gap.inStanding + gap.length, sign);
      }
    }
    return Math.max(before.length(), after.length()) > MOST_CHARS
        ? Optional.empty()
        : Optional.of(new Contrast(before.toString(), after.toString()));
  }

  /** In order, with a change between each two. The first and the last may be empty. */
  private static List<Shared> sharedBy(String withdrawn, String standing) {
    int start = withdrawn.equals(standing) ? 0 : Strings.commonPrefix(withdrawn, standing).length();
    int end = Strings.commonSuffix(withdrawn.substring(start), standing.substring(start)).length();
    Shared last = new Shared(withdrawn.length() - end, standing.length() - end, end);
    List<Shared> shared = new ArrayList<>(List.of(new Shared(0, 0, start)));
    if (last.inWithdrawn + last.inStanding - 2 * start <= MOST_CHARS_COMPARED) {
      shared.addAll(
          betweenChanges(
              wordsOf(withdrawn.substring(start, last.inWithdrawn)),
              wordsOf(standing.substring(start, last.inStanding)),
              start));
    }
    shared.add(last);
    return shared;
  }

  private static List<Shared> betweenChanges(List<String> before, List<String> after, int start) {
    List<Shared> shared = new ArrayList<>();
    if (before.size() + after.size() > MOST_WORDS_COMPARED) {
      return shared;
    }
    List<Change> changes =
        new MyersDiff<String>()
            .computeDiff(before, after, null).stream()
                .sorted(Comparator.comparingInt(it -> it.startOriginal + it.startRevised))
                .toList();
    for (int i = 1; i < changes.size(); i++) {
      Change earlier = changes.get(i - 1);
      shared.add(
          new Shared(
              start + charsIn(before.subList(0, earlier.endOriginal)),
              start + charsIn(after.subList(0, earlier.endRevised)),
              charsIn(before.subList(earlier.endOriginal, changes.get(i).startOriginal))));
    }
    return shared;
  }

  private static List<String> wordsOf(String text) {
    return WORD.matcher(text).results().map(MatchResult::group).toList();
  }

  private static int charsIn(List<String> words) {
    return words.stream().mapToInt(String::length).sum();
  }

  /** How much of the words that follow a change goes with it. */
  private static int endOfContext(String words) {
    for (int at = 1; at < words.length(); at++) {
      if (startsSentence(words, at)) {
        return at;
      }
      if (at == MOST_CONTEXT_CHARS) {
        return Excerpt.cutBefore(words, at);
      }
    }
    return words.length();
  }

  /** From where the words that lead up to a change go with it. */
  private static int startOfContext(String words) {
    for (int at = words.length() - LEAST_CONTEXT_CHARS; at > 0; at--) {
      if (startsSentence(words, at)) {
        return at;
      }
      if (at == words.length() - MOST_CONTEXT_CHARS) {
        return Excerpt.cutBefore(words, at);
      }
    }
    return 0;
  }

  private static boolean startsSentence(String text, int at) {
    char last = text.charAt(at - 1);
    return last == '\n' || last == '。' || (at > 1 && text.startsWith(". ", at - 2));
  }
}
