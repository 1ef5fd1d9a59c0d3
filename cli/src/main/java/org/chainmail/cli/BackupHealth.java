package org.chainmail.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.Wording;
import org.chainmail.consensus.admin.BackupReport;
import org.chainmail.consensus.admin.BackupVerdict;
import org.chainmail.consensus.admin.ClusterStatus;
import org.chainmail.consensus.admin.ShardStatus;
import org.chainmail.consensus.backup.Verdicts;

/** How well the continuous backup is doing, by the nodes' reports. */
record BackupHealth(ClusterStatus status) {
  /** Empty if no node has a backup. */
  Optional<String> sentence() {
    if (reports().findAny().isEmpty()) {
      return Optional.empty();
    }
    List<String> lines = new ArrayList<>();
    lines.add("The backup is %d s behind.".formatted(lagSeconds()));
    if (!unguarded().isEmpty()) {
      lines.add("NO running node backs up shards %s.".formatted(unguarded()));
    }
    switch (verdict()) {
      case GAP, EMPTY ->
          lines.add(
              "It is INCOMPLETE until the nodes have sent what it lacks. If that lasts, run 'chainmail cluster verify-backup'.");
      case BRANCHED ->
          lines.add(
              "It holds a SECOND HISTORY until that expires, so a restore of this one needs --newest.");
      case UNCHECKED, UNRECOGNIZED -> lines.add("It has not been seen to be whole.");
      case WHOLE -> {}
    }
    lines.addAll(failures());
    return Optional.of(String.join("\n", lines));
  }

  /** A sentence for each node that cannot write it. */
  List<String> failures() {
    return problems().entrySet().stream()
        .map(it -> "The backup FAILS on %s: %s.".formatted(it.getKey(), it.getValue()))
        .toList();
  }

  Optional<JsonObject> json() {
    return sentence()
        .map(
            _ ->
                new JsonObject()
                    .put("lag_seconds", lagSeconds())
                    .put("complete", verdict() == BackupVerdict.WHOLE)
                    .put("verdict", Wording.name(verdict()))
                    .put("problems", List.copyOf(problems().values())));
  }

  private int lagSeconds() {
    return reports().mapToInt(report -> report.getValue().getLagSeconds()).max().orElse(0);
  }

  /** Whether a restore is known not to give one whole history. */
  boolean isFlawed() {
    return verdict() != BackupVerdict.WHOLE && verdict() != BackupVerdict.UNCHECKED;
  }

  private BackupVerdict verdict() {
    return Verdicts.of(status);
  }

  private List<Integer> unguarded() {
    return status.getShardsList().stream()
        .filter(shard -> shard.getBackupCount() == 0)
        .map(ShardStatus::getId)
        .toList();
  }

  private Map<String, String> problems() {
    Map<String, String> byNode = new TreeMap<>();
    reports()
        .filter(report -> !report.getValue().getProblem().isEmpty())
        .forEach(report -> byNode.put(report.getKey(), report.getValue().getProblem()));
    return byNode;
  }

  private Stream<Map.Entry<String, BackupReport>> reports() {
    return status.getShardsList().stream().flatMap(it -> it.getBackupMap().entrySet().stream());
  }
}
