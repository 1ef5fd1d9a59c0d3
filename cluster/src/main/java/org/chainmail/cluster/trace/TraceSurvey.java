package org.chainmail.cluster.trace;

import com.google.common.net.HostAndPort;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.relay.trace.TraceQuery;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.transport.Transport;
import org.chainmail.wire.transport.WebSocketClient;

/**
 * All nodes' traces, read at once.
 *
 * @param unread why each of the other nodes gave none
 */
public record TraceSurvey(RecentTraffic traffic, Map<String, String> unread) {
  private static final Duration LIMIT = Duration.ofSeconds(5);

  public static TraceSurvey of(Map<String, HostAndPort> nodes, Identity operator, Duration within) {
    Queue<NodeStamps> all = new ConcurrentLinkedQueue<>();
    Queue<NodeStamps> samples = new ConcurrentLinkedQueue<>();
    Map<String, String> unread = new ConcurrentSkipListMap<>();
    long nowMicros = System.nanoTime() / 1000;
    EventLoopGroup loop = Transport.newGroup("trace", 2);
    WebSocketClient client = new WebSocketClient(loop, operator.anchor(), ServerRole.RELAY);
    try (ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
      nodes.forEach(
          (node, address) ->
              readers.execute(
                  () -> {
                    try (var reader = new TraceReader(client, address, operator.signer(), LIMIT)) {
                      all.add(reader.read(TraceQuery.Of.ALL_ENTRIES, new NodeStamps(node)));
                      samples.add(reader.read(TraceQuery.Of.THE_SAMPLE, new NodeStamps(node)));
                    } catch (IOException | InterruptedException e) {
                      unread.put(node, String.valueOf(e.getMessage()));
                    }
                  }));
    } finally {
      Transport.shutDown(loop);
    }
    long withinMicros = Math.min(TimeUnit.MICROSECONDS.convert(within), Long.MAX_VALUE / 4);
    return new TraceSurvey(new RecentTraffic(all, samples, nowMicros, withinMicros), unread);
  }
}
