package org.chainmail.witness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.chainmail.frames.LodgementFrame;
import org.chainmail.frames.LodgementFrame.Care;
import org.chainmail.frames.keeping.KeeperFrames;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Role;
import org.chainmail.storage.Changes;
import org.chainmail.storage.Database;
import org.chainmail.storage.RocksDatabase;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.monitor.SyncTimes;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.witness.KeeperRequest;
import org.chainmail.wire.witness.Lodgements;
import org.chainmail.wire.witness.SignedWord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class LodgementStoreTest {
  private static final ByteString FIRST = ByteString.copyFromUtf8("an early and longer word");
  private static final ByteString LAST = ByteString.copyFromUtf8("the last word");

  private final Certificate node = Issuer.generate().newIdentity(Role.RELAY, "n1").certificate();
  @TempDir Path folder;
  private Duration now = Duration.ZERO;
  private Care care = Care.WRITE;
  private Executor afterReads = Runnable::run;
  private final SyncTimes times = new SyncTimes();
  private final List<Runnable> syncs = new ArrayList<>();
  private boolean levelAllowsOverlap;

  @ParameterizedTest
  @EnumSource(names = {"WRITE", "SYNC"})
  void eachWordIsAcknowledgedAndTheLastOutlivesAnyOneFile(Care asked) throws IOException {
    care = asked;
    assertThat(talk(open(), FIRST, LAST)).hasSize(3).allMatch(Lodgements::getAcknowledges);

    List<Path> files;
    try (Stream<Path> listed = Files.list(folder.resolve("positions"))) {
      files = listed.toList();
    }
    assertThat(files).isNotEmpty();
    for (Path file : files) {
      byte[] whole = Files.readAllBytes(file);
      Files.write(file, new byte[5]);
      assertThat(talk(open()).getFirst().getLodgementsList()).contains(LAST).doesNotContain(FIRST);
      Files.write(file, whole);
    }
  }

  @Test
  void theLastWordCountsWhetherOrNotTheOneBeforeWasSynced() throws IOException {
    int count = 0;
    for (Care next : List.of(Care.WRITE, Care.SYNC, Care.WRITE)) {
      care = next;
      ByteString word = ByteString.copyFromUtf8("word " + count++);
      talk(open(), word);
      assertThat(talk(open()).getFirst().getLodgementsList()).containsExactly(word);
    }
  }

  @Test
  void wordsThatArriveTogetherAreEachAnsweredAfterOneWrite() throws IOException {
    List<Runnable> writes = new ArrayList<>();
    afterReads = writes::add;
    LodgementStore store = open();
    EmbeddedChannel one = new EmbeddedChannel();
    EmbeddedChannel other = new EmbeddedChannel();
    FrameHandler leader = connect(store, one, node);
    lodge(leader, Care.SYNC, ByteString.EMPTY);
    lodge(leader, Care.SYNC, LAST);
    Certificate follower = Issuer.generate().newIdentity(Role.RELAY, "n2").certificate();
    lodge(connect(store, other, follower), Care.SYNC, FIRST);
    assertThat(List.of(saidOn(one), saidOn(other), writes)).allMatch(it -> it.size() == 1);

    writes.getFirst().run();

    assertThat(saidOn(one)).hasSize(2);
    assertThat(saidOn(other)).hasSize(1);
    assertThat(talk(open()).getFirst().getLodgementsList()).containsOnly(FIRST, LAST);
  }

  @Test
  void aWordThatAnEarlierReleaseKeptIsMovedOnce() throws IOException {
    byte[] prefix = Arrays.copyOf(new byte[] {'l'}, WitnessTuning.GROUP_BYTES);
    byte[] key = new Encoder().raw(prefix).name("n1").toBytes();
    try (Database heads = new RocksDatabase(folder.resolve("heads"), WitnessTuning.LAYOUT)) {
      heads.write(Changes.of(WitnessTuning.RECORDS, key, FIRST.toByteArray()));
      open().moveFrom(heads);
      assertThat(talk(open(), LAST).getFirst().getLodgementsList()).containsExactly(FIRST);

      open().moveFrom(heads);
      assertThat(talk(open()).getFirst().getLodgementsList()).containsExactly(LAST);
    }
  }

  @Test
  void aWordThatWasDelayedOnAnOldLinkReplacesNoLaterOne() throws IOException {
    LodgementStore store = open();
    FrameHandler old = connect(store, new EmbeddedChannel(), node);
    talk(store, LAST);

    lodge(old, Care.SYNC, FIRST);

    assertThat(talk(store).getFirst().getLodgementsList()).containsOnly(LAST);
  }

  @Test
  void aLinkThatOutlivedAnotherProcessOfItsNodeIsToldEveryWordBeforeItsNextAnswer()
      throws IOException {
    LodgementStore store = open();
    EmbeddedChannel resumed = new EmbeddedChannel();
    FrameHandler old = connect(store, resumed, node);
    connect(store, new EmbeddedChannel(), node).onPing(); // As a node does once it is greeted.
    Certificate leader = Issuer.generate().newIdentity(Role.RELAY, "n2").certificate();
    lodge(connect(store, new EmbeddedChannel(), leader), Care.SYNC, LAST);

    lodge(old, Care.SYNC, FIRST);
    lodge(old, Care.SYNC, FIRST);

    List<Lodgements> said = saidOn(resumed);
    assertThat(said).map(Lodgements::getAcknowledges).containsExactly(true, false, true, true);
    assertThat(said.get(1).getLodgementsList()).containsExactly(LAST);
  }

  /** The node would take that for a break, and wait for every witness, a dead one too. */
  @Test
  void aNodesLinkForItsLastHeadsIsNotTakenForAnotherProcess() throws IOException {
    LodgementStore store = open();
    talk(store, FIRST);
    EmbeddedChannel forWords = new EmbeddedChannel();
    FrameHandler lodger = connect(store, forWords, node);
    lodger.onPing();
    connect(store, new EmbeddedChannel(), node);

    lodge(lodger, Care.SYNC, LAST);

    assertThat(saidOn(forWords)).map(Lodgements::getAcknowledges).containsExactly(true, true);
  }

  @ParameterizedTest(name = "it pings first: {0}")
  @ValueSource(booleans = {false, true})
  void soIsOneThatHasBeenSilentButNotOneThatKeptPinging(boolean pings) throws IOException {
    LodgementStore store = open();
    EmbeddedChannel resumed = new EmbeddedChannel();
    FrameHandler old = connect(store, resumed, node);
    Certificate leader = Issuer.generate().newIdentity(Role.RELAY, "n2").certificate();
    lodge(connect(store, new EmbeddedChannel(), leader), Care.SYNC, LAST);
    for (int i = 0; i < 5; i++) {
      now = now.plusSeconds(1);
      old.onPing();
    }
    assertThat(saidOn(resumed)).hasSize(1);

    now = now.plusSeconds(3);
    if (pings) {
      old.onPing();
    }
    lodge(old, Care.SYNC, FIRST);

    List<Lodgements> said = saidOn(resumed);
    assertThat(said).map(Lodgements::getAcknowledges).containsExactly(false, true);
    assertThat(said.getFirst().getLodgementsList()).containsExactly(LAST);
  }

  @Test
  void theSecondPingAfterASilenceIsToldHowLongAgoTheLastBeforeItWas() throws IOException {
    EmbeddedChannel channel = new EmbeddedChannel();
    FrameHandler link = connect(open(), channel, node);

    for (int seconds : List.of(1, 1, 5, 1, 1, 1)) {
      now = now.plusSeconds(seconds);
      link.onPing();
    }

    assertThat(saidOn(channel))
        .filteredOn(Lodgements::hasSpan)
        .map(it -> List.of(it.getSpan().getLastPing(), it.getSpan().getMillis()))
        .containsExactly(List.of(4L, 6_000L));
  }

  @Test
  void aNewLinkIsToldThePingsOfTheLastUnlessTheWitnessHasRestarted() throws IOException {
    LodgementStore store = open();
    EmbeddedChannel lost = new EmbeddedChannel();
    FrameHandler handler = connect(store, lost, node);
    long link = saidOn(lost).getFirst().getAcquaintance().getLink();
    handler.onPing();
    lodge(handler, Care.SYNC, FIRST);
    handler.onPing();
    assertThat(talk(store).getFirst().getAcquaintance().getWordsMap()).isEqualTo(Map.of(link, 1L));

    for (int failedDials = 0; failedDials < 20; failedDials++) {
      assertThat(talk(store).getFirst().getAcquaintance().getPingsMap())
          .isEqualTo(Map.of(link, 2L));
    }
    assertThat(talk(open()).getFirst().getAcquaintance().getPingsMap()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onASlowDiskSyncsOverlapFromLevelFour(boolean allowed) throws IOException {
    care = Care.SYNC;
    levelAllowsOverlap = allowed;
    times.record(Duration.ofDays(1).toNanos());
    LodgementStore store = open();
    talk(store, FIRST);

    assertThat(talk(store, FIRST, FIRST, LAST)).hasSize(allowed ? 1 : 4);
    assertThat(syncs).hasSize(allowed ? 3 : 0);
  }

  @Test
  void inWhateverOrderSyncsEndAnAnsweredWordOutlivesAnyOneFile() throws IOException {
    levelAllowsOverlap = true;
    Random random = new Random(1);
    LodgementStore store = open();
    EmbeddedChannel link = new EmbeddedChannel();
    FrameHandler leader = connect(store, link, node);
    int lodged = 0;
    int answered = -1; // The first frame is no answer.
    while (lodged < 200 || !syncs.isEmpty()) {
      times.record(Duration.ofDays(1).toNanos());
      if (lodged < 200 && (syncs.isEmpty() || random.nextInt(5) < 3)) {
        lodge(leader, Care.SYNC, ByteString.copyFromUtf8("" + ++lodged));
      } else {
        syncs.remove(random.nextInt(syncs.size())).run();
      }
      answered += saidOn(link).size();
      List<Path> files = MoreFiles.listFiles(folder.resolve("positions"));
      Path damaged = files.get(random.nextInt(files.size()));
      byte[] whole = Files.readAllBytes(damaged);
      Files.write(damaged, new byte[5]);
      assertThat(Integer.parseInt(talk(open()).getFirst().getLodgements(0).toStringUtf8()))
          .isGreaterThanOrEqualTo(answered);
      Files.write(damaged, whole);
    }
    assertThat(answered).isEqualTo(lodged);
  }

  @Test
  void aChangeThatIsBeingSyncedHoldsUpItsOwnWordAndNoShardsWord() throws IOException {
    times.record(Duration.ofDays(1).toNanos());
    EmbeddedChannel thread = new EmbeddedChannel();
    afterReads = thread.eventLoop();
    EmbeddedChannel link = new EmbeddedChannel();
    FrameHandler leader = connect(open(), link, node);
    assertThat(saidOn(link)).hasSize(1);
    SignedWord.Builder fence =
        SignedWord.newBuilder()
            .setClaims(SignedWord.Claims.newBuilder().setBallot(1).build().toByteString());

    leader.onFrame(Unpooled.wrappedBuffer(LodgedChangesTest.changeIn(0).encode().toByteArray()));
    lodge(leader, Care.SYNC, LAST);
    leader.onFrame(
        Unpooled.wrappedBuffer(
            KeeperFrames.encode(KeeperRequest.newBuilder().setFence(fence).build())));
    thread.runPendingTasks();
    syncs.getLast().run();
    thread.runPendingTasks();

    assertThat(saidOn(link)).map(Lodgements::getAnswersCount).containsExactly(1);
    assertThat(folder.resolve("changes")).isEmptyDirectory();
    syncs.getFirst().run();
    thread.runPendingTasks();
    assertThat(saidOn(link)).map(Lodgements::getAcknowledges).containsExactly(true);
    assertThat(folder.resolve("changes")).isNotEmptyDirectory();
  }

  private LodgementStore open() throws IOException {
    return new LodgementStore(
        folder.resolve("positions"),
        new LodgedChanges(folder.resolve("changes")),
        afterReads,
        new JointWords.Overlap(() -> levelAllowsOverlap, times, syncs::add),
        new Ticker() {
          @Override
          public long read() {
            return now.toNanos();
          }
        },
        new SimpleMeterRegistry().counter("stored"),
        failure -> {
          throw failure;
        });
  }

  /** Gives what the store says to a node that connects and lodges some words. */
  private List<Lodgements> talk(LodgementStore store, ByteString... words) throws IOException {
    EmbeddedChannel link = new EmbeddedChannel();
    FrameHandler handler = connect(store, link, node);
    for (ByteString word : words) {
      lodge(handler, care, word);
    }
    return saidOn(link);
  }

  private static void lodge(FrameHandler handler, Care care, ByteString word) throws IOException {
    handler.onFrame(Unpooled.wrappedBuffer(new LodgementFrame(care, word).encode()));
  }

  private static FrameHandler connect(
      LodgementStore store, EmbeddedChannel link, Certificate node) {
    List<FrameHandler> handlers = new ArrayList<>();
    Connection.over(
        link,
        connection -> {
          handlers.add(store.serve(connection, node));
          return handlers.getFirst();
        });
    return handlers.getFirst();
  }

  private static List<Lodgements> saidOn(EmbeddedChannel link) throws IOException {
    EmbeddedChannel reader =
        new EmbeddedChannel(new WebSocket13FrameDecoder(false, false, 1 << 20));
    for (ByteBuf sent; (sent = link.readOutbound()) != null; ) {
      reader.writeInbound(sent);
    }
    List<Lodgements> said = new ArrayList<>();
    for (WebSocketFrame frame; (frame = reader.readInbound()) != null; frame.release()) {
      said.add(Lodgements.parseFrom(ByteBufUtil.getBytes(frame.content())));
    }
    return said;
  }
}
