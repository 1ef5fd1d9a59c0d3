package org.chainmail.lab.sim.servers;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.heads.LastingChange;
import org.chainmail.lab.sim.world.Machine;
import org.chainmail.lab.sim.world.Network;
import org.chainmail.lab.sim.world.Program;
import org.chainmail.lab.sim.world.SimulatedProcess;
import org.chainmail.lab.sim.world.SimulatedThread;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.storage.Database;
import org.chainmail.storage.Databases;
import org.chainmail.wire.directory.ListedWitness;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.witness.Naps;
import org.chainmail.witness.WitnessConfig;
import org.chainmail.witness.WitnessService;

/** The real witness, put together as {@code Witness} does. */
public final class SimulatedWitness implements Program {
  /** Simulated nodes run no Raft, and so have no positions to lodge. */
  private static final FrameHandler NO_LODGEMENTS =
      new FrameHandler() {
        @Override
        public void onFrame(ByteBuf frame) {}

        @Override
        public void onClose(Disconnect why) {}
      };

  /** So little that most conversations are shelved. */
  private static final int TABLE_BYTES = 4096;

  private final SimulatedAuthority authority;
  private final Network network;
  private final Machine machine;
  private final Signer signer;
  private final SimulatedAuthority.Mirror mirror;
  private List<HostAndPort> configured = List.of();
  private String zone = "";
  private Consumer<LastingChange> owners = _ -> {};
  private Supplier<Optional<String>> readiness = () -> Optional.of("it has never run");

  SimulatedWitness(SimulatedAuthority authority, Network network, String name) {
    this.authority = authority;
    this.network = network;

    machine = new Machine(authority.machine().world(), name, Machine.Uplink.DATA_CENTRE);
    signer = authority.certify(Role.WITNESS, name());
    mirror = authority.mirrorOn(machine);
  }

  /** The addresses in its own settings, from its next start. */
  void configure(List<HostAndPort> all) {
    configured = all;
  }

  ListedWitness listing() {
    return new ListedWitness(name(), Network.addressOf(name()), zone);
  }

  /** It counts from the next time that the witnesses are listed. */
  public void setZone(String zone) {
    this.zone = zone;
  }

  public Optional<String> whyNotReady() {
    return readiness.get();
  }

  private WitnessConfig config() {
    HostAndPort own = Network.addressOf(name());
    return new WitnessConfig(
        Path.of("heads"),
        InetSocketAddress.createUnresolved(own.getHost(), own.getPort()),
        Optional.empty(),
        configured,
        Math.max(0, configured.indexOf(own)),
        WitnessConfig.LONGEST_ROUND,
        WitnessConfig.DEFAULT_MAX_DEVICES,
        TABLE_BYTES);
  }

  @Override
  public void start() {
    WitnessConfig config = config();
    SimulatedProcess process = machine.start();
    SimulatedThread sockets = process.newThread();
    Databases disk = machine.disk().databases(true);
    SimulatedThread owning = process.newThread();
    WitnessService service =
        new WitnessService(
            config,
            new WitnessService.Surroundings(
                signer,
                authority.trust(),
                mirror.directory(),
                mirror::listedWitnesses,
                loop ->
                    (address, open) ->
                        network.dial((SimulatedThread) loop, address, signer.certificate(), open),
                listing()::address,
                () -> Instant.ofEpochMilli(machine.wallMillis()),
                new CompositeMeterRegistry()),
            openDatabase(disk, config.data()),
            disk.files(config.data()),
            (_, _) -> NO_LODGEMENTS,
            new WitnessService.Threads(sockets, owning, owning, process.newThread(), new Naps()),
            process.world().dice());
    var _ =
        service
            .failure()
            .thenAccept(e -> process.world().halt(name(), Throwables.getStackTraceAsString(e)));
    mirror.follow(process, () -> {});
    network.listen(
        process, peer -> (SimulatedThread) service.loopsFor(peer).orElseThrow(), service);
    service.start();
    readiness = service::whyNotReady;
    owners =
        change -> {
          var _ = service.giveToOwners(change);
        };
  }

  /** Unlike a real one, it tries the owners once, and keeps nothing for later. */
  public void lodge(LastingChange change) {
    owners.accept(change);
  }

  private static Database openDatabase(Databases disk, Path data) {
    try {
      return disk.open(data);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Certificate certificate() {
    return signer.certificate();
  }

  @Override
  public Machine machine() {
    return machine;
  }
}
