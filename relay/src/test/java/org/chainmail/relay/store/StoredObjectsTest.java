package org.chainmail.relay.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.relay.Staff;
import org.chainmail.relay.command.BucketChunk;
import org.chainmail.relay.command.Command;
import org.chainmail.relay.command.ObjectStep;
import org.chainmail.relay.command.Operation;
import org.chainmail.wire.relay.PutChunk;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An erasure races a second upload of the same chunk. */
class StoredObjectsTest {
  private static final Hash SCAN = Hash.digest(new byte[] {1});

  private final Staff staff = new Staff();
  private ChainStore store;
  private ConversationId id;

  @BeforeEach
  void eraseAScan(@TempDir Path folder) throws IOException {
    store = new ChainStore(0, folder, new Tuning(64 << 20));
    Entry founding = staff.founding(List.of("alice", "bob"));
    id = founding.header().conversation();
    apply(op().setAppend(staff.run(Head.NONE, founding)));
    upload();
    cite();
    Entry order = staff.control("alice", state(), new Control.Erase(2));
    apply(op().setAppend(staff.run(state().head(), order)));
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void anUploadVoidsAReleaseThatWasProposedBeforeIt() {
    Eraser.eraseOrdered(store);
    assertThat(store.objects().holds(id, SCAN)).isFalse();
    ObjectStep release = new ObjectSweep().releases(store, 1).getFirst();

    upload();
    apply(op().setObjectStep(release));

    assertThat(store.objects().holds(id, SCAN)).isTrue();
    assertThat(new ObjectSweep().deletions(store, Long.MAX_VALUE)).isEmpty();
  }

  @Test
  void aReplicaThatErasesBetweenTheUploadAndItsMessageReleasesNothing() {
    upload();
    Eraser.eraseOrdered(store);
    cite();

    assertThat(store.objects().holds(id, SCAN)).isTrue();
    assertThat(new ObjectSweep().releases(store, 1)).isEmpty();
  }

  @Test
  void aChunkThatWentToTheReplicasInsteadIsNotLookedForInTheBucket() {
    byte[] chart = {1, 2, 3};
    Hash digest = Hash.digest(chart);
    apply(
        op().setUser("alice")
            .setBucketChunk(BucketChunk.newBuilder().setObject(store.objects().of(id, digest))));
    apply(
        op().setUser("alice")
            .setChunk(
                PutChunk.newBuilder()
                    .setConversation(Protos.bytes(id))
                    .setData(Protos.bytes(chart))));
    Entry message = staff.message("alice", state(), "see the chart");
    apply(op().setAppend(staff.run(state().head(), message).addChunks(Protos.bytes(digest))));

    assertThat(new RecentObjects(store).lastSaved()).isEmpty();
  }

  private void upload() {
    BucketChunk.Builder chunk = BucketChunk.newBuilder().setObject(store.objects().of(id, SCAN));
    apply(op().setUser("alice").setBucketChunk(chunk));
  }

  private void cite() {
    Entry message = staff.message("alice", state(), "see the scan");
    apply(op().setAppend(staff.run(state().head(), message).addChunks(Protos.bytes(SCAN))));
  }

  private ChainState state() {
    return store.chain(id).state();
  }

  private void apply(Operation.Builder operation) {
    Command command = Command.newBuilder().addOperations(operation).build();
    Transaction.apply(
        store, store.appliedPosition() + 1, List.of(ParsedCommand.unjudged(command)), _ -> false);
  }

  private static Operation.Builder op() {
    return Operation.newBuilder();
  }
}
