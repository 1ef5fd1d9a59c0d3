package org.chainmail.consensus;

import static org.chainmail.consensus.TestCluster.await;

import com.google.protobuf.Empty;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SilentGatewayTest {
  /** Twice what a link needs to count as busy. */
  private static final Duration FORWARDING = Duration.ofSeconds(2);

  @TempDir Path folder;

  @Test
  void aGatewayThatForwardsEachRequestAtOnceIsFoundSilentBeforeItsLinksAreGivenUp()
      throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 0).create(3, 1);
        ScheduledExecutorService devices = Executors.newSingleThreadScheduledExecutor()) {
      TestNode store = cluster.leader(0);
      TestNode gateway = cluster.without(store).getFirst();
      Runnable forward =
          () -> gateway.cluster.forwardAtOnce(store.name(), Empty.getDefaultInstance());
      var _ = devices.scheduleAtFixedRate(forward, 0, 10, TimeUnit.MILLISECONDS);

      // A machine that pauses makes the stores patient for a while, so it may take several tries.
      await().until(() -> isSuspectedWhenCutOff(cluster, gateway, store));
    }
  }

  private static boolean isSuspectedWhenCutOff(
      TestCluster cluster, TestNode gateway, TestNode store) {
    cluster.heal();
    await().during(FORWARDING).until(() -> !store.cluster.silent().contains(gateway.name()));
    cluster.nodes.forEach(node -> node.heard.clear());
    cluster.isolate(gateway);
    await().until(() -> store.cluster.silent().contains(gateway.name()));
    return cluster.nodes.stream().noneMatch(node -> node.heard.contains("down " + gateway.name()));
  }
}
