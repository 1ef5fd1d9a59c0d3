package org.chainmail.device.content;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.chainmail.client.MembershipChange;
import org.chainmail.device.TestAuthority;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TranscriptPartsTest {
  @ParameterizedTest
  @CsvSource({
    "false, false, added ben",
    "false, true, added ben as admin",
    "true, true, made ben admin",
    "true, false, made ben a plain member"
  })
  void aChangeOfRightsIsToldFromAnAddition(boolean wasMember, boolean admin, String words) {
    UserId ben = new UserId("ben");
    MembershipChange change =
        new MembershipChange(
            new ConversationId(0, Hash.ZERO),
            1,
            Hash.ZERO,
            new TestAuthority()
                .certify(
                    new Certificate.Claims(
                        Role.DEVICE, new UserId("ada"), "ada", new byte[32], new byte[32])),
            List.of(),
            List.of(new Control.Seat(ben, admin)),
            wasMember ? List.of(ben) : List.of(),
            MembershipChange.Cause.CHOSEN,
            "");

    assertThat(TranscriptParts.describe(change, UserId::name)).isEqualTo(words);
  }
}
