package org.chainmail.cli;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.chainmail.authority.lists.StaffList;
import org.chainmail.connectors.operations.BoardNotices;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.frames.directory.Names;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/**
 * Which readers belong in which of a board's channels. Nobody is moved, since they would lose its
 * history.
 */
final class BoardPlan {
  private BoardPlan() {}

  /** Those with a post there, or with no department all. Another spelling of it is an error. */
  static List<UserId> inDepartment(List<StaffList.Person> posts, @Nullable String department) {
    Set<UserId> found = new LinkedHashSet<>();
    for (StaffList.Person post : posts) {
      String listed = post.department().orElse("");
      if (department == null || BoardNotices.isSameName(listed, department)) {
        found.add(post.user());
      } else if (Names.roleKey(listed).equals(Names.roleKey(department))) {
        throw new CommandFailure(
            "Nothing was changed. Line %d has the department '%s', which may or may not be '%s'. Spell them alike, or give a list of the one department."
                .formatted(post.line(), listed, department));
      }
    }
    return List.copyOf(found);
  }

  /**
   * New channels first, and then the present ones from the last. If that is cut short, a new sender
   * lacks the first channel, and so can tell that some are missing.
   */
  static List<Integer> order(int present, int planned) {
    return IntStream.concat(
            IntStream.range(present, planned),
            IntStream.range(0, present).map(i -> present - 1 - i))
        .boxed()
        .toList();
  }

  /** Gives the readers of each present channel, in order, and then those of any new ones. */
  static List<Set<UserId>> seat(
      List<List<UserId>> present, Collection<UserId> wanted, int perChannel) {
    SequencedSet<UserId> unseated = new LinkedHashSet<>(wanted);
    List<Set<UserId>> channels = new ArrayList<>();
    for (List<UserId> readers : present) {
      channels.add(
          readers.stream()
              .filter(unseated::remove)
              .collect(Collectors.toCollection(LinkedHashSet::new)));
    }
    for (int i = 0; !unseated.isEmpty(); i++) {
      if (i == channels.size()) {
        channels.add(new LinkedHashSet<>());
      }
      while (channels.get(i).size() < perChannel && !unseated.isEmpty()) {
        channels.get(i).add(unseated.removeFirst());
      }
    }
    return channels;
  }
}
