package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.refused;
import static org.chainmail.lab.client.Hospital.saved;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceFolder;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.Send;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.directory.AuthorityClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Changes of members that the chain would take, and that the device refuses to make. */
class SeatingTest {
  @RegisterExtension final Hospital hospital = new Hospital();

  @Test
  void aMistypedNameIsRefusedWhicheverProcessSendsTheFounding(@TempDir Path home) {
    DeviceFolder.create(home, hospital.enrol("ann"));
    Send founding;
    try (Device command = hospital.open(Device.at(home))) {
      get(command.catchUp());
      command.suspend();
      founding = get(command.found(NewConversation.of("Typo", List.of(hospital.user("bbo")))));
    }

    Device app = hospital.open(Device.at(home));

    eventually(() -> !get(app.outcome(founding.id())).orElseThrow().equals(Outcome.PENDING));
    assertThat(get(app.outcome(founding.id()))).contains(refused(Refusal.UNKNOWN_USER));
    assertThat(get(app.conversations())).isEmpty();
  }

  @Test
  void theLastAdminWithADeviceNeitherLeavesNorStepsDown() throws IOException {
    Device ann = hospital.device("ann");
    UserId ben = hospital.device("ben").user();
    UserId leaver = hospital.device("leaver").user();
    Conversation ward = get(ann.create("Ward 7", List.of(ben, leaver)));
    saved(seat(ward, leaver, true));
    try (AuthorityClient authority = hospital.cluster().connectToAuthority()) {
      authority.revokeLeaver(leaver);
    }
    hospital.awaitDirectory();

    assertThat(get(ward.leave().settled())).isEqualTo(refused(Refusal.LAST_ADMIN));
    assertThat(get(seat(ward, ann.user(), false).settled())).isEqualTo(refused(Refusal.LAST_ADMIN));

    saved(seat(ward, ben, true));
    saved(ward.leave());
  }

  @Test
  void theLastMemberMayLeave() {
    saved(get(hospital.device("ann").create("Notes", List.of())).leave());
  }

  private static Send seat(Conversation ward, UserId user, boolean admin) {
    return ward.changeMembers(List.of(), List.of(new Control.Seat(user, admin)));
  }
}
