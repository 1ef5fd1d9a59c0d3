package org.chainmail.lab.contention;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.client.Device;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.cluster.ClusterPlan;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SparePoliciesTest {
  @ParameterizedTest
  @ValueSource(strings = {"turns", "backoff", "relink"})
  @Timeout(300)
  void everyRacerIsSavedExactlyOnce(String policy, @TempDir Path folder) throws Exception {
    ClusterPlan plan =
        ClusterPlan.ofNodes(1).withReplicas(1).withNodeSettings("contention = \"" + policy + "\"");
    try (LocalCluster cluster = LocalCluster.create(folder.resolve("cluster"), plan);
        Closer devices = Closer.create()) {
      cluster.start();
      List<Device> racers = new ArrayList<>();
      for (String user : List.of("ann", "ben", "cat", "dan")) {
        cluster.enroll(user, folder.resolve(user));
        racers.add(Device.open(folder.resolve(user)));
        devices.register(racers.getLast()::close);
      }
      List<UserId> others = racers.stream().skip(1).map(Device::user).toList();
      Send founding = racers.getFirst().found(NewConversation.ofAdmins("Ward 7", others)).get();
      assertThat(founding.settled().get()).isInstanceOf(Outcome.Saved.class);
      ConversationId ward = founding.conversation().id();

      for (int race = 0; race < 5; race++) {
        List<Send> sends = racers.stream().map(d -> d.conversation(ward).send("dose")).toList();
        assertThat(sends).allMatch(send -> send.settled().join() instanceof Outcome.Saved);
      }

      founding.conversation().catchUp().get();
      assertThat(founding.conversation().last(100).get()).hasSize(20);
    }
  }
}
