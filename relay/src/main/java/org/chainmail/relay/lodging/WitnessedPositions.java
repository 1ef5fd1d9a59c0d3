package org.chainmail.relay.lodging;

import com.google.common.base.Joiner;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.replica.OutsideRecord;
import org.chainmail.consensus.storage.Positions;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.wire.directory.DirectoryMirror;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.Transport;
import org.chainmail.wire.transport.UnlessRevoked;
import org.chainmail.wire.transport.WebSocketClient;
import org.chainmail.wire.witness.Lodgements;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lodges this node's shards' positions with every witness, and fetches all that they hold. A shard
 * whose disks were all rolled back can so find that it is behind. Thread-safe.
 */
public final class WitnessedPositions implements OutsideRecord, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessedPositions.class);
  private static final long TICK_MILLIS = 100;
  private static final int TICKS_BETWEEN_LATER_DIALS = 10;

  private static final int STUCK_TICKS = 20;

  /** A link that has owed an answer for this long may be dead without its socket knowing. */
  private static final int MOST_UNANSWERED_TICKS = 100;

  /** Marks a shard of an earlier cluster. The bits below it hold any shard's number. */
  private static final int EARLIER = 1 << 14;

  private record Source(ByteString cluster, String node) {}

  private final Identity identity;
  private final DirectoryMirror mirror;
  private final EventLoopGroup loop = Transport.newGroup("witness-links", 1);
  private final WebSocketClient client;

  // Guarded by this.
  private final Map<HostAndPort, WitnessLink> links = new HashMap<>();
  private final Set<HostAndPort> answered = new HashSet<>();
  private final Table<Source, Integer, Position> furthest = HashBasedTable.create();
  private final WitnessPatience patience = new WitnessPatience();
  private ByteString cluster = ByteString.EMPTY;
  private boolean hasReplicas;
  private boolean closed;
  private long revision;
  private long ticks;
  private String awaited = "the witnesses";
  private boolean waiting = true;

  @SuppressWarnings("FutureReturnValueIgnored") // The timer ends with the loop.
  public WitnessedPositions(Identity identity, DirectoryMirror mirror) {
    this.identity = identity;
    this.mirror = mirror;
    client = new WebSocketClient(loop, identity.anchor(), ServerRole.WITNESS);
    loop.scheduleWithFixedDelay(this::tick, 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public synchronized void lodge(ByteString founding, int shard, Position committed) {
    belongTo(founding);
    revision += raise(self(), shard, committed) ? 1 : 0;
    long wanted = revision;
    long startNanos = System.nanoTime();
    long allowedNanos = patience.allowedNanos(startNanos);
    if (allowedNanos == 0 || !awaitsWitness(wanted)) {
      return;
    }
    send();
    long waitedNanos = 0;
    try {
      while (awaitsWitness(wanted) && waitedNanos < allowedNanos) {
        TimeUnit.NANOSECONDS.timedWait(this, allowedNanos - waitedNanos);
        waitedNanos = System.nanoTime() - startNanos;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    if (!patience.onWaited(startNanos, System.nanoTime())) {
      LOG.warn("The witnesses are slow, so for some seconds receipts will not wait for them");
    }
  }

  /** One is enough, since a restart hears from them all. */
  private boolean awaitsWitness(long wanted) {
    return links.values().stream().anyMatch(link -> link.acknowledges && !link.isStuck())
        && links.values().stream().noneMatch(link -> link.kept >= wanted);
  }

  @Override
  public synchronized Optional<Map<String, Position>> lodged(ByteString founding, int shard) {
    hasReplicas = true;
    if (waiting) {
      return Optional.empty();
    }
    Map<String, Position> words = new HashMap<>();
    for (Source source : furthest.rowKeySet()) {
      // The disks may have gone back to a cluster that another has since replaced.
      Position word =
          furthest.get(source, source.cluster.equals(founding) ? shard : EARLIER | shard);
      if (word != null) {
        words.merge(source.node, word, Positions::max);
      }
    }
    return Optional.of(words);
  }

  @Override
  public synchronized boolean existedBefore(ByteString founding, int shard) {
    belongTo(founding);
    return furthest.column(EARLIER | shard).keySet().stream()
        .anyMatch(source -> source.cluster.equals(founding));
  }

  private void belongTo(ByteString founding) {
    if (!cluster.equals(founding)) {
      cluster = founding;
      noteEarlierShards();
    }
  }

  /** This node's next word replaces the one that told of them, so it must tell of them too. */
  private void noteEarlierShards() {
    furthest.rowKeySet().stream()
        .filter(source -> !cluster.isEmpty() && !source.cluster.equals(cluster))
        .map(source -> Map.copyOf(furthest.row(source)))
        .toList()
        .forEach(
            words ->
                words.forEach((key, word) -> raise(self(), EARLIER | (key & (EARLIER - 1)), word)));
  }

  @Override
  public synchronized String awaited() {
    return awaited;
  }

  @Override
  public OptionalInt successorOf(int shard) {
    return mirror.directory().decrees().successorOf(shard);
  }

  @Override
  public void close() {
    synchronized (this) {
      links.clear();
      closed = true;
      notifyAll();
    }
    Transport.shutDown(loop);
  }

  private synchronized void tick() {
    if (closed) {
      return;
    }
    List<HostAndPort> witnesses = mirror.witnesses();
    if (waiting || ++ticks % TICKS_BETWEEN_LATER_DIALS == 0) {
      witnesses.stream().filter(address -> !links.containsKey(address)).forEach(this::dial);
    }
    endWaitIfAllAnswered();
    send();
    List.copyOf(links.values()).forEach(WitnessLink::checkAlive);
  }

  private void send() {
    List<WitnessLink> behind =
        links.values().stream().filter(link -> link.heard && link.sent < revision).toList();
    if (!behind.isEmpty()) {
      // It takes the place of the last, so it repeats what this node lodged before it restarted.
      byte[] frame =
          new Lodgement(identity.certificate().subject(), cluster, furthest.row(self()))
              .signedBy(identity.signer());
      behind.forEach(link -> link.send(frame));
    }
  }

  /** No wait is long enough: the witness that is silent may be the only one that knows. */
  private void endWaitIfAllAnswered() {
    if (!mirror.knowsWitnesses()) {
      awaited = "the authority's list of witnesses";
      return;
    }
    List<HostAndPort> silent =
        mirror.witnesses().stream().filter(it -> !answered.contains(it)).toList();
    waiting &= !silent.isEmpty();
    awaited = "the witness at " + Joiner.on(" and ").join(silent);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void dial(HostAndPort address) {
    WitnessLink link = new WitnessLink(address);
    links.put(address, link);
    client
        .connect(
            address,
            identity.signer(),
            Route.DIRECT,
            UnlessRevoked.opening(mirror.directory()::isRevoked, link::open))
        .whenCompleteAsync(
            (connection, _) -> {
              if (connection == null) {
                drop(address);
              }
            },
            loop);
  }

  private synchronized void drop(HostAndPort address) {
    WitnessLink lost = links.remove(address);
    if (lost != null && lost.heard) {
      ticks = TICKS_BETWEEN_LATER_DIALS - 1;
    }
    notifyAll();
  }

  private synchronized void onHeard(WitnessLink link, List<Lodgement> held, boolean acknowledges) {
    for (Lodgement each : held) {
      Source source = new Source(each.cluster(), each.node().name());
      each.positions().forEach((shard, position) -> raise(source, shard, position));
    }
    if (!link.heard) {
      noteEarlierShards();
      link.acknowledges = acknowledges;
    } else if (acknowledges && !link.unanswered.isEmpty()) {
      link.kept = link.unanswered.remove();
      link.unansweredTicks = 0;
      notifyAll();
    }
    link.heard = true;
    answered.add(link.address);
    endWaitIfAllAnswered();
  }

  private Source self() {
    return new Source(cluster, identity.certificate().subject().name());
  }

  private boolean raise(Source source, int shard, Position position) {
    Position before = furthest.get(source, shard);
    boolean further = before == null || !Positions.reaches(before, position);
    if (further) {
      furthest.put(source, shard, position);
    }
    return further;
  }

  /** Guarded by the outer object. */
  private final class WitnessLink implements FrameHandler {
    private final HostAndPort address;
    private final Queue<Long> unanswered = new ArrayDeque<>();
    private @Nullable Connection connection;
    private boolean heard;
    private boolean acknowledges;
    private long sent;
    private long kept;
    private int unansweredTicks;

    WitnessLink(HostAndPort address) {
      this.address = address;
    }

    FrameHandler open(Connection opened) {
      connection = opened;
      return this;
    }

    void send(byte[] frame) {
      if (connection != null && connection.isWritable()) {
        // Always queued, so that frames from the loop's own thread overtake no others.
        Connection open = connection;
        loop.execute(() -> open.send(frame));
        sent = revision;
        if (acknowledges) {
          unanswered.add(sent);
        }
      }
    }

    boolean isStuck() {
      return unansweredTicks > STUCK_TICKS;
    }

    /**
     * A process that was resumed from a snapshot finds out only by writing that its link is gone.
     */
    void checkAlive() {
      if (connection == null || !heard) {
        return;
      }
      if (!unanswered.isEmpty() && ++unansweredTicks > MOST_UNANSWERED_TICKS) {
        connection.close(new Disconnect(Disconnect.Reason.TIMED_OUT, "it acknowledged nothing"));
      } else if (hasReplicas && connection.isWritable()) {
        var _ = connection.channel().writeAndFlush(new PingWebSocketFrame());
      }
    }

    @Override
    public void onFrame(ByteBuf frame) throws IOException {
      Lodgements said = Lodgements.parseFrom(frame.nioBuffer());
      onHeard(
          this,
          said.getLodgementsList().stream()
              .flatMap(bytes -> Lodgement.verify(bytes.toByteArray(), identity.trust()).stream())
              .toList(),
          said.getAcknowledges());
    }

    @Override
    public void onClose(Disconnect why) {
      drop(address);
    }
  }
}
