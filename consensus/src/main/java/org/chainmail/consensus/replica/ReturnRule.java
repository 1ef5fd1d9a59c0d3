package org.chainmail.consensus.replica;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.chainmail.consensus.peer.Panel;
import org.chainmail.consensus.peer.Placement;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.peer.ProbeReply;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.storage.Positions;

/**
 * What a starting replica must assume that it once promised. It cannot tell whether its disk is an
 * old copy, so it asks the others, and until they have answered it takes no part in Raft.
 */
final class ReturnRule {
  /**
   * The replies to one round of probes, all made under the same placement.
   *
   * @param others by node, without this replica's own
   */
  record Answers(String self, Placement placement, ProbeReply own, Map<String, ProbeReply> others) {
    List<ProbeReply> all() {
      return Stream.concat(Stream.of(own), others.values().stream()).toList();
    }

    List<String> silent() {
      return Groups.hosts(placement).stream()
          .filter(node -> !node.equals(self) && !others.containsKey(node))
          .toList();
    }

    /** The last that any of them has applied. */
    Panel panel() {
      return others.values().stream()
          .map(ProbeReply::getPanel)
          .reduce(own.getPanel(), BinaryOperator.maxBy(Comparator.comparingLong(Panel::getIndex)));
    }
  }

  /**
   * The replica follows no leader below {@code term} and votes only in later terms. Until its log
   * reaches {@code position} it does not campaign, and votes only for candidates whose logs do.
   *
   * @param lost whether entries may be gone from every replica
   */
  record Floor(long term, Position position, boolean lost) {}

  private ReturnRule() {}

  /** Empty until enough replicas have answered. */
  static Optional<Floor> floor(Answers answers) {
    return allAnswered(answers) || vouchedFor(answers) || provedNewcomer(answers)
        ? Optional.of(floorOf(answers))
        : Optional.empty();
  }

  /**
   * If an operator or the witnesses say that those that answer lack nothing, a majority will do.
   * Empty if any of them is known not to be.
   */
  static Optional<Floor> floorIfNoneWentBack(Answers answers) {
    List<String> voters = answers.placement.getVotersList();
    long answering = voters.stream().filter(it -> !answers.silent().contains(it)).count();
    return Optional.of(floorOf(answers))
        .filter(floor -> answering >= Groups.majority(voters.size()) && !floor.lost())
        .filter(
            _ ->
                !answers.own.hasOwed()
                    && answers.others.values().stream().noneMatch(ProbeReply::hasOwed));
  }

  private static Floor floorOf(Answers answers) {
    Map<String, ProbeReply> replies = new HashMap<>(answers.others);
    replies.put(answers.self, answers.own);
    long term = replies.values().stream().mapToLong(ProbeReply::getTerm).max().orElseThrow();
    Position best =
        replies.values().stream().map(ProbeReply::getLast).reduce(Positions.START, Positions::max);
    boolean lost =
        replies.values().stream().anyMatch(ProbeReply::getMayHaveLostData)
            || majorityOwes(answers.placement.getVotersList(), replies, best);
    return new Floor(term, best, lost);
  }

  /**
   * Meeting every majority is not enough. A forgotten vote or acknowledgement may be known to just
   * one node, the one that holds it, and that node can go on to complete a majority later.
   */
  private static boolean allAnswered(Answers answers) {
    return answers.silent().isEmpty();
  }

  /** Every voter that answered holds this replica's {@link PledgeRule pledge} to shun the rest. */
  private static boolean vouchedFor(Answers answers) {
    List<String> voters = answers.placement.getVotersList();
    List<ProbeReply> holders =
        voters.stream().map(answers.others::get).filter(Objects::nonNull).toList();
    return holders.size() + 1 >= Groups.majority(voters.size())
        && !holders.isEmpty()
        && holders.stream().allMatch(reply -> reply.getPledgedList().containsAll(answers.silent()));
  }

  /**
   * A dead replica's replacement cannot wait for it. If a majority of the voters have no
   * configuration that names this node, then no majority has yet depended on it.
   */
  private static boolean provedNewcomer(Answers answers) {
    List<String> voters = answers.placement.getVotersList();
    return !voters.contains(answers.self)
        && voters.stream().filter(answers.others::containsKey).count()
            >= Groups.majority(voters.size())
        && answers.others.values().stream()
            .noneMatch(reply -> reply.getRecentVotersList().contains(answers.self));
  }

  private static boolean majorityOwes(
      List<String> voters, Map<String, ProbeReply> replies, Position best) {
    long owing =
        voters.stream()
            .map(node -> replies.getOrDefault(node, ProbeReply.getDefaultInstance()))
            .filter(reply -> !Positions.reaches(best, reply.getOwed()))
            .count();
    return owing >= Groups.majority(voters.size());
  }
}
