package org.chainmail.relay.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.chainmail.protocol.ChainRules;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Verdict;
import org.chainmail.relay.Staff;
import org.chainmail.relay.command.Command;
import org.chainmail.relay.command.Operation;
import org.chainmail.relay.peer.Presence;
import org.chainmail.relay.store.ChainStore;
import org.chainmail.relay.store.Landed;
import org.chainmail.relay.store.ParsedCommand;
import org.chainmail.relay.store.Saved;
import org.chainmail.relay.store.Transaction;
import org.chainmail.relay.store.Tuning;
import org.chainmail.wire.relay.Append;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AudiencesTest {
  @Test
  void aWardsAudienceGainsANewcomerAndLosesARemovedMember() {
    Staff staff = new Staff();
    Whereabouts whereabouts = new Whereabouts();
    Audiences audiences = new Audiences(whereabouts);
    Entry founding = staff.founding(IntStream.range(0, 40).mapToObj(i -> "nurse" + i).toList());
    ChainState ward = after(ChainState.empty(founding.header().conversation()), founding);
    int early = whereabouts.enrol("nurse1");
    assertThat(recipients(audiences, ward, List.of())).containsExactly(early);

    int late = whereabouts.enrol("nurse2");
    assertThat(recipients(audiences, ward, List.of())).containsExactly(early, late);

    ward = after(ward, staff.removal("nurse0", ward, "nurse1"));
    assertThat(recipients(audiences, ward, List.of(new UserId("nurse1"))))
        .containsExactly(late, early);
    assertThat(recipients(audiences, ward, List.of())).containsExactly(late);
  }

  @Test
  void aLostGatewayTakesOnlyItsOwnConnections() {
    Whereabouts whereabouts = new Whereabouts();
    whereabouts.update("g1", arrival("ann"));
    whereabouts.update("g2", arrival("ben"));
    whereabouts.update("g1", arrival("ben"));

    whereabouts.forget("g1");
    assertThat(whereabouts.isOnline(new UserId("ann"))).isFalse();
    assertThat(whereabouts.isOnline(new UserId("ben"))).isTrue();

    whereabouts.forget("g2");
    assertThat(whereabouts.isOnline(new UserId("ben"))).isFalse();
  }

  @Test
  void aFollowerSeesEveryChangeOfAWardsMembers(@TempDir Path folder) throws IOException {
    Staff staff = new Staff();
    Whereabouts whereabouts = new Whereabouts();
    Audiences audiences = new Audiences(whereabouts);
    int stays = whereabouts.enrol("nurse1");
    int leaves = whereabouts.enrol("nurse2");
    Entry founding = staff.founding(IntStream.range(0, 40).mapToObj(i -> "nurse" + i).toList());
    ChainState empty = ChainState.empty(founding.header().conversation());
    ChainState ward = after(empty, founding);
    List<Saved> run = List.of(new Saved(ward.conversation(), 1, 1, List.of(), 0));
    try (ChainStore store = new ChainStore(0, folder.resolve("store"), new Tuning(16 << 20))) {
      apply(store, staff.run(empty.head(), founding));
      assertThat(audiences.ofStored(List.of(run.getFirst().conversation()), store).getFirst())
          .containsExactly(stays, leaves);

      var swap =
          new Control.Members(
              List.of(new UserId("nurse2")), List.of(new Control.Seat(new UserId("porter"), true)));
      apply(store, staff.run(ward.head(), staff.control("nurse0", ward, swap)));
      assertThat(audiences.ofStored(List.of(run.getFirst().conversation()), store).getFirst())
          .containsExactly(stays);

      int joins = whereabouts.enrol("porter");
      assertThat(audiences.ofStored(List.of(run.getFirst().conversation()), store).getFirst())
          .containsExactly(stays, joins);
    }
  }

  private static void apply(ChainStore store, Append.Builder run) {
    Command command =
        Command.newBuilder().addOperations(Operation.newBuilder().setQuietAppend(run)).build();
    Transaction.apply(
        store, store.appliedPosition() + 1, List.of(ParsedCommand.unjudged(command)), _ -> false);
  }

  private static int[] recipients(Audiences audiences, ChainState state, List<UserId> removed) {
    return audiences
        .ofLanded(List.of(new Landed(Head.NONE, List.of(), state, removed, List.of())))
        .getFirst();
  }

  private static Presence arrival(String user) {
    return Presence.newBuilder().addArrived(Presence.Connection.newBuilder().setUser(user)).build();
  }

  private static ChainState after(ChainState state, Entry entry) {
    return ((Verdict.Extends) ChainRules.extendUnsigned(state, entry, _ -> Hash.ZERO)).state();
  }
}
