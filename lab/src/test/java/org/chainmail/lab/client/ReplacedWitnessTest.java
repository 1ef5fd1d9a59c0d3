package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.saved;
import static org.chainmail.lab.client.Hospital.summary;

import com.google.common.net.HostAndPort;
import io.netty.channel.Channel;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.client.Conversation;
import org.chainmail.client.Credentials;
import org.chainmail.client.Device;
import org.chainmail.client.Send;
import org.chainmail.client.Status;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.Ports;
import org.chainmail.wire.transport.Route;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ReplacedWitnessTest {
  @RegisterExtension final Hospital hospital = new Hospital(ReplacedWitnessTest.class);

  @Test
  void aDeviceGoesByTheAuthoritysListOnceItsWitnessHasGone() throws IOException {
    LocalCluster cluster = hospital.cluster();
    Credentials keys = hospital.enrol("ann");
    HostAndPort gone = HostAndPort.fromParts("127.0.0.1", Ports.free());
    WayToWitnesses way = new WayToWitnesses();
    Credentials outdated =
        new Credentials(
            keys.signer(), keys.wrappingKey(), keys.anchor(), keys.relays(), List.of(gone));
    Device ann = hospital.open(Device.with(outdated, new MemoryStore()).route(way));
    Device bob = hospital.device("bob");
    Device cleo = hospital.device("cleo");
    Conversation ward = found(ann, bob, cleo, hospital.device("dan"));

    saved(ward.remove(bob.user()));
    eventually(() -> hearsAWitness(ann, ward));

    way.cut();
    Send removal = ward.remove(cleo.user());
    eventually(() -> summary(ann, ward).status().waitingFor().contains(Status.Wait.RECORD));
    assertThat(removal.settled()).isNotDone();

    cluster.witnesses().forEach(Server::kill);
    way.mend();
    Server authority = cluster.authorityServer();
    String listing = Files.readString(authority.config());
    restart(authority, listing.replace("{ name = \"w1\"", "#"));
    saved(removal);

    restart(authority, listing);
    cluster.start(cluster.witnesses());
    eventually(
        () -> {
          ann.suspend();
          ann.resume();
          return hearsAWitness(ann, ward);
        });
  }

  @Test
  void aWitnessWithANewDiskDatesARevocationThatItMissed() {
    LocalCluster cluster = hospital.cluster();
    Device lost = hospital.device("ann");
    Device bob = hospital.device("bob");
    Conversation ward = found(lost, bob);
    bob.suspend();
    saved(ward.send("stop dose"));
    lost.suspend();
    cluster.witnesses().forEach(Server::kill);
    cluster.witnesses().forEach(Server::wipe);
    Hash phone = lost.certificate().id();
    hospital.order(authority -> authority.revoke(lost.user(), phone));
    eventually(() -> cluster.nodes().stream().allMatch(node -> datingsOn(node).length > 0));
    cluster.start(cluster.witnesses());

    bob.resume();

    eventually(() -> get(bob.audit()).revoked().test(phone));
    eventually(() -> Hospital.messages(bob, ward).stream().anyMatch(it -> !it.disowned()));
  }

  /** One device's alone, since nothing is saved unless the nodes reach a witness. */
  private static final class WayToWitnesses implements Route {
    private final List<Channel> channels = new ArrayList<>();
    private boolean isCut;

    @Override
    public synchronized void onAdmitted(Channel channel, ServerRole server) {
      if (server == ServerRole.WITNESS) {
        channels.add(channel);
      }
      if (isCut) {
        cut();
      }
    }

    synchronized void cut() {
      isCut = true;
      channels.forEach(
          channel -> {
            var _ = channel.close();
          });
    }

    synchronized void mend() {
      isCut = false;
    }
  }

  private static String[] datingsOn(Server node) {
    return node.dataDir().resolve("datings").toFile().list();
  }

  private static boolean hearsAWitness(Device device, Conversation ward) {
    return get(device.heads().removals(ward.id())).isPresent();
  }

  private void restart(Server server, String settings) throws IOException {
    server.stop();
    Files.writeString(server.config(), settings);
    hospital.cluster().start(List.of(server));
  }
}
