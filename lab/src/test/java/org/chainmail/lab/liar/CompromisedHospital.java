package org.chainmail.lab.liar;

import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.chainmail.authority.Authority;
import org.chainmail.client.Credentials;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceBuilder;
import org.chainmail.client.DeviceHost;
import org.chainmail.client.crypto.RecoveryPhrase;
import org.chainmail.client.crypto.SpareKey;
import org.chainmail.client.crypto.WrappingKey;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.SignIn;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.Ports;
import org.chainmail.wire.directory.DirectoryMirror;
import org.chainmail.wire.directory.ListedWitness;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.transport.Transport;
import org.chainmail.witness.Ownership;
import org.chainmail.witness.Witness;
import org.chainmail.witness.WitnessConfig;

/** A real authority, real witnesses and unmodified devices, around a relay that can lie. */
public final class CompromisedHospital implements AutoCloseable {
  public static final Duration PATIENCE = Duration.ofSeconds(60);
  public static final Duration QUICK_ROUND = Duration.ofMillis(200);
  private static final int SHARDS = 4;

  private final Path folder;
  private final Duration round;
  private final Authority authority;
  private final Identity node;
  private final LyingRelay relay;
  private final int relayPort;
  private final EventLoopGroup group = Transport.newGroup("devices", 2);
  private final DeviceHost host;
  private final List<HostAndPort> witnessAddresses = new ArrayList<>();
  private final Map<Integer, Witness> witnesses = new HashMap<>();
  private final Map<Device, Credentials> devices = new LinkedHashMap<>();

  public CompromisedHospital(Path folder) throws IOException {
    this(folder, 1, QUICK_ROUND);
  }

  public CompromisedHospital(Path folder, int witnessCount, Duration round) throws IOException {
    this.folder = folder;
    this.round = round;
    authority = Authority.create(folder.resolve("authority"));
    node = authority.newIdentity(Role.RELAY, "n1");
    authority.signHead();
    relay = new LyingRelay(node, authority.directory(), SHARDS);
    relayPort = relay.listen(Transport.address("127.0.0.1", 0));
    host = new DeviceHost(group, authority.anchor());
    for (int i = 0; i < witnessCount; i++) {
      witnessAddresses.add(HostAndPort.fromParts("127.0.0.1", Ports.free()));
    }
    for (int i = 0; i < witnessCount; i++) {
      startWitness(i, "witness-" + i);
    }
    await()
        .atMost(PATIENCE)
        .until(() -> witnesses.values().stream().allMatch(w -> w.whyNotReady().isEmpty()));
  }

  public LyingRelay relay() {
    return relay;
  }

  public Authority authority() {
    return authority;
  }

  /** The authority confirms no change until a node has copied it. */
  public DirectoryMirror copyDirectoryFrom(HostAndPort address) throws IOException {
    return DirectoryMirror.start(
        node, Files.createTempDirectory(folder, "copy"), List.of(address), _ -> {});
  }

  public Identity node() {
    return node;
  }

  public EventLoopGroup group() {
    return group;
  }

  public List<HostAndPort> witnessAddresses() {
    return witnessAddresses;
  }

  /** Certifies a new device's keys. */
  public Credentials enrol(String user, String displayName) throws IOException {
    SigningKey key = SigningKey.generate(Ed25519.portable());
    byte[] secret = new byte[WrappingKey.BYTES];
    new SecureRandom().nextBytes(secret);
    WrappingKey wrapping = new WrappingKey(secret);
    Certificate.Claims claims =
        new Certificate.Claims(
            Role.DEVICE, new UserId(user), displayName, key.publicKey(), wrapping.publicKey());
    return new Credentials(
        new Signer(authority.certify(List.of(claims)).getFirst(), key),
        wrapping,
        authority.anchor(),
        List.of(HostAndPort.fromParts("127.0.0.1", relayPort)),
        witnessAddresses);
  }

  /** Certifies a new spare key, and gives some sign-ins under it, oldest first. */
  public List<Credentials> signInsOf(String user, int count) throws IOException {
    SpareKey key = RecoveryPhrase.generate(new SecureRandom()).key();
    Certificate.Claims claims =
        new Certificate.Claims(
            Role.DEVICE, new UserId(user), user, Certificate.noSigningKey(), key.publicKey());
    Certificate spare = authority.certify(List.of(claims)).getFirst();
    List<Credentials> signIns = new ArrayList<>();
    for (int number = 1; number <= count; number++) {
      SigningKey signing = SigningKey.generate(Ed25519.portable());
      SignIn stay = new SignIn(number, number, signing.publicKey());
      signIns.add(
          new Credentials(
              new Signer(spare.signedIn(stay, authority.issuer().signingKey()), signing),
              key.wrappingKey(),
              authority.anchor(),
              List.of(HostAndPort.fromParts("127.0.0.1", relayPort)),
              witnessAddresses));
    }
    return signIns;
  }

  /** A new device of the user, in memory and connected. It is closed with the hospital. */
  public Device device(String user) throws IOException {
    return device(enrol(user, user), builder -> builder);
  }

  public Device device(Credentials credentials, UnaryOperator<DeviceBuilder> options) {
    Device device = options.apply(Device.with(credentials, new MemoryStore()).host(host)).open();
    devices.put(device, credentials);
    return device;
  }

  /** The keys of a device, for playing a hostile member. */
  public Signer signerOf(Device device) {
    return credentialsOf(device).signer();
  }

  public Credentials credentialsOf(Device device) {
    return Objects.requireNonNull(devices.get(device));
  }

  /** A folder name that it has not had before gives it an empty disk. */
  public void startWitness(int partition, String dataFolder) throws IOException {
    startWitness(partition, dataFolder, InstantSource.system());
  }

  void startWitness(int partition, String dataFolder, InstantSource clock) throws IOException {
    HostAndPort address = witnessAddresses.get(partition);
    WitnessConfig config =
        new WitnessConfig(
            folder.resolve(dataFolder),
            Transport.address(address.getHost(), address.getPort()),
            Optional.empty(),
            List.of(),
            0,
            round,
            WitnessConfig.DEFAULT_MAX_DEVICES,
            1 << 20);
    Identity identity = authority.newIdentity(Role.WITNESS, "w" + partition);
    Optional<List<ListedWitness>> listed = Optional.of(listedWitnesses());
    witnesses.put(
        partition,
        new Witness(
            config,
            identity,
            authority.directory(),
            () -> listed,
            new SimpleMeterRegistry(),
            clock));
  }

  private List<ListedWitness> listedWitnesses() {
    return IntStream.range(0, witnessAddresses.size())
        .mapToObj(at -> new ListedWitness("w" + at, witnessAddresses.get(at), ""))
        .toList();
  }

  /** Their numbers. The one that normally serves it comes first. */
  public List<Integer> ownersOf(ConversationId conversation) {
    return new Ownership(listedWitnesses(), "")
        .ownersOf(conversation.shard()).stream().map(listedWitnesses()::indexOf).toList();
  }

  public void stopWitness(int partition) {
    Witness witness = Objects.requireNonNull(witnesses.remove(partition));
    witness.close();
    if (witness.failure().isDone()) {
      throw new AssertionError("the witness failed", witness.failure().join());
    }
  }

  @Override
  public void close() throws IOException {
    devices.keySet().forEach(Device::suspend);
    devices.keySet().forEach(Device::close);
    relay.close();
    Transport.shutDown(group);
    List.copyOf(witnesses.keySet()).forEach(this::stopWitness);
    authority.close();
  }
}
