package org.chainmail.lab.heads;

import com.google.common.net.HostAndPort;
import io.netty.channel.EventLoop;
import java.time.InstantSource;
import java.util.List;
import java.util.function.Consumer;
import org.chainmail.client.DeviceHost;
import org.chainmail.client.host.NettyHost;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.device.heads.Chains;
import org.chainmail.device.heads.HeadChecks;
import org.chainmail.device.heads.KnownWitnesses;
import org.chainmail.device.step.Steps;
import org.chainmail.protocol.Signer;
import org.chainmail.wire.transport.Route;

/** A device with nothing but its head exchange. */
final class MockDevice implements NettyHost.Stepped {
  private final NettyHost host;
  private final Steps steps;
  private final HeadChecks heads;

  MockDevice(
      DeviceHost shared,
      EventLoop loop,
      Signer signer,
      List<HostAndPort> witnesses,
      Chains chains) {
    host =
        new NettyHost(
            shared::client, null, loop, signer, Route.DIRECT, InstantSource.system(), this);
    MemoryStore store = new MemoryStore();
    steps = new Steps(host, store, new Steps.Hooks() {});
    KnownWitnesses known =
        new KnownWitnesses(witnesses, steps, store, (_, answer) -> answer.fail("there is none"));
    heads = new HeadChecks(host, steps, signer, shared.trust(), known, chains);
  }

  /** On its event loop. */
  void run(Consumer<HeadChecks> event) {
    host.step(() -> event.accept(heads));
  }

  @Override
  public void step(long nowMillis, long wallMillis, Runnable events) {
    steps.run(nowMillis, wallMillis, events);
  }

  @Override
  public void setTime(long nowMillis, long wallMillis) {
    steps.setTime(nowMillis, wallMillis);
  }
}
