package org.chainmail.lab.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.chainmail.client.Message;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.OutgoingFile;
import org.chainmail.device.content.Chunks;
import org.chainmail.device.content.Parts;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedBucket;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files in a bucket, where they meet erasure, holds, restores and outages. */
class BucketFilesTest {
  private static final byte[] SCAN = "a chest X-ray".repeat(30_000).getBytes(UTF_8);

  private static final class Ward extends DisasterWard {
    SimulatedBucket bucket;

    Ward() {}

    static Ward withBucket() {
      Ward it = new Ward();
      it.useBucket(it.relay.nodes());
      return it;
    }

    void useBucket(List<SimulatedNode> nodes) {
      bucket = relay.addBucket();
      restart(nodes);
    }

    void restart(List<SimulatedNode> nodes) {
      nodes.forEach(node -> node.machine().kill());
      nodes.forEach(SimulatedNode::start);
      settle();
    }

    Attachment upload() {
      return (Attachment) tryUpload(doctor);
    }

    Attachment sendScan() {
      Attachment scan = upload();
      post(doctor, Content.of("the scan").with(scan));
      return scan;
    }

    Object tryUpload(SimulatedDevice device) {
      OutgoingFile file = new OutgoingFile("scan.txt", "text/plain", SCAN);
      return this.<Attachment>endOf(device, (chunks, done) -> chunks.upload(file, done));
    }

    Object tryDownload(Attachment file) {
      return this.<byte[]>endOf(nurse, (chunks, done) -> chunks.download(file, done));
    }

    /** The result, or the failure's words. */
    <T> Object endOf(SimulatedDevice device, BiConsumer<Chunks, Callback<T>> command) {
      List<Object> ends = new ArrayList<>();
      Callback<T> done = Callback.of(ends::add, failure -> ends.add(failure.getMessage()));
      device.run(it -> command.accept(it.conversation(ward).chunks(), done));
      world.runUntil(() -> !ends.isEmpty(), Duration.ofSeconds(10));
      return ends.getFirst();
    }

    List<String> filesProblems() {
      return relay.nodes().stream().flatMap(node -> node.filesProblem().stream()).toList();
    }

    void eraseAll() {
      change(sister, new Control.Erase(summaryOn(sister, ward).head().index() + 1));
    }

    void outlastTheBackups() {
      world.runFor(SimulatedBucket.KEEP.multipliedBy(2));
      enrol("porter").revoke(); // Only then does this authority sign the time.
      world.runFor(Duration.ofSeconds(30));
    }
  }

  @Test
  void onlyTheBucketHoldsAFileAndItsOutageStopsNothingElse() {
    Ward it = Ward.withBucket();
    Attachment scan = it.sendScan();
    assertThat(it.bucket.chunks()).hasSize(2);

    Runnable mend = it.bucket.takeDown();
    assertThat(List.of(it.tryDownload(scan), it.tryUpload(it.doctor)))
        .allSatisfy(end -> assertThat(end).asString().contains("storage for files is down"));
    it.post(it.doctor, Content.of("come now").asUrgent());
    assertThat(it.wordsOn(it.nurse)).endsWith("come now");

    mend.run();
    assertThat(it.tryDownload(scan)).isEqualTo(SCAN);
  }

  @Test
  void uploadsThatAreTriedThroughAnOutageDoNotUseUpTheirUsersAllowance() {
    Ward it = Ward.withBucket();
    it.sendScan();
    long before = it.relay.uploadsToTheBucket(it.ward.shard());
    Runnable mend = it.bucket.takeDownAtNextChunk();

    for (int attempt = 0; attempt < 10; attempt++) {
      it.tryUpload(it.doctor);
    }

    assertThat(it.relay.uploadsToTheBucket(it.ward.shard()) - before)
        .as("one for each gateway that the device used")
        .isBetween(1L, (long) it.relay.addresses().size());
    mend.run();
    assertThat(it.tryDownload(it.sendScan())).isEqualTo(SCAN);
  }

  @Test
  void aLostObjectIsReportedThoughNobodyOpensItUntilItIsBack() {
    Ward it = Ward.withBucket();
    Attachment scan = it.sendScan();
    it.upload();
    it.world.runFor(Duration.ofMinutes(1));
    assertThat(it.filesProblems()).isEmpty();
    String key =
        it.bucket.chunks().keySet().stream()
            .filter(name -> name.contains(scan.chunks().getFirst().toString()))
            .findAny()
            .orElseThrow();

    byte[] lost = it.bucket.chunks().remove(key);
    it.world.runFor(Duration.ofMinutes(1));
    assertThat(it.filesProblems()).singleElement().asString().contains(key);

    it.bucket.chunks().put(key, lost);
    it.world.runFor(Duration.ofMinutes(1));
    assertThat(it.filesProblems()).isEmpty();
  }

  @Test
  void inARestoredWardAnOutageIsNotTakenForALostFile() {
    Ward it = Ward.withBucket();
    Attachment scan = it.sendScan();
    it.restore(it.relay.backUp());
    it.post(it.sister, Content.of("we go on"));
    it.settle();
    it.bucket.takeDown();

    assertThat(it.tryDownload(scan)).asString().contains("storage for files is down");
  }

  @Test
  void anExtractFailsInAnOutageRatherThanLeaveOutAFile() {
    Ward it = Ward.withBucket();
    it.sendScan();
    it.bucket.takeDown();
    Parts extract =
        it.ask(it.nurse, device -> device.conversation(it.ward).extract(0, Long.MAX_VALUE));

    Object end;
    do {
      end = it.<byte[]>endOf(it.nurse, (_, done) -> extract.next(done));
    } while (end instanceof byte[] && !extract.isWhole());

    assertThat(end).asString().contains("storage for files is down");
  }

  @Test
  void aCorrectionThatWasHandedBackKeepsItsFileWhenTheFirstVersionIsErased() {
    eraseTheFirstVersionAfterARestore(Ward.withBucket());
  }

  @Test
  void itKeepsItThoughTheDeviceThatHandedItBackHadNoKey() {
    Ward it = Ward.withBucket();
    Attachment scan = it.sendScan();
    Message first = it.messagesOn(it.doctor, it.ward).getLast();
    List<Long> backup = it.relay.backUp();
    it.post(it.doctor, Content.of("the LEFT hip").correcting(first));
    Stream.of(it.sister, it.doctor, it.nurse).forEach(Ward::switchOff);
    SimulatedDevice keyless = it.enrol("nurse");
    assertThat(it.summaryOn(keyless, it.ward).head().index()).isGreaterThan(first.index());
    it.restore(backup);
    it.settle();
    Stream.of(it.sister, it.doctor, it.nurse).forEach(SimulatedDevice::start);
    it.settle();

    eraseTheFirstVersion(it, first, scan);

    long end = it.summaryOn(it.sister, it.ward).head().index() + 1;
    assertThat(it.outcomeOf(it.sister, new Control.Erase(end))).isInstanceOf(Outcome.Saved.class);
    assertThat(it.tryDownload(scan)).asString().contains("NOT_FOUND");
  }

  @Test
  void itKeepsItThoughTheOrderToEraseComesBackFirst() {
    Ward it = Ward.withBucket();
    Attachment other = it.sendScan();
    Attachment scan = it.sendScan();
    Message first = it.messagesOn(it.doctor, it.ward).getLast();
    List<Long> backup = it.relay.backUp();
    Ward.switchOff(it.nurse);
    it.post(it.doctor, Content.of("the LEFT hip").correcting(first));
    it.change(it.sister, new Control.Erase(first.index() + 1));
    Stream.of(it.sister, it.doctor).forEach(Ward::switchOff);
    it.restore(backup);
    it.nurse.start();
    it.outlastTheBackups();

    Stream.of(it.sister, it.doctor).forEach(SimulatedDevice::start);
    it.outlastTheBackups();

    assertThat(it.tryDownload(scan)).as("the correction's file").isEqualTo(SCAN);
    assertThat(it.tryDownload(other)).asString().contains("NOT_FOUND");
  }

  @Test
  void itKeepsItThoughItComesBackAfterAnOrderFromTheSuccessor() {
    Ward it = Ward.withBucket();
    Attachment other = it.sendScan();
    Attachment scan = it.sendScan();
    SimulatedDevice phone = eraseWhileOnlyAPhoneHoldsACorrection(it);
    assertThat(it.tryDownload(scan)).asString().contains("NOT_FOUND");

    phone.start();
    it.outlastTheBackups();

    assertCorrectionHas(scan, it);
    assertThat(it.tryDownload(other)).asString().contains("NOT_FOUND");
    assertThat(it.bucket.chunks()).hasSize(scan.chunks().size());

    long end = it.summaryOn(it.sister, it.ward).head().index() + 1;
    assertThat(it.outcomeOf(it.sister, new Control.Erase(end))).isInstanceOf(Outcome.Saved.class);
    assertThat(it.tryDownload(scan)).asString().contains("NOT_FOUND");
    it.outlastTheBackups();
    assertThat(it.bucket.chunks()).isEmpty();
  }

  @Test
  void anErasedFileStaysErasedThoughADeviceWithNoKeyThenHandsBackText() {
    assertErasedBesideTextFromAKeylessDevice(false);
  }

  @Test
  @KnownIssue(failsAt = "the erased file")
  void soItIsIfThatTextCameBackBeforeTheOrder() {
    assertErasedBesideTextFromAKeylessDevice(true);
  }

  private static void assertErasedBesideTextFromAKeylessDevice(boolean comesBackFirst) {
    Ward it = Ward.withBucket();
    SimulatedDevice phone = it.enrol("doctor");
    Attachment scan = it.sendScan();
    Message first = it.messagesOn(phone, it.ward).getLast();
    List<Long> backup = it.relay.backUp();
    Stream.of(it.sister, it.doctor, it.nurse).forEach(Ward::switchOff);
    it.post(phone, Content.of("lunch at one"));
    Ward.switchOff(phone);
    SimulatedDevice keyless = it.enrol("nurse");
    assertThat(it.summaryOn(keyless, it.ward).head().index()).isGreaterThan(first.index());
    Ward.switchOff(keyless);
    it.restore(backup);
    if (comesBackFirst) {
      keyless.start();
      it.world.runFor(Duration.ofMinutes(1));
    }
    eraseFromTheSuccessor(it, first);
    if (!comesBackFirst) {
      Stream.of(it.sister, it.nurse).forEach(Ward::switchOff);
      keyless.start();
      it.world.runFor(Duration.ofMinutes(1));
      it.nurse.start();
    }
    it.outlastTheBackups();

    assertThat(it.wordsOn(it.nurse)).anyMatch(words -> words.contains("lunch at one"));
    assertThat(it.tryDownload(scan)).as("the erased file").asString().contains("NOT_FOUND");
    assertThat(it.bucket.chunks()).isEmpty();
  }

  @Test
  @KnownIssue(failsAt = "the correction's file")
  void itKeepsItThoughADeviceWithNoKeyBringsItAfterThatOrder() {
    Ward it = Ward.withBucket();
    SimulatedDevice phone = it.enrol("doctor");
    Attachment scan = it.sendScan();
    Message first = it.messagesOn(phone, it.ward).getLast();
    List<Long> backup = it.relay.backUp();
    Stream.of(it.sister, it.doctor, it.nurse).forEach(Ward::switchOff);
    it.post(phone, Content.of("the LEFT hip").correcting(first));
    Ward.switchOff(phone);
    SimulatedDevice keyless = it.enrol("nurse");
    assertThat(it.summaryOn(keyless, it.ward).head().index()).isGreaterThan(first.index());
    Ward.switchOff(keyless);
    it.restore(backup);
    eraseFromTheSuccessor(it, first);

    Stream.of(it.sister, it.nurse).forEach(Ward::switchOff);
    keyless.start();
    it.outlastTheBackups();
    it.nurse.start();
    it.settle();

    assertCorrectionHas(scan, it);
  }

  @Test
  void itKeepsItThoughASecondRestoreLosesItAgain() {
    Ward it = Ward.withBucket();
    SimulatedDevice laptop = it.enrol("nurse");
    SimulatedDevice phone = it.enrol("doctor");
    Attachment scan = it.sendScan();
    Message first = it.messagesOn(phone, it.ward).getLast();
    List<Long> backup = it.relay.backUp();
    Stream.of(it.sister, it.doctor, it.nurse, laptop).forEach(Ward::switchOff);
    it.post(phone, Content.of("the LEFT hip").correcting(first));
    it.restore(backup);
    Stream.of(it.sister, it.nurse).forEach(SimulatedDevice::start);
    it.settle();
    it.post(it.sister, Content.of("we go on"));
    assertThat(it.outcomeOf(it.sister, new Control.Erase(first.index() + 1)))
        .isInstanceOf(Outcome.Saved.class);
    assertThat(it.<byte[]>endOf(it.sister, (all, done) -> all.download(scan, done)))
        .isEqualTo(SCAN);

    Stream.of(it.sister, it.nurse, phone).forEach(Ward::switchOff);
    List<Long> second = new ArrayList<>(it.relay.backUp());
    second.set(it.ward.shard(), backup.get(it.ward.shard()));
    it.restoreEveryPart(second);
    laptop.start(); // It reads the order in the successor, and lacks the correction.
    it.world.runFor(Duration.ofMinutes(1));
    assertThat(it.<byte[]>endOf(laptop, (all, done) -> all.download(scan, done)))
        .asString()
        .contains("NOT_FOUND");
    Stream.of(it.nurse, phone).forEach(SimulatedDevice::start);
    it.outlastTheBackups();

    assertCorrectionHas(scan, it);
  }

  @ParameterizedTest(name = "with a bucket: {0}")
  @ValueSource(booleans = {false, true})
  @KnownIssue(failsAt = "the correction's file")
  void itKeepsItThoughItComesBackOnceNoBackupNeedsTheFile(boolean withBucket) {
    Ward it = withBucket ? Ward.withBucket() : new Ward();
    Attachment scan = it.sendScan();
    SimulatedDevice phone = eraseWhileOnlyAPhoneHoldsACorrection(it);
    it.outlastTheBackups();

    phone.start();
    it.settle();

    assertCorrectionHas(scan, it);
  }

  /** It corrects the last message, and has no copy of the file to hand back. */
  private static SimulatedDevice eraseWhileOnlyAPhoneHoldsACorrection(Ward it) {
    SimulatedDevice phone = it.enrol("doctor");
    it.settle();
    Message first = it.messagesOn(phone, it.ward).getLast();
    List<Long> backup = it.relay.backUp();
    Stream.of(it.sister, it.doctor, it.nurse).forEach(Ward::switchOff);
    it.post(phone, Content.of("the LEFT hip").correcting(first));
    Ward.switchOff(phone);
    it.restore(backup);
    eraseFromTheSuccessor(it, first);
    return phone;
  }

  private static void eraseFromTheSuccessor(Ward it, Message first) {
    Stream.of(it.sister, it.nurse).forEach(SimulatedDevice::start);
    it.settle();
    it.post(it.sister, Content.of("we go on"));
    assertThat(it.outcomeOf(it.sister, new Control.Erase(first.index() + 1)))
        .isInstanceOf(Outcome.Saved.class);
    it.settle();
  }

  private static void assertCorrectionHas(Attachment scan, Ward it) {
    assertThat(it.wordsOn(it.nurse)).anyMatch(words -> words.contains("the LEFT hip"));
    assertThat(it.tryDownload(scan)).as("the correction's file").isEqualTo(SCAN);
  }

  @Test
  @KnownIssue(failsAt = "what is left of the erased file")
  void anErasedFileLeavesABucketThatIsOverItsQuota() {
    Ward it = Ward.withBucket();
    it.sendScan();
    it.bucket.refuseWrites();

    it.change(it.sister, new Control.Erase(it.summaryOn(it.sister, it.ward).head().index() + 1));
    it.outlastTheBackups();

    assertThat(it.bucket.chunks()).as("what is left of the erased file").isEmpty();
  }

  @Test
  void nodesThatAllFirstStartThisReleaseWithTheShareUnmountedTakeNoFile() {
    Ward it = Ward.withBucket();
    it.sendScan();
    it.relay.forgetBucketIdentities();
    it.useBucket(it.relay.nodes());

    assertThat(it.tryUpload(it.doctor))
        .as("an upload to the empty folder")
        .isInstanceOf(String.class);
  }

  @Test
  void nodesThatWereAllStoppedWhileAnOlderCopyWasMountedTakeNoFile() {
    Ward it = Ward.withBucket();
    it.sendScan();
    it.bucket.chunks().clear();
    it.restart(it.relay.nodes());

    assertThat(it.tryUpload(it.doctor))
        .as("an upload to the older copy")
        .isInstanceOf(String.class);
  }

  @Test
  void aCopyThatIsMomentsOldTakesNoFileAtAnyGateway() {
    Ward it = Ward.withBucket();
    List<SimulatedDevice> phones = Stream.generate(() -> it.enrol("doctor")).limit(4).toList();
    for (SimulatedDevice phone : phones) {
      it.world.runFor(Duration.ofSeconds(20));
      Map<String, byte[]> copy = it.bucket.copy();
      it.sendScan();
      Map<String, byte[]> right = it.bucket.copy();
      it.bucket.mount(copy);

      for (int attempt = 0; attempt < 20; attempt++) {
        assertThat(it.tryUpload(phone)).asString().contains("storage for files");
        it.world.runFor(Duration.ofMillis(200));
      }
      it.bucket.mount(right);
    }
  }

  @Test
  void anAlteredObjectIsReportedThoughNobodyOpensItUntilItIsMended() {
    Ward it = Ward.withBucket();
    it.sendScan();
    Map.Entry<String, byte[]> object = it.bucket.chunks().entrySet().iterator().next();

    object.getValue()[0] ^= 1;
    it.world.runFor(Duration.ofMinutes(1));
    assertThat(it.filesProblems()).singleElement().asString().contains(object.getKey());

    object.getValue()[0] ^= 1;
    it.world.runFor(Duration.ofMinutes(1));
    assertThat(it.filesProblems()).isEmpty();
  }

  @Test
  void aProgramsOrderToEraseSparesTheFileThatAKeptCorrectionTakesFromAnother() {
    Ward it = Ward.withBucket();
    SimulatedDevice phone = it.enrol("doctor");
    it.sendScan();
    Message first = it.messagesOn(phone, it.ward).getLast();
    Ward.suspend(phone);
    Attachment replacement = it.upload();
    it.post(it.doctor, Content.of("the scan").with(replacement).correcting(first));
    it.post(phone, Content.of("the scan of bed 4").correcting(first));
    it.wake(phone);
    assertThat(it.wordsOn(it.nurse)).last().asString().contains("bed 4");

    long last = it.messagesOn(it.nurse, it.ward).getLast().index();

    assertThat(it.outcomeOf(it.sister, new Control.Erase(last)))
        .isEqualTo(new Outcome.Refused(Refusal.ERASES_TOO_MUCH));
    OptionalLong limit =
        it.await(
            it.sister, (core, result) -> core.conversation(it.ward).erasableBefore(last, result));
    assertThat(limit).hasValue(last - 1);
    assertThat(it.outcomeOf(it.sister, new Control.Erase(last - 1)))
        .isInstanceOf(Outcome.Saved.class);
    assertThat(it.tryDownload(replacement)).as("the chart that stands").isInstanceOf(byte[].class);
  }

  @Test
  @KnownIssue(failsAt = "an upload to another shard")
  void aCopyThatLacksAFileOfThisVeryMomentTakesNoneInAnotherShard() {
    // The window depends on where in its second each node's check falls.
    for (int millis = 0; millis < 1000; millis += 250) {
      uploadElsewhereToACopyThatLacksTheLastFile(Duration.ofMillis(millis));
    }
  }

  private static void uploadElsewhereToACopyThatLacksTheLastFile(Duration after) {
    Ward it = Ward.withBucket();
    it.relay.addShard();
    it.settle();
    while (it.doctor.recorder().heardOf().stream().allMatch(id -> id.shard() == it.ward.shard())) {
      NewConversation other = NewConversation.of("Ward 8", List.of());
      it.doctor.run(core -> core.found(other, core.newSendId(), SendWatcher.NONE));
      it.settle();
    }
    ConversationId other =
        it.doctor.recorder().heardOf().stream()
            .filter(id -> id.shard() != it.ward.shard())
            .findAny()
            .orElseThrow();
    List<SimulatedDevice> phones = Stream.generate(() -> it.enrol("doctor")).limit(6).toList();
    it.settle();
    it.world.runFor(after);
    Map<String, byte[]> copy = it.bucket.copy();
    Content scan = Content.of("the scan").with(it.upload());
    it.outcomes.clear();
    it.doctor.run(
        core -> core.conversation(it.ward).send(scan.toPayload(), Ward.PATIENT, it.noted()));
    it.world.runUntil(() -> !it.outcomes.isEmpty(), Duration.ofSeconds(10));
    it.bucket.chunks().keySet().retainAll(copy.keySet());

    List<Hash> taken = new ArrayList<>();
    for (SimulatedDevice phone : phones) {
      phone.run(
          core ->
              core.conversation(other)
                  .chunks()
                  .put(new byte[] {1}, true, Callback.of(taken::add, _ -> {})));
    }
    it.settle();

    assertThat(taken).as("an upload to another shard").isEmpty();
  }

  private static void eraseTheFirstVersionAfterARestore(Ward it) {
    Attachment scan = it.upload();
    it.post(it.doctor, Content.of("the hip").with(scan));
    Message first = it.messagesOn(it.doctor, it.ward).getLast();
    List<Long> backup = it.relay.backUp();
    it.post(it.doctor, Content.of("the LEFT hip").correcting(first));
    it.restore(backup);
    it.settle();
    eraseTheFirstVersion(it, first, scan);
  }

  private static void eraseTheFirstVersion(Ward it, Message first, Attachment scan) {
    assertThat(it.outcomeOf(it.sister, new Control.Erase(first.index() + 1)))
        .isInstanceOf(Outcome.Saved.class);
    it.outlastTheBackups();

    assertThat(it.tryDownload(scan)).as("the correction's file").isEqualTo(SCAN);
  }

  @Test
  void anAlteredObjectIsNotServed() {
    Ward it = Ward.withBucket();
    Attachment scan = it.sendScan();
    it.bucket.chunks().values().forEach(chunk -> chunk[0] ^= 1);

    assertThat(it.tryDownload(scan)).asString().contains("NOT_FOUND");
  }

  @Test
  void someoneWhoIsNoMemberNeitherWritesNorReads() {
    Ward it = Ward.withBucket();
    Attachment scan = it.sendScan();
    SimulatedDevice porter = it.enrol("porter");
    it.settle();

    assertThat(it.tryUpload(porter)).asString().contains("not a member");
    assertThat(it.<byte[]>endOf(porter, (chunks, done) -> chunks.download(scan, done)))
        .asString()
        .contains("NOT_FOUND");
    assertThat(it.bucket.chunks()).hasSize(2);
  }

  @Test
  void storedFilesMoveOnlyOnceEveryNodeHasTheBucket() {
    Ward it = new Ward();
    List<SimulatedNode> nodes = it.relay.nodes();
    it.useBucket(nodes.subList(0, nodes.size() - 1));
    Attachment scan = it.sendScan();
    it.world.runFor(Duration.ofMinutes(1));
    assertThat(it.bucket.chunks()).isEmpty();

    it.restart(List.of(nodes.getLast()));
    it.world.runFor(Duration.ofMinutes(1));

    assertThat(it.bucket.chunks()).hasSize(2);
    assertThat(it.tryDownload(scan)).isEqualTo(SCAN);
    it.bucket.takeDown();
    assertThat(it.tryDownload(scan)).as("the nodes' own copy").isInstanceOf(String.class);
  }

  @Test
  void aGatewayWithAnotherBucketThanTheLeadersTakesNoFile() {
    Ward it = Ward.withBucket();
    it.relay.nodes().forEach(node -> it.useBucket(List.of(node)));
    List<Object> ends = new ArrayList<>();
    for (int device = 0; device < 8; device++) {
      SimulatedDevice phone = it.enrol("doctor");
      it.settle();
      ends.add(it.tryUpload(phone));
    }

    assertThat(ends).anySatisfy(end -> assertThat(end).asString().contains("storage for files"));
  }

  @Test
  void anErasedFileIsGoneAtOnceAndLeavesTheBucketOnceNoBackupNeedsIt() {
    Ward it = Ward.withBucket();
    Attachment erased = it.sendScan();
    it.eraseAll();
    assertThat(it.tryDownload(erased)).asString().contains("NOT_FOUND");
    Attachment later = it.sendScan();

    it.relay.nodes().forEach(node -> node.machine().shiftClock(Duration.ofHours(1).toMillis()));
    it.settle();
    assertThat(it.bucket.chunks()).as("with only the nodes' clocks ahead").hasSize(4);
    it.relay.nodes().forEach(node -> node.machine().shiftClock(-Duration.ofHours(1).toMillis()));
    it.outlastTheBackups();

    assertThat(it.bucket.chunks()).hasSize(2);
    assertThat(it.tryDownload(later)).isEqualTo(SCAN);
  }

  @Test
  void aChunkThatIsSentAgainAfterItsErasureOutlivesTheDeletion() {
    Ward it = Ward.withBucket();
    byte[] chunk = {1, 2, 3};
    for (int round = 0; round < 2; round++) {
      it.eraseAll();
      it.settle();
      Hash digest = (Hash) it.<Hash>endOf(it.doctor, (all, done) -> all.put(chunk, true, done));
      it.post(it.doctor, it.ward, Content.of("it"), Ward.PATIENT.withChunks(List.of(digest)));
    }
    it.outlastTheBackups();

    assertThat(it.bucket.chunks()).hasSize(1);
    assertThat(it.<byte[]>endOf(it.nurse, (all, done) -> all.get(Hash.digest(chunk), done)))
        .isEqualTo(chunk);
  }

  @Test
  void aLegalHoldKeepsTheFile() {
    Ward it = Ward.withBucket();
    SimulatedDevice keeper = it.enrol("keeper");
    it.site.authority().nameKeeper(Optional.of(keeper.user()));
    it.settle();
    Attachment scan = it.sendScan();
    assertThat(it.outcomeOf(keeper, new Control.Hold(true))).isInstanceOf(Outcome.Saved.class);

    it.eraseAll();
    it.outlastTheBackups();

    assertThat(it.tryDownload(scan)).isEqualTo(SCAN);
  }

  @Test
  void aDraftThatNoMessageCitesLeavesTheBucket() {
    Ward it = Ward.withBucket();
    Attachment cited = it.sendScan();
    it.upload();

    it.relay.nodes().forEach(node -> node.machine().shiftClock(Duration.ofDays(31).toMillis()));
    it.passDays(31);
    it.outlastTheBackups();

    assertThat(it.bucket.chunks()).hasSize(2);
    assertThat(it.tryDownload(cited)).isEqualTo(SCAN);
  }

  @Test
  void aFileThatTheBackupNeverHeardOfIsServedUntilItsPartIsErased() {
    Ward it = Ward.withBucket();
    List<Long> backup = it.relay.backUp();
    Attachment scan = it.sendScan();
    Ward.switchOff(it.doctor);

    it.restore(backup);
    it.post(it.sister, Content.of("we go on"));
    it.outlastTheBackups();
    assertThat(it.tryDownload(scan)).isEqualTo(SCAN);

    Ward.switchOff(it.nurse); // Or it would hand the file back, and so have the log name it.
    long end = it.summaryOn(it.sister, it.ward).head().index() + 1;
    assertThat(it.outcomeOf(it.sister, new Control.Erase(end))).isInstanceOf(Outcome.Saved.class);
    it.outlastTheBackups();
    assertThat(it.bucket.chunks()).isEmpty();
  }
}
