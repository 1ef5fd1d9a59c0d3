package org.chainmail.consensus.keeping;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.chainmail.frames.keeping.Word;
import org.chainmail.frames.keeping.Word.Entry;
import org.chainmail.frames.keeping.Word.Mark;

/** A log in {@link KeeperModel}. Equal logs are one object, whose number is its checksum. */
final class ModelLog implements OpeningRule.Log {
  enum Kind {
    /** What JRaft logs at an election. */
    ELECTION,
    OPENING,
    COMMAND
  }

  private record Next(long term, Kind kind, String commands) {}

  private final List<ModelLog> prefixes = new ArrayList<>();
  private final Map<Next, ModelLog> longer = new HashMap<>();
  private final Map<Integer, Word> words = new HashMap<>();
  private final AtomicLong numbers;
  private final Next last;
  final Mark end;

  /** What a machine would have applied, with a letter for each command. */
  final String history;

  ModelLog() {
    numbers = new AtomicLong();
    last = new Next(0, Kind.ELECTION, "");
    end = Word.NONE.end();
    history = "";
    prefixes.add(this);
  }

  private ModelLog(ModelLog before, Next next) {
    numbers = before.numbers;
    last = next;
    end = new Mark(next.term, before.size() + 1, numbers.incrementAndGet());
    history = before.history + next.commands;
    prefixes.addAll(before.prefixes);
    prefixes.add(this);
  }

  ModelLog plus(long term, Kind kind, String commands) {
    return longer.computeIfAbsent(new Next(term, kind, commands), it -> new ModelLog(this, it));
  }

  int size() {
    return (int) end.index();
  }

  ModelLog upTo(int index) {
    return prefixes.get(index);
  }

  boolean startsWith(ModelLog other) {
    return holds(other.end);
  }

  /** The order of elections. */
  boolean reaches(ModelLog other) {
    return end.term() == other.end.term() ? size() >= other.size() : end.term() > other.end.term();
  }

  Word word(int committed) {
    return words.computeIfAbsent(committed, this::newWord);
  }

  private Word newWord(int committed) {
    List<Entry> tail =
        prefixes.subList(committed + 1, size() + 1).stream()
            .map(it -> new Entry(it.end, ByteString.copyFromUtf8(it.last.commands)))
            .toList();
    return new Word(end.term(), upTo(committed).end, tail);
  }

  @Override
  public boolean holds(Mark mark) {
    return mark.index() <= size() && upTo((int) mark.index()).end.equals(mark);
  }

  @Override
  public long lastOf(long term) {
    return end.term() == term || size() == 0 ? size() : upTo(size() - 1).lastOf(term);
  }

  @Override
  public long lastOpened() {
    return last.kind == Kind.OPENING || size() == 0 ? end.term() : upTo(size() - 1).lastOpened();
  }

  @Override
  public String toString() {
    return prefixes.stream()
        .skip(1)
        .map(it -> "" + it.last.kind.name().charAt(0) + it.last.term + it.last.commands)
        .toList()
        .toString();
  }
}
