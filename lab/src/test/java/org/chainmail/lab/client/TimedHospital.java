package org.chainmail.lab.client;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.chainmail.client.Credentials;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceFolder;
import org.chainmail.client.DeviceHost;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.client.crypto.WrappingKey;
import org.chainmail.client.primitives.Entropy;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.cluster.ClusterAdmin;
import org.chainmail.cluster.ClusterPlan;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.cluster.Waiting;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.transport.Transport;

/** A real cluster of three nodes in an empty folder, for the benchmarks of administration. */
final class TimedHospital implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofMinutes(10);

  final Path folder;
  final AuthorityClient authority;
  private final LocalCluster cluster;
  final DeviceHost host;

  TimedHospital(String emptyFolder) throws IOException {
    this(Path.of(emptyFolder), started(Path.of(emptyFolder, "cluster")));
  }

  /** Closing it would stop that cluster. */
  static TimedHospital running(String clusterFolder) throws IOException {
    return new TimedHospital(Path.of(clusterFolder), LocalCluster.open(Path.of(clusterFolder)));
  }

  private static LocalCluster started(Path dir) throws IOException {
    LocalCluster cluster = LocalCluster.create(dir, ClusterPlan.ofNodes(3));
    cluster.start();
    return cluster;
  }

  private TimedHospital(Path folder, LocalCluster cluster) throws IOException {
    this.folder = folder;
    this.cluster = cluster;
    authority = cluster.connectToAuthority();
    host = new DeviceHost(Transport.newGroup("devices", 8), cluster.trustAnchor());
  }

  /** Gives the new device's folder. */
  Path enrol(String user) throws IOException {
    Path home = Files.createTempDirectory(folder, user).resolve("device");
    DeviceFolder.enrol(home, cluster.invite(user));
    return home;
  }

  Device open(Path home) {
    Device device = Device.at(home).host(host).open();
    get(device.catchUp());
    return device;
  }

  Device device(String user) throws IOException {
    return open(enrol(user));
  }

  /** One device for each name. They are certified, and not started. */
  List<Credentials> certify(List<UserId> users) throws IOException {
    record Keys(UserId user, SigningKey signing, WrappingKey wrapping) {
      Certificate.Claims claims() {
        return new Certificate.Claims(
            Role.DEVICE, user, user.name(), signing.publicKey(), wrapping.publicKey());
      }
    }
    List<Keys> keys =
        users.stream()
            .map(
                user ->
                    new Keys(
                        user,
                        SigningKey.generate(Ed25519.fastest()),
                        new WrappingKey(Entropy.bytes(WrappingKey.BYTES))))
            .toList();
    List<Certificate> certificates = authority.certify(Lists.transform(keys, Keys::claims));
    Hospital.awaitDirectory(cluster);
    return Streams.zip(
            keys.stream(),
            certificates.stream(),
            (own, certificate) ->
                new Credentials(
                    new Signer(certificate, own.signing),
                    own.wrapping,
                    cluster.trustAnchor(),
                    Hospital.addresses(cluster.nodes()),
                    Hospital.addresses(cluster.witnesses())))
        .toList();
  }

  List<Device> devicesInMemory(List<UserId> users) throws IOException {
    return devices(users, MemoryStore::new);
  }

  List<Device> devices(List<UserId> users, Supplier<DeviceStore> stores) throws IOException {
    List<Device> devices =
        certify(users).stream()
            .map(each -> Device.with(each, stores.get()).host(host).open())
            .toList();
    forAll(devices, Device::catchUp);
    return devices;
  }

  void backUp() throws IOException {
    try (ClusterAdmin admin = new ClusterAdmin(cluster.operator())) {
      for (Server node : cluster.nodes()) {
        admin.send(
            List.of(node.address()),
            ClusterCommand.newBuilder().setBackupTo(folder.resolve(node.name()).toString()).build(),
            PATIENCE);
      }
    }
  }

  /** Puts every node back to its backup, and adds the shard for successors. */
  void restore() throws IOException {
    cluster.nodes().forEach(Server::kill);
    for (Server node : cluster.nodes()) {
      MoreFiles.deleteRecursively(node.dataDir(), RecursiveDeleteOption.ALLOW_INSECURE);
      Files.move(folder.resolve(node.name()), node.dataDir());
    }
    cluster.start(cluster.nodes());
    cluster.awaitReady();
    cluster.command(ClusterCommand.newBuilder().setGrowToShards(4).build());
    until(() -> cluster.awaitReady().getShardsCount() == 4);
  }

  void announceRestore() throws IOException {
    authority.announceRestore(Map.of(0, 3, 1, 3, 2, 3));
  }

  @Override
  public void close() {
    cluster.close();
  }

  static void until(BooleanSupplier condition) {
    if (!Waiting.until(PATIENCE, condition)) {
      throw new IllegalStateException("it did not happen in " + PATIENCE);
    }
  }

  static <T> T time(String what, Callable<T> work) throws Exception {
    Stopwatch watch = Stopwatch.createStarted();
    T result = work.call();
    System.out.printf("%s: %d ms%n", what, watch.elapsed().toMillis());
    return result;
  }

  /** Starts them all before it waits for any. */
  static <T, R> List<R> forAll(List<T> all, Function<T, CompletableFuture<R>> start) {
    return all.stream().map(start).toList().stream().map(TimedHospital::get).toList();
  }

  static <T> T get(CompletableFuture<T> future) {
    return future.copy().orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS).join();
  }

  static Outcome.Saved saved(Send send) {
    return (Outcome.Saved) get(send.settled());
  }
}
