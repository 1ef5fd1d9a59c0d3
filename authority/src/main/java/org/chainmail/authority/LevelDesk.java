package org.chainmail.authority;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.chainmail.frames.Protos;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Level;
import org.chainmail.wire.Release;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.AuthorityRequest.KindCase;
import org.chainmail.wire.authority.Follow;
import org.chainmail.wire.authority.GetLevels;
import org.chainmail.wire.authority.Levels;
import org.chainmail.wire.authority.RaiseLevel;
import org.chainmail.wire.authority.ServerUse;
import org.chainmail.wire.directory.LevelSupport;

/**
 * Knows which feature levels the servers and devices support, and judges an order to raise the
 * level. What a server said counts only while it is connected, since one that is down may come back
 * on an earlier release. Thread-safe.
 */
final class LevelDesk {
  private static final Duration ROLL_CALL = Duration.ofSeconds(5);
  private static final int RELEASE_CHARS = 40;

  /** Revoking is among them, since a server that is gone for good holds the level down. */
  private static final Set<KindCase> BELOW_THE_FLOOR =
      EnumSet.of(
          KindCase.FOLLOW,
          KindCase.RENEW_TLS,
          KindCase.HAND_BACK,
          KindCase.LEVELS,
          KindCase.RAISE_LEVEL,
          KindCase.CERTIFICATES_OF,
          KindCase.PERSON,
          KindCase.REVOKE);

  private record Heard(Certificate server, Levels.Server said, long atNanos) {}

  private final Authority authority;
  private final Fellows fellows;
  private final Map<Caller, Heard> following = new HashMap<>();

  LevelDesk(Authority authority, Fellows fellows) {
    this.authority = authority;
    this.fellows = fellows;
  }

  void onFollow(Follow follow, Caller caller, Certificate server) throws AuthorityRefusal {
    Level supported = Level.stated(follow.getSupportedLevel());
    Level active = authority.directory().level();
    if (supported.isBelow(active)) {
      throw new AuthorityRefusal(
          "the hospital is at feature " + active + ", so this server must be upgraded");
    }

    String release = Ascii.truncate(Release.stated(follow.getRelease()), RELEASE_CHARS, "");
    synchronized (this) {
      if (caller.isOpen()) {
        following.put(
            caller,
            new Heard(
                server, describe(server.subject().name(), release, supported), System.nanoTime()));
      }
      notifyAll();
    }
  }

  /** Below the floor, the authority does only what the rise needs. */
  void requireFloorFor(AuthorityRequest request) throws AuthorityRefusal {
    Optional<String> tooLow = authority.directory().level().whyTooLow();
    if (tooLow.isPresent() && !BELOW_THE_FLOOR.contains(request.getKindCase())) {
      throw new AuthorityRefusal(tooLow.get());
    }
  }

  synchronized void onClosed(Caller caller) {
    following.remove(caller);
    notifyAll();
  }

  Levels report(GetLevels request) throws IOException, InterruptedException {
    List<Heard> heard = request.getAfresh() ? callTheRoll() : heard();
    return Levels.newBuilder()
        .setActive(authority.directory().level().number())
        .addAllServers(servers(heard))
        .addAllDevices(authority.hearsay().levels.stragglers())
        .build();
  }

  /** Changes nothing. */
  void approve(RaiseLevel order) throws IOException, InterruptedException {
    Level wanted = new Level(order.getLevel());
    Level active = authority.directory().level();
    if (wanted.isBelow(active)) {
      throw new AuthorityRefusal("the hospital is at feature " + active + ", and never goes down");
    }
    if (wanted.equals(active)) {
      return;
    }
    LevelSupport support = new LevelSupport(report(GetLevels.newBuilder().setAfresh(true).build()));
    List<String> obstacles = support.obstaclesTo(wanted);
    if (!obstacles.isEmpty()) {
      throw new AuthorityRefusal(
          "nothing was changed, because " + String.join(", and ", obstacles));
    }
    if (support.devicesBelow(wanted) > order.getMostShutOut()) {
      throw new AuthorityRefusal(
          "nothing was changed, because the devices that would be shut out now number "
              + support.devicesBelow(wanted));
    }
  }

  /** Of those that are servers'. */
  List<ServerUse> usesOf(List<Certificate> certificates) {
    return certificates.stream()
        .filter(it -> ServerRole.of(it.role()).isPresent())
        .map(
            server ->
                ServerUse.newBuilder()
                    .setId(Protos.bytes(server.id()))
                    .setCertifiedMs(authority.ledger().devices.of(server).getEnrolledMs())
                    .setInUse(heard().stream().anyMatch(it -> it.server.equals(server)))
                    .build())
        .toList();
  }

  private synchronized List<Heard> heard() {
    return List.copyOf(following.values());
  }

  /** A new head makes every server ask again, and so tell of its devices. */
  private List<Heard> callTheRoll() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    authority.signHead();
    synchronized (this) {
      while (true) {
        List<Heard> fresh =
            following.values().stream().filter(it -> it.atNanos - startNanos >= 0).toList();
        long leftNanos = startNanos + ROLL_CALL.toNanos() - System.nanoTime();
        boolean allAnswered =
            fresh.size() == following.size()
                && servers(fresh).stream().allMatch(it -> it.getSupported() > 0);
        if (allAnswered || leftNanos <= 0) {
          return fresh;
        }
        TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
      }
    }
  }

  private List<Levels.Server> servers(List<Heard> heard) {
    Stream<Levels.Server> silent =
        authority.directory().servers().stream()
            .filter(
                listed ->
                    heard.stream()
                        .noneMatch(
                            it ->
                                it.server.role() == listed.role()
                                    && it.server.subject().equals(listed.subject())))
            .map(listed -> Levels.Server.newBuilder().setName(listed.subject().name()).build());
    return Stream.concat(
            fellows.hosts().stream(),
            Stream.concat(heard.stream().map(Heard::said), silent)
                .distinct()
                .sorted(Comparator.comparing(Levels.Server::getName)))
        .toList();
  }

  static Levels.Server describe(String name, String release, Level supported) {
    return Levels.Server.newBuilder()
        .setName(name)
        .setRelease(release)
        .setSupported(supported.number())
        .build();
  }
}
