package org.chainmail.relay.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.chainmail.protocol.MalformedException;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.api.Test;

class TraceTest {
  private final Random random = new Random(1);
  private final Trace trace = new Trace(() -> 5_000_000, 6, 4);

  private ByteString bytes(int size) {
    byte[] bytes = new byte[size];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  private TracePage page(TraceQuery.Of of, long from) {
    TraceQuery query = TraceQuery.newBuilder().setOf(of).setFrom(from).build();
    return TracePages.answer(trace, query.toByteString(), Runnable::run).join();
  }

  @Test
  void aDeliveryHasTheKeysOfItsEntriesWhichAreTheStartsOfTheirSignatures() {
    for (int count = 0; count < 40; count++) {
      List<ByteString> entries =
          IntStream.range(0, count).mapToObj(_ -> bytes(64 + random.nextInt(400))).toList();
      Delivery.Builder delivery =
          Delivery.newBuilder().setConversation(bytes(34)).addAllEntries(entries);
      RelayFrame frame =
          RelayFrame.newBuilder()
              .setRequest(count % 2)
              .setDelivery(delivery.setReceipt(bytes(200)))
              .build();
      long[] expected =
          entries.stream()
              .mapToLong(it -> ByteBuffer.wrap(it.toByteArray()).getLong(it.size() - 64))
              .toArray();

      assertThat(TraceKeys.of(entries)).isEqualTo(expected);
      assertThat(TraceKeys.inFrame(frame.toByteString())).isEqualTo(expected);
      assertThat(TraceKeys.inFrame(frame.toByteString().substring(0, 20))).isEmpty();
    }
  }

  @Test
  void anEntryThatIsTooShortHasAKeyAllTheSame() {
    assertThat(TraceKeys.of(bytes(63))).isZero();
  }

  @Test
  void theSampleOutlastsTheRestAndAPageSaysWhatIsForgotten() {
    trace.stampAt(2_000_000, Step.PROPOSED, LongStream.range(0, 200).toArray());

    TracePage all = page(TraceQuery.Of.ALL_ENTRIES, 0);
    assertThat(all.getKeysList()).isEqualTo(LongStream.range(136, 200).boxed().toList());
    assertThat(all.getFirst()).isEqualTo(136);
    assertThat(all.getAgeMicrosList()).containsOnly(3_000L);
    assertThat(page(TraceQuery.Of.ALL_ENTRIES, 198).getKeysList()).containsExactly(198L, 199L);
    assertThat(page(TraceQuery.Of.ALL_ENTRIES, all.getNext()).getKeysList()).isEmpty();
    assertThat(page(TraceQuery.Of.THE_SAMPLE, 0).getKeysList())
        .isEqualTo(LongStream.range(0, 200).filter(TraceKeys::isSampled).boxed().toList());
  }

  @Test
  void aReaderFromBeforeARestartBeginsAgain() {
    trace.stamp(Step.PROPOSED, new long[] {7});

    assertThat(page(TraceQuery.Of.ALL_ENTRIES, 1_000).getKeysList()).containsExactly(7L);
  }

  @Test
  void onlyTheFirstPushToLeaveIsStamped() {
    Runnable leaving = trace.onApplied(new long[] {7});
    leaving.run();
    leaving.run();

    assertThat(page(TraceQuery.Of.ALL_ENTRIES, 0).getStepsList())
        .containsExactly(Step.APPLIED.number(), Step.WITNESSED.number());
  }

  @Test
  void aStampThatIsBeingWrittenOverIsNeverReadAsAMixOfTwo() {
    StampRing ring = new StampRing(2);
    var writing =
        CompletableFuture.runAsync(
            () ->
                LongStream.range(0, 3_000_000).forEach(i -> ring.add(i, Step.WRITTEN, i, i, null)));
    List<StampRing.Stamp> mixed = new ArrayList<>();
    while (!writing.isDone()) {
      ring.read(
          ring.first(),
          ring.end(),
          stamp -> {
            if (stamp.key() != stamp.nanos() || stamp.key() != stamp.recipient()) {
              mixed.add(stamp);
            }
          });
    }

    assertThat(mixed).isEmpty();
  }

  @Test
  void aQueryThatDoesNotParseIsMalformed() {
    assertThatThrownBy(() -> TracePages.answer(trace, ByteString.fromHex("ff"), Runnable::run))
        .isInstanceOf(MalformedException.class);
  }
}
