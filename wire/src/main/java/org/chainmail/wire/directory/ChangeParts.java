package org.chainmail.wire.directory;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.chainmail.wire.authority.DirectoryChange;

/**
 * Puts together a step of the directory that is too large for one record. A step whose last part a
 * crash cut off takes no effect anywhere, and is passed over once another begins.
 */
public final class ChangeParts {
  private final List<DirectoryChange> held = new ArrayList<>();

  public static List<DirectoryChange> number(List<DirectoryChange.Builder> parts) {
    return IntStream.range(0, parts.size())
        .mapToObj(i -> parts.get(i).setPart(i).setPartsToFollow(parts.size() - 1 - i).build())
        .toList();
  }

  /** Takes the next record, and gives all the parts of its step if it is the last, or else none. */
  public List<DirectoryChange> add(DirectoryChange record) {
    if (record.getPart() == 0) {
      held.clear();
    }
    held.add(record);
    if (record.getPartsToFollow() > 0) {
      return List.of();
    }
    List<DirectoryChange> whole = List.copyOf(held);
    held.clear();
    return whole;
  }
}
