package org.chainmail.lab.bench.worker;

import com.google.common.net.HostAndPort;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.chainmail.frames.Protos;
import org.chainmail.lab.bench.control.Assignment;
import org.chainmail.lab.bench.control.RunPlan;
import org.chainmail.lab.bench.preload.Cast;
import org.chainmail.lab.bench.preload.Genesis;
import org.chainmail.lab.bench.preload.Library;
import org.chainmail.lab.workload.Workloads;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Role;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.transport.Transport;

/** A worker's devices, which are never told to connect. */
final class OfflineWorker implements AutoCloseable {
  final Issuer issuer = Issuer.generate();
  final EventLoopGroup group;
  final WorkerContext stage;
  final Fleet fleet;

  OfflineWorker(Assignment.Builder assignment, int threads, Path disks) throws IOException {
    RunPlan run = RunPlan.of(assignment.build());
    Cast cast = new Cast(run, issuer.newIdentity(Role.OPERATOR, "op").signer());
    cast.certify(
        IntStream.range(0, run.population().devices())
            .mapToObj(device -> Protos.bytes(issuer.certify(cast.claims(device)).encode()))
            .toList());
    Library library =
        new Library(run, new Genesis(run, cast), issuer.newIdentity(Role.RELAY, "n1").signer());
    group = Transport.newGroup("offline", threads);
    stage =
        new WorkerContext(run, Script.of(run), cast, library, new RunClock(() -> 5_000_000_000L));
    List<HostAndPort> nowhere = List.of(HostAndPort.fromParts("127.0.0.1", 1));
    fleet =
        new Fleet(
            stage,
            group,
            disks,
            new Fleet.Servers(issuer.anchor(), nowhere, List.of()),
            new SharedSignatures(Ed25519.fastest(), disks.resolve("signatures")));
  }

  static Assignment.Builder assignment(String workload) {
    return Assignment.newBuilder()
        .setWorkload(Protos.bytes(Workloads.edited(workload, "")))
        .setScale(1)
        .setRateFactor(1)
        .setHistoryCap(10)
        .setShards(1)
        .setWorkers(1);
  }

  @Override
  public void close() {
    fleet.close();
    Transport.shutDown(group);
  }
}
