package org.chainmail.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendId;
import org.chainmail.client.crypto.WrappingKey;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.Failure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What does not get through is tried in smaller pieces, and never repeated unchanged for ever. */
class BacklogTest {
  private final TestWard ward = new TestWard(1);
  private final TestDevice feed = ward.enrol("feed");
  private final TestDevice nurse = ward.enrol("nurse");

  @ParameterizedTest
  @ValueSource(ints = {300, 3000, 8000, 100_000})
  void whateverWouldLandAloneLandsFromABacklog(int largest) {
    ConversationId id = ward.found(feed, nurse);
    Random random = new Random(largest);
    List<String> reports =
        IntStream.range(0, 70).mapToObj(i -> i + "x".repeat(random.nextInt(largest))).toList();
    ward.relay.loses = frame -> frame.getSerializedSize() > largest + 5000;

    feed.cutOff();
    reports.forEach(report -> feed.send(id, report));
    feed.reachable = true;
    ward.pass(Duration.ofMinutes(2));

    assertThat(nurse.texts.size()).isEqualTo(reports.size());
    assertThat(nurse.texts).isEqualTo(reports);
  }

  @Test
  void aNewKeyThatDoesNotGetThroughHoldsUpNoMessage() {
    ConversationId id = ward.found(feed, nurse);
    ward.skip(Duration.ofDays(8));
    ward.pass(Duration.ofMinutes(1));
    ward.pushHead(ward.authorityMillis());
    ward.relay.received.clear();
    ward.relay.loses = frame -> frame.getAppend().getWrapsCount() > 0;

    feed.send(id, "first");
    ward.pass(Duration.ofSeconds(2));
    feed.send(id, "second");
    ward.pass(Duration.ofMinutes(1));

    assertThat(ward.relay.received).anyMatch(ward.relay.loses);
    assertThat(nurse.texts).containsExactly("first", "second");
  }

  @Test
  void aWardWhoseDevicesDoNotFitInOneAnswerGoesOnWhenAMemberLeaves() {
    List<UserId> members = new ArrayList<>(List.of(nurse.user()));
    for (int i = 0; i < 300; i++) {
      byte[] key = new WrappingKey(ward.authority.secret()).publicKey();
      ward.relay.enrolled.add(ward.authority.newSigner(Role.DEVICE, "u" + i, key).certificate());
      members.add(new UserId("u" + i));
    }
    feed.step(
        () ->
            feed.core.found(
                NewConversation.of("All", members), feed.core.newSendId(), SendWatcher.NONE));
    ward.settle();
    ConversationId id = nurse.call(DeviceCore::conversationIds).getFirst();
    feed.onTheWay =
        frame ->
            Optional.of(
                frame.getDirectory().getCertificatesCount() > 200
                    ? frame.toBuilder()
                        .setFailure(Failure.newBuilder().setReason(Failure.Reason.MALFORMED))
                        .build()
                    : frame);

    nurse.step(
        () ->
            nurse
                .core
                .conversation(id)
                .changeMembers(
                    List.of(nurse.user()), List.of(), nurse.core.newSendId(), SendWatcher.NONE));
    ward.settle();
    SendId send = feed.send(id, "still here");
    ward.pass(Duration.ofMinutes(1));

    assertThat(feed.outcomes.get(send)).isInstanceOf(Outcome.Saved.class);
  }
}
