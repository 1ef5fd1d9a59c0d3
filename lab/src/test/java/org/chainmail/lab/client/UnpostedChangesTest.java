package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.saved;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Refusal;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.cluster.ClusterAdmin;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.lab.chaos.faults.Disks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** No device tells a witness of a change, and then a restore loses it. */
class UnpostedChangesTest {
  @RegisterExtension final Hospital hospital = new Hospital(UnpostedChangesTest.class);

  @Test
  void aRemovalAndAHoldThatWereShownStandThoughEveryServerDiedAtOnce(@TempDir Path backups)
      throws IOException {
    LocalCluster cluster = hospital.cluster();
    Device doctor =
        hospital.open(Hospital.withoutWitness(hospital.enrol("doctor")), new MemoryStore());
    Device sister = hospital.device("sister");
    Device nurse = hospital.device("nurse");
    Conversation ward = found(doctor, sister, nurse);
    Device keeper =
        hospital.open(Hospital.withoutWitness(hospital.enrol("keeper")), new MemoryStore());
    hospital.order(authority -> authority.nameKeeper(Optional.of(keeper.user()), false));
    eventually(() -> Hospital.summary(sister, ward).charter().isKeeper(keeper.user()));
    long evidence = saved(ward.send("evidence")).index();
    Hospital.summary(keeper, ward);
    sister.suspend();
    nurse.suspend();
    try (ClusterAdmin admin = new ClusterAdmin(cluster.operator())) {
      for (Server node : cluster.nodes()) {
        String to = backups.resolve(node.name()).toString();
        admin.send(
            List.of(node.address()),
            ClusterCommand.newBuilder().setBackupTo(to).build(),
            Hospital.PATIENCE);
      }
    }

    saved(keeper.conversation(ward.id()).hold(true));
    var _ = ward.remove(nurse.user());
    eventually(() -> !get(ward.summary()).members().containsKey(nurse.user()));
    cluster.witnesses().forEach(Server::kill);
    cluster.nodes().forEach(Server::kill);
    doctor.suspend();
    keeper.suspend();
    for (Server node : cluster.nodes()) {
      Disks.copy(backups.resolve(node.name()), node.dataDir());
    }
    cluster.start();
    cluster.command(ClusterCommand.newBuilder().setGrowToShards(4).build());
    eventually(() -> cluster.awaitReady().getShardsCount() == 4);
    hospital.order(authority -> authority.announceRestore(Map.of(0, 3, 1, 3, 2, 3)));
    sister.resume();
    nurse.resume();
    eventually(() -> Hospital.summary(sister, ward).restore().isPresent());

    saved(sister.conversation(ward.id()).send("not for the nurse"));

    assertThat(Hospital.summary(sister, ward).status().missing()).isPresent();
    Conversation next =
        sister.conversation(Hospital.summary(sister, ward).successor().orElseThrow());
    assertThat(get(next.catchUp()).members())
        .containsOnlyKeys(doctor.user(), sister.user(), keeper.user());
    assertThat(Hospital.texts(nurse, ward)).doesNotContain("not for the nurse");
    assertThat(Hospital.texts(nurse, next)).isEmpty();
    assertThat(get(sister.conversation(ward.id()).eraseBefore(evidence + 1).settled()))
        .isEqualTo(Hospital.refused(Refusal.ON_HOLD));
  }
}
