package org.chainmail.relay;

import java.io.IOException;
import java.nio.file.Path;
import org.chainmail.wire.QueuedLog;
import org.chainmail.wire.ServerMain;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one relay node until the process is stopped, or the node fails. */
public final class RelayMain {
  private static final Logger LOG = LoggerFactory.getLogger(RelayMain.class);

  private RelayMain() {}

  public static void main(String[] arguments) throws InterruptedException {
    ServerMain.run("RelayMain <node.toml>", arguments, RelayMain::run);
  }

  /** Never returns once the node has started. */
  public static void run(Path settings) throws IOException {
    RelayNode node = RelayNode.start(NodeConfig.load(settings));
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node), "shutdown"));
    LOG.error("Stopping, because this node can no longer keep data safe", node.failure().join());
    QueuedLog.beforeExit();
    // An orderly stop would write to the disk. The other replicas take over as after a crash.
    Runtime.getRuntime().halt(1);
  }

  private static void stop(RelayNode node) {
    try {
      node.close();
    } catch (IOException e) {
      LOG.warn("The node did not stop cleanly; it recovers from its log when it next starts", e);
    }
    QueuedLog.beforeExit();
  }
}
