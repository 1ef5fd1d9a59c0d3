package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.lab.checker.Ledger;
import org.chainmail.lab.checker.Promise;
import org.chainmail.lab.sim.servers.Site;
import org.chainmail.lab.sim.world.Machine;
import org.chainmail.lab.sim.world.SimulatedThread;
import org.chainmail.lab.sim.world.World;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Signer;
import org.chainmail.wire.Protos;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.Disconnect;
import org.chainmail.wire.transport.FrameHandler;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The servers alone in a simulation, under writers that only found conversations. */
class ServersTest {
  private static final int FOUNDINGS = 30;

  /** Repeats each founding until it has a receipt for it. */
  private static final class Founder implements FrameHandler {
    private final Site site;
    private final Signer signer;
    private final SimulatedThread thread;
    private @Nullable Connection connection;
    private int saved;
    private int idleTicks;

    Founder(Site site, String user) {
      this.site = site;
      signer = site.authority().enrol(user, new byte[32]);
      thread = new Machine(site.world(), user, Machine.Uplink.DATA_CENTRE).start().newThread();
      thread.execute(this::tick);
    }

    private void tick() {
      if (connection != null && idleTicks < 5) {
        connection.send(DeviceFrame.newBuilder().setAppend(founding()).build());
      } else if (idleTicks >= 5) {
        idleTicks = 0;
        Optional.ofNullable(connection).ifPresent(Connection::close);
        var address = site.world().dice().pick(site.relay().addresses());
        var dialling = site.network().dial(thread, address, signer.certificate(), _ -> this);
        var _ = dialling.thenAccept(opened -> connection = opened);
      }
      idleTicks++;
      if (saved < FOUNDINGS) {
        thread.after(Duration.ofMillis(300).toNanos(), this::tick);
      }
    }

    private Append founding() {
      var seat = new Control.Seat(signer.certificate().subject(), true);
      byte[] unique = Arrays.copyOf(new byte[] {(byte) saved}, Hash.BYTES);
      var found = new Control.Found(List.of(seat), Hash.digest(unique), unique, Optional.empty());
      var id = ConversationId.foundedBy(saved % site.relay().shardCount(), found.encode());
      Entry entry =
          Entry.unsigned(
                  ChainState.empty(id),
                  signer.certificate(),
                  1,
                  Kind.FOUND,
                  Hash.ZERO,
                  found.encode())
              .signedAfter(Head.NONE, signer.key());
      return Append.newBuilder()
          .setConversation(Protos.bytes(id))
          .setPrevious(Protos.bytes(Head.NONE.hash()))
          .addEntries(Protos.bytes(entry.encode()))
          .build();
    }

    @Override
    public void onFrame(ByteBuf bytes) throws IOException {
      RelayFrame frame = RelayFrame.parseFrom(bytes.nioBuffer());
      if (frame.getDelivery().getConversation().equals(founding().getConversation())) {
        Receipt receipt = Receipt.decode(frame.getDelivery().getReceipt().toByteArray());
        assertThat(receipt.isAuthentic(site.authority().trust())).isTrue();
        saved++;
        idleTicks = 0;
      }
    }

    @Override
    public void onClose(Disconnect why) {}
  }

  @Test
  void serversRecoverFromEveryMishapAndRepeatThemselves() {
    for (long seed = 1; seed <= 20; seed++) {
      assertThat(run(seed)).as("the digest of seed %d", seed).isEqualTo(run(seed));
    }
  }

  private static String run(long seed) {
    World world = new World(seed, null);
    Site site = Site.start(world);
    List<Founder> founders = Stream.of("ann", "bob").map(user -> new Founder(site, user)).toList();
    Mishaps mishaps = new Mishaps(site, List.of());
    mishaps.begin();
    world.runFor(Duration.ofSeconds(15));
    mishaps.heal();
    world.runUntil(
        () -> founders.stream().allMatch(it -> it.saved >= FOUNDINGS), Duration.ofSeconds(60));

    assertThat(Promise.STAYS_UP.violations(new Ledger(world.events())))
        .as("seed %d", seed)
        .isEmpty();
    assertThat(founders).as("seed %d", seed).allMatch(it -> it.saved >= FOUNDINGS);
    return world.digest();
  }
}
