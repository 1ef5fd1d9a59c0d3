package org.chainmail.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.chainmail.client.host.CoreThread;
import org.chainmail.client.host.NettyHost;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.Setup;
import org.chainmail.device.heads.KeptHeads;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.RevocationHead;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.Transport;
import org.jspecify.annotations.Nullable;

/** Options for opening a {@link Device}. None is needed. */
public final class DeviceBuilder {
  private final Function<DeviceBuilder, DeviceFolder.Opened> source;
  private @Nullable String passphrase;
  private @Nullable DeviceHost host;
  private @Nullable EventLoop loop;
  private @Nullable DeviceListener listener;
  private @Nullable SetAsideStores setAside;
  private Route route = Route.DIRECT;
  private InstantSource clock = InstantSource.system();
  private Duration oldestRevocations = Duration.ofHours(24);
  private boolean suspended;
  private List<KeptHeads> heads = List.of();

  DeviceBuilder(Path home) {
    setAside = new SetAsideStores(home);
    source = builder -> DeviceFolder.open(home, builder.passphrase);
  }

  DeviceBuilder(Credentials credentials, DeviceStore store) {
    source = _ -> new DeviceFolder.Opened(credentials, store);
  }

  DeviceBuilder startingFrom(List<KeptHeads> heads) {
    this.heads = heads;
    return this;
  }

  /** For a folder that is locked. */
  public DeviceBuilder passphrase(String passphrase) {
    this.passphrase = passphrase;
    return this;
  }

  /** Without one, the device starts a thread of its own. */
  public DeviceBuilder host(DeviceHost host) {
    this.host = host;
    return this;
  }

  /** As {@link #host(DeviceHost)}, with all of the device's work on the given thread. */
  public DeviceBuilder host(DeviceHost host, EventLoop loop) {
    this.loop = loop;
    return host(host);
  }

  /** Unlike {@link Device#listen}, this misses nothing that arrives just after opening. */
  public DeviceBuilder listener(DeviceListener listener) {
    this.listener = listener;
    return this;
  }

  /** How to reach relay nodes and witnesses. */
  public DeviceBuilder route(Route route) {
    this.route = route;
    return this;
  }

  /** For times of writing and expiry. It never decides the order of anything. */
  public DeviceBuilder clock(InstantSource clock) {
    this.clock = clock;
    return this;
  }

  /**
   * Messages wait while the list of revoked devices is older than this: 24 hours by default, and an
   * hour at least. It bounds how long a relay can hide a revocation, and how long the authority may
   * be down.
   */
  public DeviceBuilder maxRevocationAge(Duration age) {
    if (age.compareTo(RevocationHead.LIFETIME) < 0) {
      throw new IllegalArgumentException(
          "the greatest age of the revocation list is an hour at least");
    }
    this.oldestRevocations = age;
    return this;
  }

  /** Opens offline, until {@link Device#resume}. */
  public DeviceBuilder suspended() {
    this.suspended = true;
    return this;
  }

  /** Returns at once, and connects in the background. */
  public Device open() {
    DeviceFolder.Opened opened = source.apply(this);
    DeviceHost used =
        host != null
            ? host
            : new DeviceHost(Transport.newGroup("device", 1), opened.credentials().anchor());
    Runnable release = host != null ? () -> {} : () -> stop(used.group());
    EventLoop thread = loop != null ? loop : used.group().next();
    Credentials own = opened.credentials();
    Setup setup =
        new Setup(
            own.signer(),
            own.wrappingKey(),
            used.trust(),
            own.relays(),
            own.witnesses(),
            opened.store(),
            oldestRevocations,
            used.sharedChecks().orElse(null),
            Level.NEWEST);
    CoreThread core =
        new CoreThread(
            setup,
            it ->
                new NettyHost(
                    used::client,
                    used.sharedChecks().orElse(null),
                    thread,
                    own.signer(),
                    route,
                    clock,
                    it));
    if (listener != null) {
      core.core().listen(listener);
    }
    Device device = new Device(core, release);
    if (!heads.isEmpty()) {
      core.tell(it -> it.startFrom(heads));
    }
    if (!suspended) {
      device.resume();
    }
    if (setAside != null) {
      setAside.review(device);
    }
    return device;
  }

  private static void stop(EventLoopGroup group) {
    var _ = group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }
}
