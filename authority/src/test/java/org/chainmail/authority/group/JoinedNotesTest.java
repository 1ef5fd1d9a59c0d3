package org.chainmail.authority.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.chainmail.authority.group.JoinedNotes.Held;
import org.chainmail.authority.hosts.NoteEdit;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.OffDuty;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.UserAttention;
import org.junit.jupiter.api.Test;

class JoinedNotesTest {
  private final SigningKey key = SigningKey.generate(Ed25519.fastest());
  private final NoteEdit off = duty("ada", 1);
  private final NoteEdit back = duty("ada", 2);

  @Test
  void aHostThatWasDownBringsNothingBackThoughItHasMoreNotes() throws IOException {
    Held stale = new Held(9, List.of(off, call("ended"), call("ended too")));
    Held live = new Held(9, List.of(back, call("open")));

    for (List<Held> hosts : Collections2.permutations(List.of(stale, live, live))) {
      assertThat(JoinedNotes.of(hosts)).containsExactlyInAnyOrder(back, call("open"));
    }
  }

  @Test
  void theNewestSignedRecordStandsThoughOnlyAHostWithAShorterDirectoryHasIt() throws IOException {
    Held restored = new Held(9, List.of(off));

    assertThat(JoinedNotes.of(List.of(restored, restored, new Held(5, List.of(back)))))
        .containsExactly(back);
  }

  @Test
  void emptyHostsOutvoteNobody() throws IOException {
    List<Held> hosts =
        List.of(new Held(9, List.of()), new Held(0, List.of()), new Held(5, List.of(call("open"))));

    assertThat(JoinedNotes.of(hosts)).containsExactly(call("open"));
  }

  private NoteEdit duty(String user, long serial) {
    OffDuty signed = OffDuty.issue(new UserId(user), serial, 0, Optional.empty(), key);
    UserAttention.Builder note =
        UserAttention.newBuilder()
            .setUser(user)
            .setSerial(serial)
            .setOffDuty(ByteString.copyFrom(signed.encode()));
    return call(user).toBuilder()
        .setKind("attention")
        .setValue(note.build().toByteString())
        .build();
  }

  private static NoteEdit call(String name) {
    return NoteEdit.newBuilder()
        .setKind("calls")
        .setKey(ByteString.copyFromUtf8(name))
        .setValue(ByteString.EMPTY)
        .build();
  }
}
