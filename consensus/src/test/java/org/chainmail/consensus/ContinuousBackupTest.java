package org.chainmail.consensus;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.chainmail.consensus.TestCluster.await;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.chainmail.bucket.Bucket;
import org.chainmail.bucket.BucketAddress;
import org.chainmail.consensus.admin.BackupReport;
import org.chainmail.consensus.admin.BackupVerdict;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.ClusterStatus;
import org.chainmail.consensus.admin.Init;
import org.chainmail.consensus.backup.BackupPlan;
import org.chainmail.consensus.backup.ShardRestore;
import org.chainmail.consensus.backup.StoredBackup;
import org.chainmail.consensus.backup.StoredBackup.Choice;
import org.chainmail.consensus.backup.Verdicts;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ContinuousBackupTest {
  private static final int SMALL_LOG = 64 << 10;
  private static final Duration WEEK = Duration.ofDays(7);
  private static final Choice LONGEST = new Choice(Long.MAX_VALUE, StoredBackup.Take.LONGEST);
  private static final Choice NEWEST = new Choice(Long.MAX_VALUE, StoredBackup.Take.NEWEST);

  @TempDir Path folder;
  private final Set<String> cutOff = ConcurrentHashMap.newKeySet();
  private final List<String> saved = new ArrayList<>();
  private final AtomicInteger putting = new AtomicInteger();
  private TestCluster cluster;
  private Bucket bucket;
  private Path directory;
  private Choice choice = Choice.NONE;
  private volatile Consumer<String> beforePut = _ -> {};

  @AfterEach
  void close() throws IOException {
    cluster.close();
    // A node that stops waits only briefly for the bucket, whose folder is about to be deleted.
    cluster.nodes.forEach(node -> cutOff.add(node.name()));
    await().until(() -> putting.get() == 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 60})
  void emptyNodesComeBackClosedWithAllThatWasSentAndCanDoSoAgain(int commands) throws IOException {
    start(WEEK);
    commit(commands);
    TestNode leader = cluster.leader(0);
    leader.crash();
    commit(3);
    leader.start();

    for (int disaster = 0; disaster < 2; disaster++) {
      awaitBackup();
      loseEveryDisk();
      restore(Choice.NONE);
      cluster.awaitAgreement(0, cluster.nodes, saved);
      assertThat(cluster.awaitSettled().getShards(0).getMayHaveLostData()).isTrue();
      commit(2);
    }
  }

  @Test
  void theOneReplicaThatReachesTheBucketSendsEverything() throws IOException {
    start(WEEK);
    cluster.without(cluster.leader(0)).forEach(node -> cutOff.add(node.name()));
    commit(5);
    awaitBackup();

    await().until(() -> reports().anyMatch(it -> it.getProblem().equals("the bucket is down")));
    loseEveryDisk();
    restore(Choice.NONE);
    cluster.awaitAgreement(0, cluster.nodes, saved);
  }

  @Test
  void anOutageThatOutlastsTheLogShowsAsLagAndIsMendedByASnapshot() throws IOException {
    start(WEEK);
    commit(2);
    awaitBackup();
    cluster.nodes.forEach(node -> cutOff.add(node.name()));
    while (cluster.nodes.stream().anyMatch(ContinuousBackupTest::holdsTheStartOfItsLog)) {
      commit(5);
    }
    await().until(() -> reports().allMatch(it -> it.getLagSeconds() > 0));

    cutOff.clear();
    awaitBackup();
    await().until(() -> reports().allMatch(it -> it.getLagSeconds() == 0 && !it.getIncomplete()));
    loseEveryDisk();
    restore(Choice.NONE);
    cluster.awaitAgreement(0, cluster.nodes, saved);
  }

  @Test
  void theShardsOwnPastIsNoSecondHistoryThoughItIsSentAfterASnapshot() throws IOException {
    start(WEEK);
    commit(2);
    awaitBackup();
    cluster.nodes.forEach(node -> cutOff.add(node.name()));
    cluster.crashAtOnce(cluster.nodes);
    List<Bucket.Item> past = bucket.list("shard-0/log/");
    cluster.nodes.forEach(TestNode::start);
    while (cluster.nodes.stream().anyMatch(ContinuousBackupTest::holdsTheStartOfItsLog)) {
      commit(5);
    }
    cutOff.clear();
    awaitBackup();
    cluster.crashAtOnce(cluster.nodes);

    // As from a replica that still had these entries, and got no further.
    long moment = System.currentTimeMillis() + 1;
    await().until(() -> System.currentTimeMillis() > moment);
    for (Bucket.Item piece : past) {
      bucket.put(
          piece.key().replaceFirst("\\d+$", Long.toString(moment)),
          bucket.get(piece.key()).orElseThrow());
      bucket.delete(piece.key());
    }
    deleteTheNoteOfTheLastPiece();
    assertThat(shard(Choice.NONE).others()).as("ends that names cannot place").isNotEmpty();
    cluster.nodes.forEach(TestNode::start);
    cluster.awaitSettled();

    assertThat(awaitWholeOrBranched()).isEqualTo(BackupVerdict.WHOLE);
    assertThat(shard(Choice.NONE).others()).isEmpty();
    loseEveryDisk();
    restore(Choice.NONE);
    cluster.awaitAgreement(0, cluster.nodes, saved);
  }

  @Test
  void norIsWhatAReplicaHasSentSoFarOnItsWayToASnapshot() throws IOException {
    start(WEEK);
    commit(2);
    cluster.crashAtOnce(cluster.nodes);
    // A slow search of the bucket that came before the snapshot would put off the next for minutes.
    cluster.nodes.forEach(node -> cutOff.add(node.name()));
    cluster.nodes.forEach(TestNode::start);
    commit(20);
    for (TestNode node : cluster.nodes) {
      await().until(() -> node.hasSnapshot(0));
    }
    cutOff.clear();
    await().until(() -> !bucket.list("shard-0/snapshots/").isEmpty());
    cluster.crashAtOnce(cluster.nodes);
    assertThat(cluster.nodes).allMatch(ContinuousBackupTest::holdsTheStartOfItsLog);
    for (Bucket.Item piece : bucket.list("shard-0/log/")) {
      bucket.delete(piece.key());
    }
    deleteTheNoteOfTheLastPiece();

    // Only the log's first piece gets through, until a search has ended in a new snapshot.
    CountDownLatch searched = new CountDownLatch(1);
    beforePut =
        key -> {
          if (key.startsWith("shard-0/snapshots/")) {
            searched.countDown();
          } else if (key.startsWith("shard-0/log/") && !key.contains("-0-0-")) {
            var _ = Uninterruptibles.awaitUninterruptibly(searched, TestCluster.DEADLINE);
          }
        };
    cluster.nodes.forEach(TestNode::start);

    assertThat(awaitWholeOrBranched()).isEqualTo(BackupVerdict.WHOLE);
  }

  private BackupVerdict awaitWholeOrBranched() {
    return await()
        .until(
            () -> Verdicts.of(cluster.anyUp().status()),
            Set.of(BackupVerdict.WHOLE, BackupVerdict.BRANCHED)::contains);
  }

  @Test
  void aClusterThatWasCreatedAgainByMistakeDoesNotHideTheBackup() throws IOException {
    start(WEEK);
    commit(30);
    awaitBackup();
    loseEveryDisk();
    create();
    cluster.commit(0, "by mistake");
    await().until(() -> shard(Choice.NONE).verdict() == BackupVerdict.BRANCHED);
    loseEveryDisk();

    assertThat(shard(NEWEST).lastIndex()).isLessThan(30);
    restore(Choice.NONE);
    cluster.awaitAgreement(0, cluster.nodes, saved);
    assertThat(cluster.anyUp().commands(0)).doesNotContain("by mistake");
  }

  @Test
  void aRestoreToAnEarlierTimeLeavesOutWhatCameLater() throws IOException {
    start(WEEK);
    commit(3);
    awaitBackup();
    long moment = System.currentTimeMillis() + 1;
    await().until(() -> System.currentTimeMillis() > moment);
    commit(3);
    awaitBackup();
    loseEveryDisk();

    restore(new Choice(moment, StoredBackup.Take.ONLY));
    cluster.awaitAgreement(0, cluster.nodes, saved.subList(0, 3));
    assertThat(cluster.anyUp().commands(0)).doesNotContainAnyElementsOf(saved.subList(3, 6));
  }

  @Test
  void everyOldObjectExpiresAndTheRestStillRestores() throws IOException {
    start(Duration.ofSeconds(3));
    commit(60);
    awaitBackup();
    await().until(() -> !bucket.list("shard-0/snapshots/").isEmpty());
    List<Bucket.Item> old = new ArrayList<>();
    for (String kind : List.of("shard-0/log/", "shard-0/snapshots/", "shard-0/parts/", "map/")) {
      old.addAll(bucket.list(kind));
    }
    commit(60);

    for (Bucket.Item item : old) {
      await().alias(item.key()).until(() -> bucket.get(item.key()).isEmpty());
    }
    awaitBackup();
    loseEveryDisk();
    restore(Choice.NONE);
    cluster.awaitAgreement(0, cluster.nodes, saved);
  }

  @Test
  void aDamagedObjectIsNamedAndIsSentAgainOnceItIsDeleted() throws IOException {
    start(WEEK);
    commit(3);
    awaitBackup();
    cluster.crashAtOnce(cluster.nodes);
    for (Bucket.Item piece : bucket.list("shard-0/log/")) {
      byte[] content = bucket.get(piece.key()).orElseThrow();
      content[content.length / 2] ^= 1;
      bucket.put(piece.key(), content);
    }
    assertThatThrownBy(() -> shard(Choice.NONE).verify(_ -> {}))
        .hasMessageContainingAll("shard-0/log/", "is damaged");

    TestNode emptied = cluster.nodes.getLast();
    emptied.wipe();
    assertThatThrownBy(() -> restore(emptied, Choice.NONE)).hasMessageContaining("is damaged");
    assertThatThrownBy(emptied::start).hasMessageContaining("was cut short");

    for (Bucket.Item piece : bucket.list("shard-0/log/")) {
      bucket.delete(piece.key());
    }
    emptied.wipe();
    cluster.nodes.forEach(TestNode::start);
    awaitBackup();
    shard(Choice.NONE).verify(_ -> {});
  }

  @Test
  void aNodeThatRunsOrStillHasItsShardIsLeftAlone() throws IOException {
    start(WEEK);
    commit(1);
    awaitBackup();
    TestNode node = cluster.nodes.getFirst();
    assertThatThrownBy(() -> restore(node, Choice.NONE)).hasMessageContaining("is using");

    node.crash();
    try (var restore = new NodeRestore(new StoredBackup(bucket, Choice.NONE), "n1", node.data)) {
      assertThat(restore.shardsLacking()).isEmpty();
    }
  }

  @Test
  void theDirectoryIsFollowedAsItGrowsAndWhenItIsWrittenAnew() throws IOException {
    start(WEEK);
    Random random = new Random(1);
    for (StandardOpenOption how : List.of(APPEND, APPEND, APPEND, TRUNCATE_EXISTING)) {
      byte[] more = new byte[how == APPEND ? random.nextInt(1, 3 << 20) : 10 << 20];
      random.nextBytes(more);
      Files.write(directory, more, how);
      byte[] whole = Files.readAllBytes(directory);
      await()
          .ignoreExceptions()
          .until(() -> Arrays.equals(new StoredBackup(bucket, LONGEST).directory(), whole));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void whatTheStatusCallsWholeRestoresThoughTheBucketIsMovedEmptiedSwappedBranchedAndRobbed(
      int seed) throws Throwable {
    Random random = new Random(seed);
    start(WEEK);
    commit(2);
    Executable rehearsal = () -> rehearseWhileStopped(random);
    awaitBackup();
    List<Executable> mishaps =
        new ArrayList<>(
            List.of(
                () -> moveTheBackup(random),
                () -> mountForAWhile(Files.createDirectory(folder.resolve("empty")), random),
                () -> mountForAWhile(copyOfTheBucket(), random),
                () -> losePiece(random),
                rehearsal));
    Collections.shuffle(mishaps, random);

    boolean mayBranch = false;
    for (Executable mishap : mishaps) {
      mishap.execute();
      mayBranch |= mishap.equals(rehearsal);
      commit(2);
      long applied = cluster.leader(0).machines.get(0).appliedPosition();
      Set<BackupVerdict> allowed =
          mayBranch
              ? Set.of(BackupVerdict.WHOLE, BackupVerdict.BRANCHED)
              : Set.of(BackupVerdict.WHOLE);
      ClusterStatus status =
          await().until(() -> cluster.anyUp().status(), it -> isCalled(allowed, it, applied));
      // A second history is the one case in which the manual tells the operator to choose.
      choice = Verdicts.of(status) == BackupVerdict.BRANCHED ? NEWEST : Choice.NONE;
      assertThat(shard(choice).lastIndex()).isGreaterThanOrEqualTo(applied);
      assertThat(shard(choice).verdict()).isEqualTo(BackupVerdict.WHOLE);
    }
    loseEveryDisk();
    restore(choice);
    cluster.awaitAgreement(0, cluster.nodes, saved);
    assertThat(cluster.anyUp().commands(0)).doesNotContain("rehearsed");
  }

  private boolean isCalled(Set<BackupVerdict> allowed, ClusterStatus status, long index) {
    return allowed.contains(Verdicts.of(status))
        && status.getShards(0).getBackupMap().values().stream()
            .allMatch(it -> it.getIndex() >= index && it.getProblem().isEmpty());
  }

  /** On the real bucket, and so it adds a history, which may be the longer. */
  private void rehearseWhileStopped(Random random) throws IOException {
    cluster.crashAtOnce(cluster.nodes);
    Map<TestNode, Path> disks = new HashMap<>();
    for (TestNode node : cluster.nodes) {
      disks.put(node, node.copyDisk());
    }
    loseEveryDisk();
    restore(choice);
    cluster.awaitAgreement(0, cluster.nodes, saved);
    for (int left = random.nextInt(1, 30); left > 0; left--) {
      cluster.commit(0, "rehearsed");
    }
    awaitBackup();
    cluster.crashAtOnce(cluster.nodes);
    for (TestNode node : cluster.nodes) {
      node.restoreDisk(disks.get(node));
    }
    cluster.nodes.forEach(TestNode::start);
    cluster.awaitSettled();
  }

  private void moveTheBackup(Random random) throws IOException {
    bucket = new BucketAddress.InFolder(Files.createDirectory(folder.resolve("moved"))).open();
    List<TestNode> order = new ArrayList<>(cluster.nodes);
    Collections.shuffle(order, random);
    for (TestNode node : order) {
      useBucket(node, WEEK);
      restartWhileStaffWrite(node, random);
    }
  }

  private void mountForAWhile(Path other, Random random) throws IOException {
    Path address = Path.of(bucket.toString());
    Path away = Files.move(address, folder.resolve("away"));
    Files.move(other, address);
    restartWhileStaffWrite(cluster.nodes.get(random.nextInt(3)), random);
    Files.move(address, other);
    Files.move(away, address);
  }

  private void deleteTheNoteOfTheLastPiece() throws IOException {
    for (Bucket.Item note : bucket.list("shard-0/")) {
      bucket.delete(note.key());
    }
  }

  private Path copyOfTheBucket() throws IOException {
    Path copy = Files.createDirectory(folder.resolve("copy"));
    Bucket target = new BucketAddress.InFolder(copy).open();
    for (String kind : List.of("", "runs/", "shard-0/log/")) {
      for (Bucket.Item item : bucket.list(kind)) {
        target.put(item.key(), bucket.get(item.key()).orElse(new byte[0]));
      }
    }
    return copy;
  }

  /** Only a survey can find this, so the status may be wrong until the next. */
  private void losePiece(Random random) throws IOException {
    List<Bucket.Item> pieces = bucket.list("shard-0/log/");
    bucket.delete(pieces.get(random.nextInt(pieces.size())).key());
    restartWhileStaffWrite(cluster.nodes.get(random.nextInt(3)), random);
  }

  private void restartWhileStaffWrite(TestNode node, Random random) {
    node.crash();
    commit(random.nextInt(1, 12));
    node.start();
    cluster.awaitSettled();
    commit(2);
  }

  @Test
  void ofTwoHistoriesOfTheDirectoryOnlyTheOperatorChooses() throws IOException {
    start(WEEK);
    byte[] rehearsed = "a trial user".repeat(30).getBytes(StandardCharsets.UTF_8);
    byte[] real = "a revocation".repeat(20).getBytes(StandardCharsets.UTF_8);
    for (byte[] content : List.of(rehearsed, real)) {
      Files.write(directory, content);
      await()
          .ignoreExceptions()
          .until(() -> Arrays.equals(new StoredBackup(bucket, NEWEST).directory(), content));
    }

    assertThatThrownBy(() -> new StoredBackup(bucket, Choice.NONE).directory())
        .hasMessageContaining("two histories");
    assertThat(new StoredBackup(bucket, LONGEST).directory()).isEqualTo(rehearsed);
    cluster.crashAtOnce(cluster.nodes);
    cluster.nodes.forEach(TestNode::start);
    cluster.awaitSettled();
    await().until(() -> Verdicts.of(cluster.anyUp().status()) == BackupVerdict.BRANCHED);
  }

  private void start(Duration keep) throws IOException {
    cluster = new TestCluster(folder, SMALL_LOG);
    bucket = new BucketAddress.InFolder(Files.createDirectory(folder.resolve("bucket"))).open();
    directory = Files.write(folder.resolve("directory"), new byte[100]);
    for (int i = 0; i < 3; i++) {
      useBucket(cluster.newNode(), keep);
    }
    create();
  }

  private void useBucket(TestNode node, Duration keep) {
    Bucket own =
        new FailingBucket(
            bucket, () -> cutOff.contains(node.name()), key -> beforePut.accept(key), putting);
    node.backup =
        Optional.of(new BackupPlan(own, "Larkspur", directory, keep, Duration.ofMillis(200)));
  }

  private void create() {
    Init.Builder init = Init.newBuilder().setShards(1);
    cluster.nodes.forEach(node -> init.addNodes(node.spec));
    cluster.nodes.forEach(TestNode::start);
    await().untilAsserted(() -> cluster.run(ClusterCommand.newBuilder().setInit(init)));
    cluster.awaitSettled();
  }

  private void commit(int count) {
    for (int i = 0; i < count; i++) {
      saved.add("dose " + saved.size());
      cluster.commit(0, saved.getLast() + " ".repeat(4 << 10));
    }
  }

  private static boolean holdsTheStartOfItsLog(TestNode node) {
    return Files.exists(node.data.resolve("shard-0/log/%020d.log".formatted(1)));
  }

  private Stream<BackupReport> reports() {
    return cluster.anyUp().status().getShards(0).getBackupMap().values().stream();
  }

  private void awaitBackup() {
    long applied = cluster.leader(0).machines.get(0).appliedPosition();
    await().ignoreExceptions().until(() -> shard(Choice.NONE).lastIndex() >= applied);
  }

  private ShardRestore shard(Choice choice) throws IOException {
    return new StoredBackup(bucket, choice).shard(0);
  }

  private void loseEveryDisk() throws IOException {
    cluster.crashAtOnce(cluster.nodes);
    for (TestNode node : cluster.nodes) {
      node.wipe();
    }
  }

  private void restore(Choice choice) throws IOException {
    for (TestNode node : cluster.nodes) {
      restore(node, choice);
    }
    cluster.nodes.forEach(TestNode::start);
  }

  private void restore(TestNode node, Choice choice) throws IOException {
    try (var restore = new NodeRestore(new StoredBackup(bucket, choice), node.name(), node.data)) {
      restore.write(restore.shardsLacking(), _ -> {});
    }
  }

  private record FailingBucket(
      Bucket bucket, BooleanSupplier isDown, Consumer<String> beforePut, AtomicInteger putting)
      implements Bucket {
    @Override
    public String toString() {
      return bucket.toString();
    }

    private Bucket ifUp() throws IOException {
      if (isDown.getAsBoolean()) {
        throw new IOException("the bucket is down");
      }
      return bucket;
    }

    @Override
    public void put(String key, byte[] content) throws IOException {
      beforePut.accept(key);
      putting.incrementAndGet();
      try {
        ifUp().put(key, content);
      } finally {
        putting.decrementAndGet();
      }
    }

    @Override
    public Optional<byte[]> get(String key) throws IOException {
      return ifUp().get(key);
    }

    @Override
    public void delete(String key) throws IOException {
      ifUp().delete(key);
    }

    @Override
    public void list(String folder, Visitor visitor) throws IOException {
      ifUp().list(folder, visitor);
    }
  }
}
