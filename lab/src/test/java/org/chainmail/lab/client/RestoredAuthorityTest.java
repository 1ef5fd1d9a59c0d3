package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.saved;
import static org.chainmail.lab.client.Hospital.summary;
import static org.chainmail.lab.client.Hospital.texts;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.directory.AuthorityClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Every copy of the directory is lost, and the authority starts from its backup. */
class RestoredAuthorityTest {
  @RegisterExtension final Hospital hospital = new Hospital(RestoredAuthorityTest.class);

  @Test
  void devicesHandBackTheRevocationsThatTheBackupLacksAndGoOn() throws IOException {
    LocalCluster cluster = hospital.cluster();
    Device ann = hospital.device("ann");
    Device ben = hospital.device("ben");
    UserId early = hospital.enrol("early").signer().certificate().subject();
    UserId late = hospital.enrol("late").signer().certificate().subject();
    Conversation ward = found(ann, ben);
    saved(ward.add(early));
    Path file = cluster.authorityServer().dataDir().resolve("directory");
    byte[] backup = Files.readAllBytes(file);
    hospital.order(authority -> authority.revokeLeaver(early));
    eventually(() -> !summary(ann, ward).members().containsKey(early));
    List.of(ann, ben).forEach(Device::suspend);

    cluster.kill();
    Files.write(file, backup);
    for (Server server : cluster.servers()) {
      if (!server.equals(cluster.authorityServer())) {
        MoreFiles.deleteRecursively(
            server.dataDir().resolve("directory"), RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
    cluster.start();
    // The two lists are now as long as each other.
    hospital.order(authority -> authority.revokeLeaver(late));
    List.of(ann, ben).forEach(Device::resume);

    try (AuthorityClient authority = cluster.connectToAuthority()) {
      eventually(() -> authority.person(early).orElseThrow().getLeft());
      assertThat(authority.certificates(early)).isEmpty();
    }
    saved(ward.send("stop dose"));
    assertThat(texts(ben, ward)).containsExactly("stop dose");
  }
}
