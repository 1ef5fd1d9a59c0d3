package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.saved;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.chainmail.client.Conversation;
import org.chainmail.client.Credentials;
import org.chainmail.client.Device;
import org.chainmail.client.Send;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.cluster.Server;
import org.chainmail.lab.chaos.faults.Disks;
import org.chainmail.protocol.Certificate;
import org.chainmail.wire.identity.Identity;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class WitnessTroubleTest {
  @RegisterExtension final Hospital hospital = new Hospital(WitnessTroubleTest.class);

  @Test
  @Order(1)
  void oneWithAFullDiskStopsAndKeepsWhatItHad() {
    Server witness = witness();
    Device ann = hospital.device("ann");
    Device bob = hospital.device("bob");
    Conversation ward = found(ann, bob, hospital.device("cleo"));
    saved(ward.remove(bob.user()));

    assertThat(Disks.fill(witness.pid().orElseThrow())).isTrue();
    Send stop = ward.send("stop dose");
    eventually(() -> !witness.isUp());
    hospital.cluster().start(List.of(witness));
    saved(stop);
    eventually(() -> get(ann.heads().removals(ward.id())).isPresent());
    assertThat(get(ann.heads().removals(ward.id())).orElseThrow()).hasSize(1);
    assertThat(witness.dataDir().resolve("heads.damaged-1")).doesNotExist();
  }

  @Test
  @Order(2)
  void aDeviceLeavesOneThatIsOffTheListThoughItStillAnswers() throws IOException {
    Credentials keys = hospital.enrol("ann");
    Server authority = hospital.cluster().authorityServer();
    String listing = Files.readString(authority.config());
    try {
      restart(authority, listing.replace("{ name = \"w1\"", "#"));
      eventually(() -> witness().whyNotReady().orElse("").contains("not on the authority's list"));
      Device ann = hospital.open(keys, new MemoryStore());
      Conversation ward = get(ann.create("Ward 7", List.of()));
      saved(ward.send("good morning"));

      assertThat(get(ann.heads().removals(ward.id())))
          .as("what a witness that is off the list answers")
          .isEmpty();
    } finally {
      restart(authority, listing);
    }
  }

  @Test
  @Order(3)
  void oneWhoseKeyIsRevokedSaysThatItIsNotReady() throws IOException {
    Certificate key = Identity.load(witness().identityDir()).certificate();
    eventually(() -> witness().whyNotReady().isEmpty());

    try (var authority = hospital.cluster().connectToAuthority()) {
      authority.revoke(key.subject(), key.id());
    }

    eventually(() -> witness().whyNotReady().orElse("").contains("its key is revoked"));
  }

  private Server witness() {
    return hospital.cluster().witnesses().getFirst();
  }

  private void restart(Server server, String settings) throws IOException {
    server.stop();
    Files.writeString(server.config(), settings);
    hospital.cluster().start(List.of(server));
  }
}
