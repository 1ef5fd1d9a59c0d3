package org.chainmail.bucket;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Which nodes use the same bucket as this one: those whose latest marks it finds in its own. */
final class Sharers {
  private record Finding(Optional<Tenants.Word> word, boolean shares) {}

  private final Marks marks;
  private final String self;
  private final Map<String, Finding> findings = new ConcurrentHashMap<>();

  Sharers(Marks marks, String self) {
    this.marks = marks;
    this.self = self;
  }

  /** Empty if it has never been known. What was last found holds while the node is down. */
  Optional<Boolean> include(String node, Tenants tenants) throws IOException {
    if (node.equals(self)) {
      return Optional.of(true);
    }
    Optional<Tenants.Word> word = tenants.wordOf(node);
    Finding last = findings.get(node);
    if (last != null && last.shares && last.word.equals(word)) {
      return Optional.of(true);
    }
    if (word.isPresent()) {
      Marks.Run run = new Marks.Run(node, word.get().run());
      findings.put(node, new Finding(word, marks.haveReached(run, word.get().beat())));
    } else if (tenants.leavesFixedMark(node)) {
      if (marks.bucket().get(OwnedBucket.fixedMarkOf(node)).isPresent()) {
        findings.put(node, new Finding(word, true));
      }
    }
    return Optional.ofNullable(findings.get(node)).map(Finding::shares);
  }
}
