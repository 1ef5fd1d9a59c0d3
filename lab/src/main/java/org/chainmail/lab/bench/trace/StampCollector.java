package org.chainmail.lab.bench.trace;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.cluster.trace.NodeStamps;
import org.chainmail.cluster.trace.TraceReader;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.relay.trace.TraceQuery;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.transport.Transport;
import org.chainmail.wire.transport.WebSocketClient;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads every node's sample once a second, so that one that dies takes little with it. */
public final class StampCollector implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StampCollector.class);
  private static final Duration LIMIT = Duration.ofSeconds(5);

  private final EventLoopGroup loop = Transport.newGroup("trace", 1);
  private final List<NodeStamps> stamps = new ArrayList<>();
  private final List<Thread> readers = new ArrayList<>();
  private final CountDownLatch stopping = new CountDownLatch(1);
  private final Identity operator;
  private final WebSocketClient client;

  public StampCollector(LocalCluster cluster) {
    operator = cluster.operator();
    client = new WebSocketClient(loop, operator.anchor(), ServerRole.RELAY);
    for (Server node : cluster.nodes()) {
      NodeStamps own = new NodeStamps(node.name());
      stamps.add(own);
      readers.add(Thread.ofPlatform().name("trace").daemon().start(() -> follow(node, own)));
    }
  }

  private void follow(Server node, NodeStamps own) {
    try {
      do {
        followUntilItFails(node, own);
      } while (!stopping.await(1, TimeUnit.SECONDS));
    } catch (InterruptedException _) {
      // The run has failed.
    }
  }

  private void followUntilItFails(Server node, NodeStamps own) throws InterruptedException {
    try (TraceReader reader = new TraceReader(client, node.address(), operator.signer(), LIMIT)) {
      do {
        reader.read(TraceQuery.Of.THE_SAMPLE, own);
      } while (!stopping.await(1, TimeUnit.SECONDS));
      reader.read(TraceQuery.Of.THE_SAMPLE, own);
    } catch (IOException e) {
      LOG.debug("The trace of {} cannot be read", node, e);
    }
  }

  /** Reads each for the last time. */
  public List<NodeStamps> finish() throws InterruptedException {
    stopping.countDown();
    for (Thread reader : readers) {
      reader.join();
    }
    return List.copyOf(stamps);
  }

  @Override
  public void close() {
    stopping.countDown();
    readers.forEach(Thread::interrupt);
    Transport.shutDown(loop);
  }
}
