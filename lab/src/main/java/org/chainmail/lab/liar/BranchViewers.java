package org.chainmail.lab.liar;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;

/** Who is shown which branch of one conversation. Those in one group also write to one branch. */
final class BranchViewers {
  private static final class Group {
    private Branch branch;

    Group(Branch branch) {
      this.branch = branch;
    }
  }

  private final Group everyoneElse;
  private final Map<UserId, Group> apart = new HashMap<>();
  private final Map<UserId, Long> withheldAfter = new HashMap<>();

  BranchViewers(ConversationId conversation) {
    everyoneElse = new Group(Branch.empty(conversation));
  }

  Branch trunk() {
    return everyoneElse.branch;
  }

  void setTrunk(Branch branch) {
    everyoneElse.branch = branch;
  }

  /** The branch that the user writes to. */
  Branch branchOf(UserId user) {
    return groupOf(user).branch;
  }

  /** Moves the user's whole group on. */
  void advance(UserId user, Branch branch) {
    groupOf(user).branch = branch;
  }

  /** As much of it as the user is told about. */
  Branch shownTo(UserId user) {
    Branch branch = branchOf(user).through(withheldAfter.getOrDefault(user, Long.MAX_VALUE));
    return branch.through(branch.readableBy(user));
  }

  void setApart(Collection<UserId> users, Branch branch) {
    Group group = new Group(branch);
    users.forEach(user -> apart.put(user, group));
    users.forEach(withheldAfter::remove);
  }

  void withhold(UserId user, long afterIndex) {
    withheldAfter.put(user, afterIndex);
  }

  /** Shows everyone the trunk, in full. */
  void reunite() {
    apart.clear();
    withheldAfter.clear();
  }

  private Group groupOf(UserId user) {
    return apart.getOrDefault(user, everyoneElse);
  }
}
