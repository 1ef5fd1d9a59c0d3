package org.chainmail.relay.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.Ticker;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.chainmail.consensus.Cluster;
import org.chainmail.relay.peer.Following;
import org.chainmail.relay.peer.PeerMessage;
import org.chainmail.relay.trace.Trace;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShardRouteTest {
  private final List<PeerMessage> sent = new ArrayList<>();
  private Consumer<PeerMessage> link = sent::add;
  private final Cluster cluster =
      Reflection.newProxy(
          Cluster.class,
          (_, _, nodeAndMessage) -> {
            link.accept((PeerMessage) nodeAndMessage[1]);
            return true;
          });
  private final MeterRegistry meters = new SimpleMeterRegistry();
  private final Sessions sessions = new Sessions(cluster);
  private final GatewayLoops loops =
      new GatewayLoops(
          new EmbeddedChannel().eventLoop(),
          _ -> route(),
          1,
          new Random(1),
          meters,
          Trace.unread());
  private final ShardRoute route =
      new ShardRoute(0, cluster, sessions, loops, Ticker.newMockTicker(), new Random(1), meters);

  @BeforeEach
  void followTheFirstLeader() {
    List.of("n1", "n2", "n3").forEach(sessions::onLinkUp);
    route.follow("n1");
    route.onFollowing("n1", goingOnAfter(10));
  }

  @Test
  void sendsLeaveAsSoonAsTheLeaderAnswersHoweverFarBehindItsPushesAre() {
    route.follow("n2");
    route.onPushes("n1", 11);
    assertThat(route.isFollowing()).isFalse();

    route.onFollowing("n2", goingOnAfter(10));
    assertThat(route.isFollowing()).isTrue();
  }

  @Test
  void pushesThatComeAheadOfTheAnswerMoveNoPosition() {
    route.follow("n2");
    route.onPushes("n2", 30);
    route.onPushes("n2", 31);

    route.follow("n3");

    assertThat(sent.getLast().getFollow().getAfter()).isEqualTo(10);
  }

  @Test
  void thoseBehindItDo() {
    route.follow("n2");
    route.onPushes("n2", 30);
    route.onFollowing("n2", goingOnAfter(29));
    route.onPushes("n2", 31);

    route.follow("n3");

    assertThat(sent.getLast().getFollow().getAfter()).isEqualTo(31);
  }

  @Test
  void aLeaderOnANewLinkIsNotFollowedBeforeItKnowsTheDevices() {
    sent.clear();
    link =
        message -> {
          if (message.hasPresence()) {
            route.follow("n4"); // As the gateway's tick may, on another thread.
          }
          sent.add(message);
        };

    sessions.onLinkUp("n4");

    assertThat(sent.getFirst().hasPresence()).isTrue();
  }

  private ShardRoute route() {
    return route;
  }

  private static Following goingOnAfter(long position) {
    return Following.newBuilder().setPosition(position).setComplete(true).build();
  }
}
