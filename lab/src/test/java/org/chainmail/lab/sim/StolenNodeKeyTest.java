package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.List;
import org.chainmail.frames.Protos;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.sim.world.SimulatedThread;
import org.chainmail.protocol.ChainRules;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Verdict;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Ping;
import org.chainmail.wire.relay.ShowReceipt;
import org.chainmail.wire.transport.FrameHandler;
import org.junit.jupiter.api.Test;

/** A member has a node's key, which has been revoked. The relay is honest. */
class StolenNodeKeyTest extends DisasterWard implements FrameHandler {
  @Test
  @KnownIssue(failsAt = "the end of the old part")
  void itCannotLengthenARestoredPart() {
    restoreAndGoOn();
    Signer stolen = site.authority().certify(Role.RELAY, "lost");
    site.authority().revoke(stolen.certificate());
    settle();
    ChainState real = doctor.view(ward).orElseThrow().chain();
    switchOff(doctor);
    SimulatedThread thread = doctor.machine().start().newThread();
    var dialled =
        site.network().dial(thread, relay.addresses().getFirst(), doctor.certificate(), _ -> this);
    world.runFor(Duration.ofSeconds(1));

    Ping hello = Ping.newBuilder().setSupportedLevel(Level.NEWEST.number()).build();
    for (DeviceFrame.Builder frame :
        List.of(
            DeviceFrame.newBuilder().setRequest(1).setPing(hello),
            DeviceFrame.newBuilder().setRequest(2).setShowReceipt(forgedHandBack(real, stolen)))) {
      thread.execute(() -> dialled.resultNow().send(frame.build()));
    }
    settle();

    assertThat(summaryOn(nurse, ward).head()).as("the end of the old part").isEqualTo(real.head());
  }

  private ShowReceipt forgedHandBack(ChainState real, Signer node) {
    long seq = real.nextSeq(doctor.certificate()).orElseThrow();
    Entry entry =
        Entry.unsigned(real, doctor.certificate(), seq, Kind.VOID, Hash.ZERO, new byte[0])
            .signedAfter(real.head(), doctor.signer().key());
    ChainState longer =
        ((Verdict.Extends) ChainRules.extendUnsigned(real, entry, _ -> real.head().hash())).state();
    return ShowReceipt.newBuilder()
        .setReceipt(Protos.bytes(Receipt.sign(longer.statement(), node).encode()))
        .addPath(Protos.bytes(real.statement().root())) // The part holds only its founding.
        .setLost(
            Append.newBuilder()
                .setConversation(Protos.bytes(ward))
                .setIndex(longer.head().index())
                .setPrevious(Protos.bytes(real.head().hash()))
                .addEntries(Protos.bytes(entry.encode())))
        .build();
  }

  @Override
  public void onFrame(ByteBuf frame) {}

  @Override
  public void onClose(Disconnect why) {}
}
