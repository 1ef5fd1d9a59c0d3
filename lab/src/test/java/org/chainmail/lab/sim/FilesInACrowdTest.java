package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.OutgoingFile;
import org.chainmail.device.host.Callback;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.liar.Lie;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.api.Test;

/** A gateway that has too many files tells each when to come back. */
class FilesInACrowdTest extends SimulatedWard {
  private static final Failure COME_BACK =
      Failure.newBuilder().setReason(Failure.Reason.BUSY).setRetryAfterMs(20_000).build();

  private static final OutgoingFile SCAN =
      new OutgoingFile("scan.txt", "text/plain", new byte[100]);

  private final List<Object> ends = new ArrayList<>();

  FilesInACrowdTest() {
    super(1);
  }

  @Test
  void aFileWaitsForTheTurnThatItIsGiven() {
    uploadInACrowd(SCAN);
    world.runFor(Duration.ofSeconds(70));
    assertThat(ends).isEmpty();

    doctor.setLie(ServerRole.RELAY, List::of);
    world.runFor(Duration.ofMinutes(1));

    assertThat(ends).singleElement().isInstanceOf(Attachment.class);
  }

  @Test
  void butNotForEver() {
    uploadInACrowd(SCAN);

    world.runFor(Duration.ofMinutes(3));

    assertThat(ends).singleElement().asString().contains("too busy for files");
  }

  @Test
  void norOnceTheRelayHasGone() {
    uploadInACrowd(SCAN);
    settle();

    site.relay().nodes().forEach(node -> node.machine().kill());
    world.runFor(Duration.ofSeconds(70));

    assertThat(ends).singleElement().asString().contains("did not answer");
  }

  @Test
  void whoeverSendsAnUrgentOneIsSoonTold() {
    uploadInACrowd(SCAN.withUrgency(true));

    world.runFor(Duration.ofSeconds(31));

    assertThat(ends).singleElement().asString().contains("too busy for files");
  }

  private void uploadInACrowd(OutgoingFile scan) {
    doctor.setLie(
        ServerRole.RELAY,
        bytes -> {
          RelayFrame frame = Lie.parse(bytes);
          return List.of(
              answersAnUpload(frame)
                  ? frame.toBuilder().setFailure(COME_BACK).build().toByteArray()
                  : bytes);
        });
    Callback<Attachment> done = Callback.of(ends::add, why -> ends.add(why.getMessage()));
    doctor.run(it -> it.conversation(ward).chunks().upload(scan, done));
  }

  private static boolean answersAnUpload(RelayFrame frame) {
    return frame.hasDone() && frame.getRequest() > 1; // The first is kept for pings.
  }
}
