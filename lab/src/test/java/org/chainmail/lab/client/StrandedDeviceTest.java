package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.saved;

import com.google.common.net.HostAndPort;
import java.util.List;
import org.chainmail.client.Credentials;
import org.chainmail.client.Device;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.protocol.Level;
import org.chainmail.wire.Ports;
import org.chainmail.wire.relay.RelayAddress;
import org.chainmail.wire.relay.Welcome;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class StrandedDeviceTest {
  @RegisterExtension final Hospital hospital = new Hospital();

  @Test
  void aDeviceWhoseNodesHaveAllBeenReplacedAsksTheAuthorityForTheNewOnes() {
    Credentials keys = hospital.enrol("ann");
    HostAndPort gone = HostAndPort.fromParts("127.0.0.1", Ports.free());
    MemoryStore store = new MemoryStore();
    store.putNote(
        "cluster",
        Welcome.newBuilder()
            .setLevel(Level.NEWEST.number())
            .setShards(1)
            .addRelays(RelayAddress.newBuilder().setHost(gone.getHost()).setPort(gone.getPort()))
            .addAuthority(hospital.cluster().authorityServer().address().toString())
            .build()
            .toByteArray());

    Device ann =
        hospital.open(
            new Credentials(
                keys.signer(), keys.wrappingKey(), keys.anchor(), List.of(gone), List.of()),
            store);

    saved(get(ann.create("Notes", List.of())).send("back again"));
    assertThat(ann.connectionProblem()).isEmpty();
  }
}
