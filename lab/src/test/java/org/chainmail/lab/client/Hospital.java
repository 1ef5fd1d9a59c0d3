package org.chainmail.lab.client;

import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.io.Resources;
import com.google.common.net.HostAndPort;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.chainmail.client.Alarm;
import org.chainmail.client.Conversation;
import org.chainmail.client.Credentials;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceBuilder;
import org.chainmail.client.DeviceHost;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.Send;
import org.chainmail.client.Summary;
import org.chainmail.client.crypto.WrappingKey;
import org.chainmail.client.primitives.Entropy;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.cluster.ClusterException;
import org.chainmail.cluster.ClusterPlan;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.consensus.admin.ShardStatus;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.Transport;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Devices on a real cluster of three nodes, which all the tests of this package share. The relay is
 * honest, so every test also checks that no device raised an alarm.
 */
final class Hospital implements BeforeEachCallback, AfterEachCallback {
  static final Duration PATIENCE = Duration.ofSeconds(90);

  private static final int NODES = 3;
  private static final AtomicInteger TESTS = new AtomicInteger();

  /** Gives a test a cluster of its own, with that many witnesses in place of one. */
  @Retention(RetentionPolicy.RUNTIME)
  @interface Witnesses {
    int value();
  }

  private record Servers(Path folder, LocalCluster cluster, EventLoopGroup group, DeviceHost host)
      implements AutoCloseable {
    static Servers start(int witnesses) {
      try {
        Path folder = Files.createTempDirectory("chainmail-client");
        LocalCluster cluster =
            LocalCluster.create(
                folder.resolve("cluster"),
                ClusterPlan.ofNodes(NODES).withShards(NODES).withWitnesses(witnesses));
        cluster.start();
        EventLoopGroup group = Transport.newGroup("devices", 4);
        return new Servers(folder, cluster, group, new DeviceHost(group, cluster.trustAnchor()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void close() throws IOException {
      Transport.shutDown(group);
      cluster.kill();
      cluster.close();
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private final int test = TESTS.incrementAndGet();
  private final Queue<Device> devices = new ConcurrentLinkedQueue<>();
  private final Queue<Alarm> alarms = new ConcurrentLinkedQueue<>();
  private Servers servers;
  private final Object sharedBy;

  Hospital() {
    this(Servers.class);
  }

  /** With a cluster of its own, for tests that change the whole hospital. */
  Hospital(Class<?> tests) {
    sharedBy = tests;
  }

  @Override
  public void beforeEach(ExtensionContext context) {
    Witnesses own = context.getRequiredTestMethod().getAnnotation(Witnesses.class);
    if (own != null) {
      servers = serversOf(context, own, own.value());
    } else {
      var sharers =
          sharedBy == Servers.class ? context.getRoot() : context.getParent().orElseThrow();
      servers = serversOf(sharers, sharedBy, 1);
    }
    // An earlier test may have only just restarted it.
    await()
        .pollDelay(Duration.ZERO)
        .atMost(PATIENCE)
        .ignoreException(Disconnect.class)
        .untilAsserted(() -> cluster().connectToAuthority().close());
    // After a restart the leaders move back, which must not happen in the middle of a story.
    eventually(
        () ->
            cluster().awaitSettled().getShardsList().stream()
                    .map(ShardStatus::getLeader)
                    .distinct()
                    .count()
                == NODES);
  }

  private static Servers serversOf(ExtensionContext scope, Object key, int witnesses) {
    return scope
        .getStore(ExtensionContext.Namespace.GLOBAL)
        .getOrComputeIfAbsent(key, _ -> Servers.start(witnesses), Servers.class);
  }

  @Override
  public void afterEach(ExtensionContext context) {
    devices.forEach(Device::suspend);
    devices.forEach(Device::close);
    if (!alarms.isEmpty()) {
      throw new AssertionError("an honest relay was accused: " + alarms);
    }
  }

  LocalCluster cluster() {
    return servers.cluster;
  }

  interface Order {
    void give(AuthorityClient authority) throws IOException;
  }

  void order(Order order) {
    try (AuthorityClient authority = cluster().connectToAuthority()) {
      order.give(authority);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** What the device knows of a conversation once it has caught up. */
  static Summary summary(Device device, Conversation conversation) {
    return get(device.conversation(conversation.id()).catchUp());
  }

  /** A user of this test alone. */
  UserId user(String name) {
    return new UserId(name + "." + test);
  }

  Credentials enrol(String name) {
    SigningKey key = SigningKey.generate(Ed25519.portable());
    WrappingKey wrapping = new WrappingKey(Entropy.bytes(WrappingKey.BYTES));
    Certificate.Claims claims =
        new Certificate.Claims(
            Role.DEVICE, user(name), name, key.publicKey(), wrapping.publicKey());
    try (AuthorityClient authority = cluster().connectToAuthority()) {
      Signer signer = new Signer(authority.certify(List.of(claims)).getFirst(), key);
      awaitDirectory();
      return new Credentials(
          signer,
          wrapping,
          cluster().trustAnchor(),
          addresses(cluster().nodes()),
          addresses(cluster().witnesses()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Until every node knows every device, which takes seconds after the authority's restart. */
  void awaitDirectory() {
    awaitDirectory(cluster());
  }

  static void awaitDirectory(LocalCluster cluster) {
    for (Server node : cluster.nodes()) {
      eventually(() -> devicesKnownTo(node).equals(devicesKnownTo(cluster.authorityServer())));
    }
  }

  private static String devicesKnownTo(Server server) throws IOException {
    String metric = "chainmail_directory_devices";
    URI uri =
        URI.create(
            "http://%s:%d/metrics?name=%s".formatted(server.host(), server.metricsPort(), metric));
    return Resources.readLines(uri.toURL(), StandardCharsets.UTF_8).stream()
        .filter(line -> line.startsWith(metric))
        .findAny()
        .orElseThrow();
  }

  static Credentials withoutWitness(Credentials device) {
    return new Credentials(
        device.signer(), device.wrappingKey(), device.anchor(), device.relays(), List.of());
  }

  static List<HostAndPort> addresses(List<Server> servers) {
    return servers.stream()
        .map(server -> HostAndPort.fromParts(server.host(), server.port()))
        .toList();
  }

  Device device(String name) {
    return device(name, Route.DIRECT);
  }

  Device device(String name, Route route) {
    return open(Device.with(enrol(name), new MemoryStore()).route(route));
  }

  Device open(Credentials credentials, DeviceStore store) {
    return open(Device.with(credentials, store));
  }

  Device open(DeviceBuilder builder) {
    Device device = builder.host(servers.host).open();
    devices.add(device);
    device.listen(
        new DeviceListener() {
          @Override
          public void onAlarm(ConversationId conversation, Alarm alarm) {
            alarms.add(alarm);
          }
        });
    return device;
  }

  /** Founds a conversation of admins, and waits until the others have it. */
  static Conversation found(Device founder, Device... others) {
    List<UserId> users = Arrays.stream(others).map(Device::user).toList();
    Send founding = get(founder.found(NewConversation.ofAdmins("Ward 7", users)));
    saved(founding);
    for (Device other : others) {
      get(other.conversation(founding.conversation().id()).catchUp());
    }
    return founding.conversation();
  }

  static <T> T get(CompletableFuture<T> future) {
    return future.copy().orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS).join();
  }

  static Outcome.Saved saved(Send send) {
    Outcome outcome = get(send.settled());
    if (outcome instanceof Outcome.Saved saved) {
      return saved;
    }
    throw new AssertionError("not saved: " + outcome);
  }

  static Outcome refused(Refusal reason) {
    return new Outcome.Refused(reason);
  }

  static List<Message> messages(Device device, Conversation conversation) {
    Conversation own = device.conversation(conversation.id());
    get(own.catchUp());
    return Item.messagesIn(get(own.before(Long.MAX_VALUE, Integer.MAX_VALUE)));
  }

  /** What the device shows once it has caught up. */
  static List<String> texts(Device device, Conversation conversation) {
    return messages(device, conversation).stream()
        .map(m -> m.text().orElse(m.legibility().name()))
        .toList();
  }

  static void eventually(Callable<Boolean> condition) {
    await()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(10))
        .atMost(PATIENCE)
        .ignoreException(ClusterException.class) // Nodes may be too slow to give their status.
        .until(condition);
  }
}
