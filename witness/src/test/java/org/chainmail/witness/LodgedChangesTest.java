package org.chainmail.witness;

import static com.google.common.util.concurrent.MoreExecutors.directExecutor;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.chainmail.frames.Protos;
import org.chainmail.frames.heads.LastingChange;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Statement;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.witness.RosterProof;
import org.chainmail.witness.LodgedChanges.Stored;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LodgedChangesTest {
  @TempDir Path folder;

  @Test
  void aChangeIsKeptUntilBothOwnersHaveIt() throws IOException {
    LodgedChanges changes = new LodgedChanges(folder);
    changes.keep(List.of(changeIn(0)));

    assertThat(passOn(changes, Stored.BY_SOME)).containsExactly(0);
    assertThat(passOn(changes, Stored.BY_SOME)).containsExactly(0);
    assertThat(passOn(new LodgedChanges(folder), Stored.BY_ALL)).containsExactly(0);

    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void thoseThatOneOwnerHasHoldUpNoOtherAndLeaveTogether() throws IOException {
    LodgedChanges changes = new LodgedChanges(folder);
    for (int shard = 0; shard < 20; shard++) {
      changes.keep(List.of(changeIn(shard)));
      assertThat(passOn(changes, Stored.BY_SOME)).contains(shard).hasSizeLessThan(3);
    }

    assertThat(passOn(changes, Stored.BY_ALL)).hasSize(1);
    assertThat(passOn(changes, Stored.BY_ALL)).hasSize(19);
  }

  /** Gives the shards of the changes that the owners were offered. */
  private static List<Integer> passOn(LodgedChanges changes, Stored outcome) {
    List<Integer> offered = new ArrayList<>();
    changes.passOn(
        change -> {
          offered.add(change.conversation().shard());
          return CompletableFuture.completedFuture(outcome);
        },
        directExecutor());
    return offered;
  }

  static LastingChange changeIn(int shard) {
    ConversationId ward = new ConversationId(shard, Hash.ZERO);
    Receipt receipt =
        Receipt.sign(
            new Statement(ward, new Head(1, Hash.ZERO), Hash.ZERO, Hash.ZERO),
            Issuer.generate().newIdentity(Role.RELAY, "n1").signer());
    return new LastingChange(
        ward, RosterProof.newBuilder().setReceipt(Protos.bytes(receipt.encode())).build());
  }
}
