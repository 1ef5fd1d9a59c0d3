package org.chainmail.lab.client;

import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.saved;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Conversation;
import org.chainmail.client.Credentials;
import org.chainmail.client.Device;
import org.chainmail.client.Trouble;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.Ports;
import org.chainmail.wire.authority.Suspend;
import org.chainmail.wire.transport.Route;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class CutOffFromAuthorityTest {
  @RegisterExtension final Hospital hospital = new Hospital(CutOffFromAuthorityTest.class);

  @Test
  void aNodeLearnsOfASuspensionAndARevocationFromTheOthersAndTellsItsDevices() throws IOException {
    LocalCluster cluster = hospital.cluster();
    Server node = cluster.nodes().getLast();
    Device doctor = servedOnlyBy(node, "doctor");
    Device stolen = servedOnlyBy(node, "nurse");
    Conversation ward = found(doctor, stolen);
    node.stop();
    String authority = cluster.authorityServer().address().toString();
    Files.writeString(
        node.config(),
        Files.readString(node.config()).replace(authority, "127.0.0.1:" + Ports.free()));
    cluster.start(List.of(node));
    saved(ward.send("before"));

    Suspend.Builder suspension = Suspend.newBuilder().addUsers(stolen.user().name());
    hospital.order(it -> it.suspend(suspension));
    eventually(() -> stolen.trouble().equals(Optional.of(Trouble.SUSPENDED)));
    hospital.order(it -> it.suspend(suspension.setUndo(true)));
    eventually(stolen::isOnline);

    Hash phone = stolen.certificate().id();
    hospital.order(it -> it.revoke(stolen.user(), phone));

    eventually(() -> stolen.trouble().equals(Optional.of(Trouble.REVOKED)));
    eventually(() -> get(doctor.audit()).revoked().test(phone));
    saved(ward.send("after"));
  }

  private Device servedOnlyBy(Server node, String name) {
    Credentials keys = hospital.enrol(name);
    Route onlyThere =
        new Route() {
          @Override
          public HostAndPort remap(HostAndPort address) {
            return node.address();
          }
        };
    return hospital.open(
        Device.with(Hospital.withoutWitness(keys), new MemoryStore()).route(onlyThere));
  }
}
