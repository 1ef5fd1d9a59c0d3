package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.get;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.chainmail.client.Credentials;
import org.chainmail.client.Device;
import org.chainmail.client.Summary;
import org.chainmail.client.sqlite.SqliteStore;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class NameSearchTest {
  @RegisterExtension final Hospital hospital = new Hospital();

  @Test
  void aTitleFindsAllThatBearItEvenIfItWasLearnedAfterTheLastSearch(@TempDir Path folder)
      throws IOException {
    Device ann = hospital.device("ann");
    ConversationId earlier = get(ann.create("Ward 7", List.of(hospital.device("ben").user()))).id();
    get(ann.create("Ward 8", List.of(hospital.user("ben"))));
    ann.suspend();

    Credentials tablet = hospital.enrol("ann");
    Device second = hospital.open(tablet, new SqliteStore(folder.resolve("db"), new byte[32]));
    eventually(() -> get(second.conversationIds()).size() == 2);
    get(second.conversationsNamed("Ward 7"));
    ann.resume();
    ConversationId later = get(ann.create("Ward 7", List.of())).id();

    eventually(() -> named(second, "Ward 7").equals(List.of(earlier, later)));
    assertThat(named(second, "Ward")).isEmpty();
    assertThat(named(second, later.toString().substring(0, 12))).containsExactly(later);
  }

  private static List<ConversationId> named(Device device, String name) {
    return get(device.conversationsNamed(name)).stream().map(Summary::id).toList();
  }
}
