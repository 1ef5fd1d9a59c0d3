package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.saved;
import static org.chainmail.lab.client.Hospital.texts;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.cluster.ClusterException;
import org.chainmail.cluster.ClusterPlan;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.consensus.admin.NodeStatus;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.admin.ShardStatus;
import org.chainmail.wire.transport.Route;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GatewaysAndStoresTest {
  @Test
  void chatGoesOnWithoutOneGatewayAndOneStore(@TempDir Path folder) throws IOException {
    ClusterPlan plan = ClusterPlan.ofNodes(5).withStores(3).withShards(1);
    try (LocalCluster cluster = LocalCluster.create(folder.resolve("cluster"), plan)) {
      cluster.start();
      ShardStatus shard = cluster.awaitSettled().getShards(0);
      assertThat(cluster.gateways()).extracting(Server::name).containsExactly("n4", "n5");
      assertThat(shard.getReplicasList())
          .extracting(ReplicaStatus::getNode)
          .containsExactlyInAnyOrder("n1", "n2", "n3");

      Server gateway = cluster.gateways().getFirst();
      eventually(
          () ->
              cluster.statusOf(gateway).getNodesList().stream().filter(NodeStatus::getUp).count()
                  == 5);
      eventually(() -> Files.readString(gateway.log()).contains("Link to n1 is up"));
      assertThat(gateway.log()).content().doesNotContain("Link to n5");

      cluster.enroll("ann", folder.resolve("ann"));
      cluster.enroll("ben", folder.resolve("ben"));
      Hospital.awaitDirectory(cluster);
      Dials dials = new Dials(cluster.nodes());
      try (Device ann = Device.at(folder.resolve("ann")).route(dials).open();
          Device ben = Device.open(folder.resolve("ben"))) {
        Conversation ward = found(ann, ben);
        saved(ward.send("before"));

        dials.dialled.getLast().kill();
        cluster.server(shard.getLeader()).kill();
        saved(ward.send("after"));
        eventually(() -> texts(ben, ward).size() >= 2);
        saved(ben.conversation(ward.id()).send("heard"));

        assertThat(texts(ben, ward)).containsExactly("before", "after", "heard");
        assertThat(dials.dialled).hasSameElementsAs(cluster.gateways());
      }

      cluster.awaitReady();
      cluster.gateways().forEach(Server::kill);
      await()
          .atMost(Hospital.PATIENCE)
          .ignoreException(ClusterException.class)
          .until(() -> !cluster.status().getReady());
    }
  }

  /** Notes each relay node that a device tries to reach. */
  private static final class Dials implements Route {
    final List<Server> dialled = new CopyOnWriteArrayList<>();
    private final List<Server> nodes;

    Dials(List<Server> nodes) {
      this.nodes = nodes;
    }

    @Override
    public void prepare(Channel channel) {
      channel
          .pipeline()
          .addLast(
              new ChannelOutboundHandlerAdapter() {
                @Override
                public void connect(
                    ChannelHandlerContext context,
                    SocketAddress remote,
                    SocketAddress local,
                    ChannelPromise promise) {
                  int port = ((InetSocketAddress) remote).getPort();
                  nodes.stream().filter(node -> node.port() == port).forEach(dialled::add);
                  var _ = context.connect(remote, local, promise);
                }
              });
    }
  }
}
