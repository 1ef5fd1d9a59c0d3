package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.get;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.chainmail.cluster.ClusterException;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.directory.Invitation;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.directory.Enrolment;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.Transport;
import org.chainmail.wire.transport.WebSocketClient;

/** Gives the authority orders on a thread of its own, and remembers which were confirmed. */
final class Personnel implements AutoCloseable {
  private static final Duration RETRY = Duration.ofMillis(100);

  private final LocalCluster cluster;
  private final Random dice;
  private final EventLoopGroup group = Transport.newGroup("personnel", 2);
  private final List<Signer> enrolled = new ArrayList<>();
  private final List<Invitation> used = new ArrayList<>();

  /** Devices and users whose revocation was asked for, and those for which it was confirmed. */
  private final Set<Object> ordered = new HashSet<>();

  private final Set<Object> revoked = new HashSet<>();
  private final List<Visit> visits = new ArrayList<>();
  private final AtomicInteger confirmed = new AtomicInteger();
  private CompletableFuture<?> work = CompletableFuture.completedFuture(null);
  private volatile boolean working;
  private int names;

  /** One connection of a device to a node. */
  private static final class Visit implements FrameHandler {
    final Certificate device;
    final CompletableFuture<Boolean> gotAFrame = new CompletableFuture<>();
    volatile boolean closed;

    Visit(Certificate device) {
      this.device = device;
    }

    @Override
    public void onFrame(ByteBuf frame) {
      gotAFrame.complete(true);
    }

    @Override
    public void onClose(Disconnect why) {
      closed = true;
      gotAFrame.complete(false);
    }
  }

  Personnel(LocalCluster cluster, Random dice) {
    this.cluster = cluster;
    this.dice = dice;
  }

  int confirmed() {
    if (work.isCompletedExceptionally()) {
      work.join();
    }
    return confirmed.get();
  }

  void beginWork() {
    working = true;
    work = CompletableFuture.runAsync(this::work, task -> Thread.ofPlatform().daemon().start(task));
  }

  void endWork() {
    working = false;
    work.join();
  }

  private void work() {
    while (working) {
      try (AuthorityClient authority = cluster.connectToAuthority()) {
        while (working) {
          giveAnOrder(authority);
          confirmed.incrementAndGet();
        }
      } catch (IOException | ClusterException | CompletionException _) {
        LockSupport.parkNanos(RETRY.toNanos());
      }
    }
  }

  private void giveAnOrder(AuthorityClient authority) throws IOException {
    List<Signer> staying =
        enrolled.stream().filter(it -> !isIn(ordered, it.certificate())).toList();
    int kind = dice.nextInt(5);
    if (staying.size() < 3 || kind < 2) {
      enrol(authority, new UserId("u" + ++names));
      return;
    }
    Certificate device = staying.get(dice.nextInt(staying.size())).certificate();
    if (kind == 2) {
      enrol(authority, device.subject());
    } else if (kind == 3) {
      ordered.add(device);
      authority.revoke(device.subject(), device.id());
      revoked.add(device);
    } else {
      ordered.add(device.subject());
      Order joins = Order.newBuilder().setUser("u" + ++names).setInvitationMs(3_600_000).build();
      Order leaves = Order.newBuilder().setUser(device.subject().name()).setLeaves(true).build();
      authority.draft(List.of(joins, leaves)).apply();
      revoked.add(device.subject());
    }
  }

  private void enrol(AuthorityClient authority, UserId user) throws IOException {
    Invitation invitation = authority.inviteOwner(user, user.name(), Duration.ofHours(1));
    enrolled.add(redeem(invitation));
    used.add(invitation);
  }

  private Signer redeem(Invitation invitation) {
    SigningKey key = SigningKey.generate(Ed25519.fastest());
    return new Signer(
        Enrolment.redeem(invitation, key.publicKey(), key.publicKey(), group, Route.DIRECT)
            .join()
            .certificate(),
        key);
  }

  /** Once every node has the authority's file. Those who are served stay connected. */
  void checkWhoIsServed() {
    for (Server node : cluster.nodes()) {
      for (Signer device : enrolled) {
        if (!isIn(ordered, device.certificate())) {
          eventually(() -> isServed(device, node));
        } else if (isIn(revoked, device.certificate())) {
          assertThat(isServed(device, node))
              .as("%s serves %s", node, device.certificate())
              .isFalse();
        }
      }
    }
    eventually(() -> visits.stream().allMatch(it -> it.closed || !isIn(revoked, it.device)));
  }

  void checkInvitations() {
    assertThat(revoked).hasAtLeastOneElementOfType(UserId.class);
    for (Invitation invitation : used) {
      assertThatThrownBy(() -> redeem(invitation)).hasMessageContaining("has been used");
    }
  }

  private boolean isServed(Signer device, Server node) {
    Visit visit = new Visit(device.certificate());
    boolean admitted =
        get(
            new WebSocketClient(group, cluster.trustAnchor(), ServerRole.RELAY)
                .connect(node.address(), device, Route.DIRECT, _ -> visit)
                .handle((connection, _) -> connection != null));
    if (admitted) {
      visits.add(visit);
    }
    return admitted && get(visit.gotAFrame);
  }

  private static boolean isIn(Set<Object> orders, Certificate device) {
    return orders.contains(device) || orders.contains(device.subject());
  }

  @Override
  public void close() {
    working = false;
    Transport.shutDown(group);
  }
}
