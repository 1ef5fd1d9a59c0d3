package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Device;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Summary;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two admins have continued one ward, from branches on which the other was no admin. */
@Tag("release")
class RivalsIT {
  @Test
  void sendersAreWarnedUntilOneIsRetiredAndTheTitleThenLeadsToTheOther(@TempDir Path folder)
      throws IOException {
    try (Ward ward = new Ward(folder)) {
      ward.up();
      ward.enroll("alice", "bob");
      String old = ward.create("alice", "Ward 7", "bob");
      ward.as("alice", "add", old, "bob", "--admin").succeeds();
      ward.as("bob", "send", old, "hello").succeeds();
      String hers = continueAlone(ward, "alice", old);
      String his = continueAlone(ward, "bob", old);
      assertThat(ward.as("bob", "send", his, "give dose").succeeds().err())
          .contains("continued twice", hers.substring(0, 12), "run by alice");

      ward.as("alice", "rename", old, "Frozen").succeeds(); // As no real fork has stopped it.
      ward.as("bob", "retire", his).succeeds();
      ward.as("alice", "send", hers, "we go on here").succeeds();
      ward.as("bob", "read", "Ward 7").succeeds();

      assertThat(ward.as("bob", "send", "Ward 7", "stop dose").succeeds().err())
          .doesNotContain("continued twice");
      assertThat(Ward.texts(ward.read("alice", hers)))
          .containsExactly("we go on here", "stop dose");
      assertThat(ward.as("alice", "retire", hers).exitsWith(Exit.ERROR).err())
          .contains("cannot be retired");
    }
  }

  private static String continueAlone(Ward ward, String admin, String old) throws IOException {
    try (Device device = Device.at(ward.home(admin)).open()) {
      Summary frozen = device.conversation(ConversationId.parse(old)).catchUp().join();
      Control.Predecessor cited =
          new Control.Predecessor(
              frozen.id(),
              frozen.head(),
              Hash.ZERO,
              Optional.empty(),
              Control.Predecessor.Terms.SOLE);
      List<Control.Seat> seats =
          frozen.members().keySet().stream().map(user -> new Control.Seat(user, false)).toList();
      Outcome founded =
          device
              .found(new NewConversation(frozen.title(), seats, Optional.of(cited)))
              .join()
              .settled()
              .join();
      return ((Outcome.Saved) founded).receipt().conversation().toString();
    }
  }
}
