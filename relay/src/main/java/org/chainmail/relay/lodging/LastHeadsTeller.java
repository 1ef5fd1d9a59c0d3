package org.chainmail.relay.lodging;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.chainmail.frames.LastHeadsFrames;
import org.chainmail.frames.Protos;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.protocol.Revocation;
import org.chainmail.storage.Folder;
import org.chainmail.storage.StorageException;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.witness.KeptDating;
import org.chainmail.wire.witness.LastHeads;
import org.chainmail.wire.witness.Lodgements;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells each witness, when it asks, how far the conversations had come in which a device that has
 * just been revoked had written. That shows members that those entries were in time. It also keeps
 * what the witnesses make of it.
 */
public final class LastHeadsTeller {
  private static final Logger LOG = LoggerFactory.getLogger(LastHeadsTeller.class);
  private static final long DIAL_MILLIS = 1000;

  /** By then, what was on its way at the revocation has been saved. */
  static final long SETTLED_MILLIS = 1000;

  /** Connects to a witness, as {@code WebSocketClient.connect} does. */
  public interface Dialler {
    CompletableFuture<Connection> dial(
        HostAndPort address, Function<Connection, FrameHandler> open);
  }

  private final EventLoop loop;
  private final Dialler dialler;
  private final DirectoryState directory;
  private final Function<Revocation, List<LastHeads.Item>> headsFor;
  private final KeptDatings kept;
  private final Set<HostAndPort> linked = new HashSet<>();
  private final Set<Connection> witnesses = new LinkedHashSet<>();

  /** {@code headsFor} reads the disk, so the loop must serve nothing else. */
  public LastHeadsTeller(
      EventLoop loop,
      Dialler dialler,
      DirectoryState directory,
      Function<Revocation, List<LastHeads.Item>> headsFor,
      Folder datings) {
    kept = new KeptDatings(datings, directory::level);
    this.loop = loop;
    this.dialler = dialler;
    this.directory = directory;
    this.headsFor = headsFor;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The timer ends with the loop.
  public void start(Supplier<List<HostAndPort>> listed) {
    loop.scheduleAtFixedRate(() -> dialNew(listed), 0, DIAL_MILLIS, TimeUnit.MILLISECONDS);
    loop.scheduleWithFixedDelay(this::mergeFiles, 1, 1, TimeUnit.SECONDS);
  }

  private void mergeFiles() {
    try {
      kept.mergeFiles();
    } catch (StorageException e) {
      LOG.warn("The datings of revocations could not be merged: {}", e.toString());
    }
  }

  private void dialNew(Supplier<List<HostAndPort>> listed) {
    try {
      listed.get().stream().filter(linked::add).forEach(this::dial);
    } catch (IllegalArgumentException _) {
      // The stored list is damaged, until the authority sends it again.
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void dial(HostAndPort witness) {
    dialler
        .dial(witness, connection -> serve(witness, connection))
        .whenCompleteAsync(
            (connection, _) -> {
              if (connection == null) {
                linked.remove(witness);
              } else {
                connection.send(LastHeadsFrames.encode(LastHeads.getDefaultInstance()));
              }
            },
            loop);
  }

  private FrameHandler serve(HostAndPort witness, Connection connection) {
    witnesses.add(connection);
    return new FrameHandler() {
      @Override
      public void onFrame(ByteBuf frame) throws IOException {
        Lodgements told = Lodgements.parseFrom(frame.nioBuffer());
        for (ByteString asked : told.getRevocationsList()) {
          answer(connection, Revocation.decode(asked.toByteArray()));
        }
        for (KeptDating copy : told.getToKeepList()) {
          if (kept.keep(copy)) {
            loop.execute(kept::save); // After the other frames that have arrived.
          }
        }
        for (ByteString device : told.getRecalledList()) {
          kept.of(Protos.hash(device)).forEach(copy -> send(connection, copy));
          connection.send(
              LastHeadsFrames.encode(LastHeads.newBuilder().addRecalled(device).build()));
        }
      }

      @Override
      public void onClose(Disconnect why) {
        linked.remove(witness);
        witnesses.remove(connection);
      }
    };
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void answer(Connection witness, Revocation revocation)
      throws InvalidProtocolBufferException {
    tell(witness, revocation);
    // A witness that asks late may find that the heads already hold the revocation's record.
    kept.of(revocation.certificate()).forEach(copy -> send(witness, copy));
    loop.schedule(() -> tell(witness, revocation), SETTLED_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** A node that has not heard of the revocation may have gone on serving the device. */
  boolean knowsOf(Revocation revocation) {
    return directory.isRevoked(revocation.certificate());
  }

  /** On any thread. */
  List<LastHeads.Item> headsFor(Revocation revocation) {
    return knowsOf(revocation) ? headsFor.apply(revocation) : List.of();
  }

  /** On any thread. A witness may have asked for them a moment too soon. */
  void keepAndTell(List<KeptDating> copies) {
    try {
      for (KeptDating copy : copies) {
        var _ = kept.keep(copy);
      }
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
    kept.save();
    loop.execute(
        () -> List.copyOf(witnesses).forEach(witness -> copies.forEach(it -> send(witness, it))));
  }

  private static void send(Connection witness, KeptDating copy) {
    witness.send(LastHeadsFrames.encode(LastHeads.newBuilder().addKept(copy).build()));
  }

  private void tell(Connection witness, Revocation revocation) {
    for (List<LastHeads.Item> some :
        Lists.partition(headsFor(revocation), LastHeadsFrames.MOST_ITEMS)) {
      witness.send(LastHeadsFrames.encode(LastHeads.newBuilder().addAllItems(some).build()));
    }
  }
}
