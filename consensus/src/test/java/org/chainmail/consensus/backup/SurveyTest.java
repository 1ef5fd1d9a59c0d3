package org.chainmail.consensus.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.abort;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.chainmail.bucket.Bucket;
import org.chainmail.bucket.BucketAddress;
import org.chainmail.consensus.admin.BackupVerdict;
import org.chainmail.consensus.backup.StoredBackup.Choice;
import org.chainmail.consensus.backup.StoredBackup.Take;
import org.chainmail.consensus.backup.format.PartList;
import org.chainmail.consensus.backup.format.StoredBase;
import org.chainmail.consensus.backup.format.StoredPiece;
import org.chainmail.consensus.peer.ClusterMap;
import org.chainmail.consensus.peer.Placement;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.storage.Disk;
import org.chainmail.consensus.storage.Positions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SurveyTest {
  private static final long TERM = 4L << 20;
  private static final long RESTORED_TERM = 1L << 41;

  private ShardArchive archive;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    archive = new ShardArchive(new BucketAddress.InFolder(folder).open(), 0);
  }

  @ParameterizedTest
  @EnumSource(Take.class)
  void noChoiceHidesAGapOrAnEmptyBackup(Take take) throws IOException {
    assertThat(survey().verdict(take)).isEqualTo(BackupVerdict.EMPTY);
    piece(0, 0, TERM, 5, 10);
    assertThat(survey().verdict(take)).isEqualTo(BackupVerdict.WHOLE);
    piece(TERM, 7, TERM, 9, 30);

    assertThat(survey().verdict(take)).isEqualTo(BackupVerdict.GAP);
    assertThat(survey().taken(take).end().getIndex()).isEqualTo(5);
  }

  @ParameterizedTest
  @EnumSource(Take.class)
  void theLossOfTheLastPieceIsAGap(Take take) throws IOException {
    piece(0, 0, TERM, 5, 10);
    archive.noteLast(new Piece(Positions.of(TERM, 5), Positions.of(TERM, 7), 20, 0));

    assertThat(survey().verdict(take)).isEqualTo(BackupVerdict.GAP);
  }

  @Test
  void theNoteOfTheLastPieceMovesOnAndLeavesNoneBehind() throws IOException {
    archive.bucket().put("shard-0/last", new byte[0]); // As 0.6.0 named it.
    Set<String> notes = new HashSet<>();
    for (int hour : List.of(1, 2, 3, 0)) {
      archive.noteLast(new Piece(Positions.START, Positions.of(TERM, 5), hour * 3_600_000L, 0));
      notes.add(Iterables.getOnlyElement(archive.bucket().list("shard-0/")).key());
    }

    assertThat(notes).hasSize(4);
  }

  @Test
  void theBucketsClockIsReadSeldom() throws IOException {
    Bucket bucket = archive.bucket();
    BackupPlan plan =
        new BackupPlan(bucket, "Larkspur", Path.of("unused"), Duration.ofDays(7), Duration.ZERO);
    long first = plan.expiredBeforeMillis();
    bucket.delete(bucket.list("clock/").getFirst().key());

    assertThat(plan.expiredBeforeMillis()).isEqualTo(first);
    assertThat(bucket.list("clock/")).isEmpty();
  }

  @Test
  void theLastPieceOfAQuietShardNeverExpires() throws IOException {
    piece(0, 0, TERM, 5, 10);
    archive.noteLast(survey().usable().pieces().getFirst());

    archive.expire(survey(), survey().taken(Take.ONLY), 1_000);

    assertThat(survey().verdict(Take.ONLY)).isEqualTo(BackupVerdict.WHOLE);
  }

  @Test
  void aSnapshotAfterAnOutageAndAnElectionIsNoSecondHistory() throws IOException {
    piece(0, 0, TERM, 5, 10);
    base(TERM + 1, 50, 20);
    piece(TERM + 1, 50, TERM + 1, 55, 30);

    assertThat(survey().verdict(Take.ONLY)).isEqualTo(BackupVerdict.WHOLE);
  }

  @Test
  void aLaterDateIsGivenOnlyToASnapshotThatCouldFollowTheEnd() throws IOException {
    base(TERM + 2, 50, 10);
    piece(0, 0, TERM, 5, 20);
    History longest = survey().taken(Take.ONLY);
    assertThat(survey().verdict(Take.ONLY)).isEqualTo(BackupVerdict.BRANCHED);
    assertThat(survey().redated(longest, 19)).as("by a clock that is behind").isEmpty();
    assertThat(survey().redated(longest, 30)).contains(new Base(Positions.of(TERM + 2, 50), 30));

    piece(TERM, 5, RESTORED_TERM, 7, 25);
    assertThat(survey().redated(longest, 30)).as("beside a rehearsal's").isEmpty();
  }

  /** Just after a move, one replica sends its snapshot while another sends from the start. */
  @Test
  void aShardsOwnPastThatWasSentAfterItsSnapshotIsNoSecondHistory() throws IOException {
    base(TERM + 1, 56, 10);
    piece(0, 0, TERM, 27, 20);

    assertThat(survey().verdict(Take.ONLY))
        .as("once it is whole, assert that, and take its line out of the README's known issues")
        .isEqualTo(BackupVerdict.BRANCHED);
    abort("Known issue: the backup is called branched");
  }

  @Test
  void anAbandonedHistoryIsKeptWholeUntilItsEndHasExpired() throws IOException {
    base(TERM, 50, 10);
    piece(TERM, 50, TERM, 55, 20);
    piece(0, 0, RESTORED_TERM, 2, 40);
    History present = survey().taken(Take.NEWEST);

    archive.expire(survey(), present, 39);
    assertThat(survey().verdict(Take.ONLY)).isEqualTo(BackupVerdict.BRANCHED);
    assertThat(survey().taken(Take.ONLY).end().getIndex()).isEqualTo(55);

    archive.expire(survey(), present, 41);
    assertThat(survey().verdict(Take.ONLY)).isEqualTo(BackupVerdict.WHOLE);
    assertThat(survey().all().bases()).isEmpty();
  }

  @Test
  void aTimeBeforeTheOldestSnapshotIsRefused() throws IOException {
    Editions.ofMap(archive.bucket()).put(1, mapOf(1));
    base(TERM, 50, 10);

    assertThatIOException()
        .isThrownBy(new StoredBackup(archive.bucket(), new Choice(5, Take.ONLY))::requireReachBack)
        .withMessageContaining("Choose a later time");
  }

  @Test
  void aRehearsalWhileTheClusterWasStoppedIsNotRestoredUnasked() throws IOException {
    piece(0, 0, TERM, 5, 10);
    piece(TERM, 5, RESTORED_TERM, 6, 20);
    archive.bucket().put("map/" + Names.of(1_000, 20), Disk.encode(mapOf(2)));
    piece(TERM, 5, TERM + 1, 9, 30);
    archive.bucket().put("map/" + Names.of(3, 30), Disk.encode(mapOf(1)));
    directory("ada, a trial user", 21);
    directory("ada", 31);

    assertThatIOException()
        .isThrownBy(() -> new StoredBackup(archive.bucket(), Choice.NONE))
        .withMessageContaining("two histories");
    assertThat(new StoredBackup(archive.bucket(), new Choice(Long.MAX_VALUE, Take.NEWEST)).shards())
        .map(ShardRestore::lastIndex)
        .containsExactly(9L);
    assertThat(
            new StoredBackup(archive.bucket(), new Choice(Long.MAX_VALUE, Take.NEWEST)).directory())
        .asString()
        .isEqualTo("ada");
  }

  @Test
  void aLostPartOfTheDirectoryIsAGapAndIsToBeSentAgain() throws IOException {
    Editions.ofMap(archive.bucket()).put(1, mapOf(1));
    directory("ada", 10);
    BackupPlan plan =
        new BackupPlan(
            archive.bucket(), "Larkspur", Path.of("unused"), Duration.ZERO, Duration.ZERO);
    SharedSurvey shared = new SharedSurvey(plan);
    assertThat(shared.step()).isFalse();

    archive.bucket().delete(archive.bucket().list("directory/parts/").getFirst().key());
    assertThat(shared.step()).isTrue();
    assertThat(shared.flaw()).contains(BackupVerdict.GAP);

    directory("ada", 20);
    assertThat(shared.step()).isFalse();
    assertThat(shared.flaw()).isEmpty();
  }

  @Test
  void theAdviceForABadPartOfTheDirectoryLeadsToARestoreAndNamesItsCost() throws IOException {
    Bucket bucket = archive.bucket();
    Editions.ofMap(bucket).put(1, mapOf(1));
    directory("ada, ben", 20);
    directory("ada, ben", 21);
    String part = bucket.list("directory/parts/").getFirst().key();
    directory("ada", 10);
    String editions = "directory/editions/" + (Long.MAX_VALUE - 8) + "-";
    StoredBackup backup = new StoredBackup(bucket, Choice.NONE);

    bucket.put(part, new byte[8]);
    assertThatThrownBy(backup::directory)
        .hasMessageNotContaining("does without")
        .hasMessageContainingAll(part, "is damaged", editions, "revoke --repeated");
    bucket.delete(part);
    assertThatThrownBy(backup::directory)
        .isInstanceOf(BadObject.class)
        .hasMessageContainingAll(part, editions, "revoke --repeated");

    for (Bucket.Item edition : bucket.list("directory/editions/")) {
      if (edition.key().startsWith(editions)) {
        bucket.delete(edition.key());
      }
    }
    assertThat(backup.directory()).asString().isEqualTo("ada");
  }

  @Test
  void theAdviceToDeleteAnEditionOfTheDirectoryNamesItsCost() throws IOException {
    Editions.ofMap(archive.bucket()).put(1, mapOf(1));
    directory("ada", 10);
    String edition = "directory/editions/" + Names.of(8, 20);
    archive.bucket().put(edition, new byte[] {1, 2, 3, 4, 5, 6, 7, 8});

    assertThatThrownBy(new StoredBackup(archive.bucket(), Choice.NONE)::directory)
        .hasMessageContainingAll(edition, "is damaged", "revoke --repeated");
  }

  @Test
  void whatOneChoiceRestoredStandsForNoOther(@TempDir Path disks) throws IOException {
    piece(0, 0, TERM, 5, 10);
    piece(TERM, 5, TERM, 9, 20);
    piece(TERM, 5, RESTORED_TERM, 7, 30);
    List<Choice> choices =
        List.of(
            new Choice(Long.MAX_VALUE, Take.LONGEST),
            new Choice(Long.MAX_VALUE, Take.NEWEST),
            new Choice(15, Take.ONLY));

    for (Choice first : choices) {
      Path data = Files.createTempDirectory(disks, "data");
      new ShardRestore(archive, first).writeTo(data, 1, _ -> {});
      for (Choice second : choices) {
        assertThat(new ShardRestore(archive, second).agreesWithReplicaIn(data))
            .as("%s after %s", second, first)
            .isEqualTo(second.equals(first));
      }
    }
  }

  private void directory(String content, long atMillis) throws IOException {
    ByteString part =
        DirectoryShipper.partsIn(archive.bucket())
            .put(content.getBytes(StandardCharsets.UTF_8), new HashSet<>());
    archive
        .bucket()
        .put(
            "directory/editions/" + Names.of(content.length(), atMillis),
            Disk.encode(PartList.newBuilder().addDigests(part).build()));
  }

  private static ClusterMap mapOf(int shards) {
    ClusterMap.Builder map = ClusterMap.newBuilder();
    IntStream.range(Groups.META, shards)
        .forEach(it -> map.putGroups(it, Placement.getDefaultInstance()));
    return map.build();
  }

  private Survey survey() throws IOException {
    return archive.survey(Long.MAX_VALUE);
  }

  private void piece(long termBefore, long before, long term, long last, long atMillis)
      throws IOException {
    archive.put(
        new Piece(Positions.of(termBefore, before), Positions.of(term, last), atMillis, 0),
        StoredPiece.newBuilder()
            .addAllEntries(
                Collections.nCopies((int) (last - before), StoredPiece.Entry.getDefaultInstance()))
            .build());
  }

  private void base(long term, long index, long atMillis) throws IOException {
    archive.put(new Base(Positions.of(term, index), atMillis), StoredBase.getDefaultInstance());
  }
}
