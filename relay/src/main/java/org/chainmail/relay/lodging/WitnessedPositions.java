package org.chainmail.relay.lodging;

import com.google.common.base.Joiner;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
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
import org.chainmail.wire.transport.WebSocketClient;
import org.chainmail.wire.witness.Lodgements;
import org.jspecify.annotations.Nullable;

/**
 * Lodges this node's shards' positions with every witness, and fetches all that they hold. A shard
 * whose disks were all rolled back can so find that it is behind. Thread-safe.
 */
public final class WitnessedPositions implements OutsideRecord, AutoCloseable {

  private static final long TICK_MILLIS = 100;
  private static final int TICKS_BETWEEN_LATER_DIALS = 10;

  private record Source(ByteString cluster, String node) {}

  private final Identity identity;
  private final DirectoryMirror mirror;
  private final EventLoopGroup loop = Transport.newGroup("witness-links", 1);
  private final WebSocketClient client;

  // Guarded by this.
  private final Map<HostAndPort, WitnessLink> links = new HashMap<>();
  private final Set<HostAndPort> answered = new HashSet<>();
  private final Table<Source, Integer, Position> furthest = HashBasedTable.create();
  private ByteString cluster = ByteString.EMPTY;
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
    cluster = founding;
    revision += raise(self(), shard, committed) ? 1 : 0;
  }

  @Override
  public synchronized Optional<Map<String, Position>> lodged(ByteString founding, int shard) {
    return waiting
        ? Optional.empty()
        : Optional.of(
            furthest.column(shard).entrySet().stream()
                .filter(word -> word.getKey().cluster.equals(founding))
                .collect(Collectors.toMap(word -> word.getKey().node, Map.Entry::getValue)));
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
    Transport.shutDown(loop);
  }

  private synchronized void tick() {
    List<HostAndPort> witnesses = mirror.witnesses();
    if (waiting || ++ticks % TICKS_BETWEEN_LATER_DIALS == 0) {
      witnesses.stream().filter(address -> !links.containsKey(address)).forEach(this::dial);
    }
    endWaitIfAllAnswered();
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
        .connect(address, identity.signer(), Route.DIRECT, link::open)
        .whenCompleteAsync(
            (connection, _) -> {
              if (connection == null) {
                drop(address);
              }
            },
            loop);
  }

  private synchronized void drop(HostAndPort address) {
    links.remove(address);
  }

  private synchronized void onHeard(WitnessLink link, List<Lodgement> held) {
    for (Lodgement each : held) {
      Source source = new Source(each.cluster(), each.node().name());
      each.positions().forEach((shard, position) -> raise(source, shard, position));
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

  /** For the loop's thread. */
  private final class WitnessLink implements FrameHandler {
    private final HostAndPort address;
    private @Nullable Connection connection;
    private boolean heard;
    private long sent;

    WitnessLink(HostAndPort address) {
      this.address = address;
    }

    FrameHandler open(Connection opened) {
      connection = opened;
      return this;
    }

    void send(byte[] frame) {
      if (connection != null && connection.isWritable()) {
        connection.send(frame);
        sent = revision;
      }
    }

    @Override
    public void onFrame(ByteBuf frame) throws IOException {
      onHeard(
          this,
          Lodgements.parseFrom(frame.nioBuffer()).getLodgementsList().stream()
              .flatMap(bytes -> Lodgement.verify(bytes.toByteArray(), identity.trust()).stream())
              .toList());
    }

    @Override
    public void onClose(Disconnect why) {
      drop(address);
    }
  }
}
