package org.chainmail.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OwnedBucketTest {

  private static final int A_WHILE = 60;

  /** An address, at which any set of objects can be mounted. */
  private static class Mount implements Bucket {
    final String address;
    TreeMap<String, byte[]> objects = new TreeMap<>();

    Mount(String address) {
      this.address = address;
    }

    Mount copyTo(String other) {
      Mount copy = new Mount(other);
      copy.objects.putAll(objects);
      return copy;
    }

    @Override
    public void put(String key, byte[] content) {
      objects.put(key, content);
    }

    @Override
    public Optional<byte[]> get(String key) {
      return Optional.ofNullable(objects.get(key));
    }

    @Override
    public void delete(String key) {
      objects.remove(key);
    }

    @Override
    public void list(String folder, Bucket.Visitor visitor) throws IOException {
      for (String key : objects.subMap(folder, folder + "~").keySet()) {
        visitor.visit(new Bucket.Item(key, 0, 0));
      }
    }

    @Override
    public String toString() {
      return address;
    }
  }

  private final Mount share = new Mount("/mnt/share");

  private Nodes hospital(BucketUse use) {
    return new Nodes(use, "Larkspur").startAll(share).tend(A_WHILE);
  }

  @Test
  void whateverWasCalledSavedIsInTheBucketThoughItIsSwappedEmptiedMovedAndRehearsedOn() {
    int files = 0;
    for (int seed = 0; seed < 300; seed++) {
      files += mistreat(seed);
    }
    assertThat(files).isGreaterThan(10_000);
  }

  private static int mistreat(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Mount real = new Mount("first");
    Nodes nodes = new Nodes(BucketUse.FILES, "Larkspur").startAll(real);
    List<String> saved = new ArrayList<>();
    if (random.nextBoolean()) {
      nodes.start("n1", new Mount("mistyped"));
      sendSome(nodes, random, saved);
      nodes.start("n1", real);
    }
    for (int step = 0; step < 8; step++) {
      Mount older = real.copyTo("older");
      nodes.tend(A_WHILE);
      assertThat(Nodes.NAMES).as("seed %d", seed).allMatch(node -> nodes.send(node, saved));
      String one = Nodes.NAMES.get(random.nextInt(3));
      TreeMap<String, byte[]> right = real.objects;
      switch (random.nextInt(7)) {
        case 0 -> {
          real.objects = new TreeMap<>();
          sendSome(nodes, random, saved);
          nodes.startAll(real);
        }
        case 1 -> real.objects = older.objects;
        case 2 -> nodes.start(one, random.nextBoolean() ? older : new Mount("mistyped"));
        case 3 -> {
          Mount overlooked = real;
          real = real.copyTo("moved " + step);
          right = real.objects;
          nodes.startAll(real).start(one, overlooked);
        }
        case 4 -> {
          Mount momentsOld = real.copyTo("moments old");
          assertThat(nodes.send(one, saved)).isTrue();
          real.objects = momentsOld.objects;
          if (random.nextBoolean()) {
            nodes.start(one, real);
          }
        }
        case 5 -> {
          real.objects = random.nextBoolean() ? older.objects : new TreeMap<>();
          if (random.nextBoolean()) {
            nodes.forgetIdentities();
          }
          nodes.startAll(real);
        }
        default -> rehearse(nodes, real, saved);
      }
      sendSome(nodes, random, saved);
      real.objects = right;
      nodes.start(one, real);
      assertThat(right.keySet()).as("seed %d", seed).containsAll(saved);
    }
    return saved.size();
  }

  private static void rehearse(Nodes real, Mount bucket, List<String> saved) {
    Nodes rehearsal = real.restoredCopy().startAll(bucket);
    for (int time = 0; time < A_WHILE; time += 4) {
      real.tend(4);
      rehearsal.tend(4);
      assertThatIOException().isThrownBy(() -> rehearsal.on("n1").delete(saved.getFirst()));
    }
  }

  private static void sendSome(Nodes nodes, SplittableRandom random, List<String> saved) {
    for (int file = 0; file < 8; file++) {
      nodes.send(Nodes.NAMES.get(random.nextInt(3)), saved);
      nodes.tend(random.nextInt(10));
    }
  }

  @Test
  void everyNodeRefusesACopyThatLacksOneNodesFileUntilTheRightOneIsBack() {
    for (int seed = 0; seed < 300; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Mount place = new Mount("share");
      Nodes nodes = new Nodes(BucketUse.FILES, "Larkspur");
      for (String node : Nodes.NAMES) {
        nodes.start(node, place);
        nodes.tend(random.nextInt(8));
      }
      nodes.tend(A_WHILE + random.nextInt(8));
      List<String> saved = new ArrayList<>();
      Mount older = place.copyTo("older");
      assertThat(nodes.send(Nodes.NAMES.get(random.nextInt(3)), saved)).isTrue();
      nodes.tend(random.nextInt(20));
      TreeMap<String, byte[]> right = place.objects;

      place.objects = older.objects;
      nodes.tend(random.nextInt(2 * OwnedBucket.TENDINGS_A_BEAT));
      if (random.nextBoolean()) {
        nodes.startAll(place);
      }
      nodes.tend(random.nextInt(A_WHILE));
      assertThat(Nodes.NAMES).as("seed %d", seed).noneMatch(node -> nodes.send(node, saved));

      place.objects = right;
      nodes.tend(A_WHILE);
      assertThat(Nodes.NAMES).as("seed %d", seed).allMatch(node -> nodes.send(node, saved));
    }
  }

  @Test
  void anOlderCopyIsRefusedThoughTheNodeThatWroteHasForgottenIt() {
    Nodes nodes = hospital(BucketUse.FILES);
    List<String> saved = new ArrayList<>();
    Mount older = share.copyTo("older");
    assertThat(nodes.send("n1", saved)).isTrue();
    nodes.start("n1", share);
    nodes.tend(A_WHILE);

    share.objects = older.objects;
    nodes.tend(A_WHILE);

    assertThat(Nodes.NAMES).noneMatch(node -> nodes.send(node, saved));
  }

  @Test
  void aNodeThatStartsWhileAShardHasNoLeaderLearnsItsLastFileFromTheOthers() {
    Nodes nodes = hospital(BucketUse.FILES);
    List<String> saved = new ArrayList<>();
    assertThat(nodes.send("n1", saved)).isTrue();
    nodes.tend(A_WHILE).hasLeader = false;

    for (String node : Nodes.NAMES) {
      nodes.tend(A_WHILE).start(node, share);
      assertThat(nodes.tend(A_WHILE).on(node).mayAdd()).as(node).isTrue();
    }

    share.objects.remove(saved.getFirst());
    nodes.start("n1", share);
    assertThat(nodes.tend(A_WHILE).on("n1").mayAdd()).as("in an older copy").isFalse();
  }

  @Test
  void theOperatorCanSettleForAnOlderCopy() {
    Nodes nodes = hospital(BucketUse.FILES);
    List<String> saved = new ArrayList<>();
    Mount older = share.copyTo("older");
    assertThat(nodes.send("n1", saved)).isTrue();
    share.objects = older.objects;
    assertThat(nodes.tend(A_WHILE).on("n2").problem().orElse("")).contains("older copy");

    nodes.startAll(share).tend(A_WHILE);
    String advice = nodes.on("n2").problem().orElseThrow();
    share.put(advice.substring(advice.lastIndexOf(' ') + 1), new byte[0]);
    nodes.tend(A_WHILE);
    Mount settled = share.copyTo("settled");
    assertThat(Nodes.NAMES).allMatch(node -> nodes.send(node, saved));

    share.objects = settled.objects;
    nodes.startAll(share).tend(A_WHILE);
    assertThat(Nodes.NAMES).as("after another loss").noneMatch(node -> nodes.send(node, saved));
  }

  @Test
  void anUnmountedShareIsLeftEmptyAndNoFileIsCalledMissingFromIt() {
    Nodes nodes = hospital(BucketUse.FILES);
    share.objects = new TreeMap<>();

    assertThatIOException().isThrownBy(() -> nodes.on("n1").get("scan"));
    assertThat(nodes.tend(A_WHILE).on("n1").problem().orElseThrow()).contains("Mount its disk");
    assertThat(share.objects).isEmpty();
  }

  @Test
  void aBackupTakesANewAddressButNotAnEmptyFolderAtItsOwn() {
    Nodes nodes = hospital(BucketUse.BACKUP);
    share.objects = new TreeMap<>();
    assertThat(nodes.startAll(share).tend(A_WHILE).on("n1").mayAdd()).isFalse();
    assertThat(nodes.startAll(new Mount("new")).tend(A_WHILE).on("n1").mayAdd()).isTrue();
  }

  @Test
  void aRehearsalNeverWritesTheBackupAndARealRestoreDoes() {
    Nodes real = hospital(BucketUse.BACKUP);
    Nodes rehearsal = real.restoredCopy().startAll(share);
    for (int time = 0; time < 2 * A_WHILE; time++) {
      if (time == A_WHILE) {
        real.start("n1", share);
      }
      real.tend(1);
      assertThat(rehearsal.tend(1).on("n1").mayAdd()).isFalse();
    }
    assertThat(real.on("n1").mayAdd()).isTrue();

    assertThat(rehearsal.tend(A_WHILE).on("n1").problem().orElseThrow()).contains("another copy");
    assertThat(real.restoredCopy().startAll(share).tend(A_WHILE).on("n1").mayAdd()).isTrue();
  }

  @Test
  void writesThatLandASecondTimeAndLateStopNothing() {
    for (int seed = 0; seed < 100; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<Runnable> held = new ArrayList<>();
      Mount slow =
          new Mount("slow") {
            @Override
            public void put(String key, byte[] content) {
              super.put(key, content);
              held.add(() -> super.put(key, content));
            }
          };
      Nodes nodes = new Nodes(BucketUse.FILES, "Larkspur").startAll(slow).tend(A_WHILE);
      List<String> saved = new ArrayList<>();
      for (int round = 0; round < 5; round++) {
        held.clear();
        nodes.tend(random.nextInt(5 * A_WHILE));
        List.copyOf(held).reversed().stream()
            .filter(_ -> random.nextBoolean())
            .forEach(Runnable::run);
        nodes.tend(random.nextInt(20));
        assertThat(Nodes.NAMES).as("seed %d", seed).allMatch(node -> nodes.send(node, saved));
      }
    }
  }

  @Test
  void noObjectIsWrittenAThousandTimesInADayAndNoneIsLeftBehind() {
    for (BucketUse use : BucketUse.values()) {
      Multiset<String> versions = HashMultiset.create();
      Mount versioned =
          new Mount("versioned") {
            @Override
            public void put(String key, byte[] content) {
              super.put(key, content);
              versions.add(key);
            }
          };
      Nodes nodes = new Nodes(use, "Larkspur").startAll(versioned).tend(A_WHILE);
      long run = nodes.on("n1").run();
      int objectsAtNoon = 0;
      for (int second = 0; second < 86_400; second++) {
        nodes.tend(4);
        assertThat(Nodes.NAMES).allMatch(node -> nodes.on(node).mayDelete());
        objectsAtNoon = second == 43_200 ? versioned.objects.size() : objectsAtNoon;
      }

      assertThat(versions.entrySet()).allMatch(object -> object.getCount() < 1000);
      assertThat(versioned.objects).hasSize(objectsAtNoon);
      assertThat(nodes.on("n1").run()).as("which would have the backup searched").isEqualTo(run);
      nodes.start("n1", versioned);
      assertThat(nodes.tend(A_WHILE).on("n1").mayDelete()).isTrue();
    }
  }

  @Test
  void aMarkThatTakesNoMoreWritesGivesWayToAnother() {
    Set<String> full = new HashSet<>();
    Bucket capped =
        new Bucket() {
          @Override
          public void put(String key, byte[] content) throws IOException {
            if (full.contains(key)) {
              throw new IOException("MaxVersionsExceeded");
            }
            share.put(key, content);
          }

          @Override
          public Optional<byte[]> get(String key) {
            return share.get(key);
          }

          @Override
          public void delete(String key) {
            share.delete(key);
          }

          @Override
          public void list(String folder, Visitor visitor) throws IOException {
            share.list(folder, visitor);
          }
        };
    Nodes nodes = new Nodes(BucketUse.FILES, "Larkspur").startAll(capped).tend(A_WHILE);
    full.addAll(share.objects.subMap("runs/", "runs/~").keySet());
    nodes.tend(A_WHILE);

    assertThat(Nodes.NAMES).allMatch(node -> nodes.send(node, new ArrayList<>()));
  }

  @Test
  void aCopyThatLacksOnlyAnUncitedFileIsRefusedByAllAtAnyAge() throws IOException {
    Nodes nodes = hospital(BucketUse.FILES);
    List<String> saved = new ArrayList<>();
    for (int round = 0; round < 300; round++) {
      Mount older = share.copyTo("older");
      nodes.on("n1").put("shard-0/uncited-" + round, new byte[1]);
      nodes.tend(4 * OwnedBucket.TENDINGS_A_BEAT);
      TreeMap<String, byte[]> right = share.objects;

      share.objects = older.objects;
      nodes.tend(round % 30);
      assertThat(Nodes.NAMES).as("round %d", round).noneMatch(node -> nodes.send(node, saved));

      share.objects = right;
      nodes.tend(A_WHILE);
      assertThat(Nodes.NAMES).as("round %d", round).allMatch(node -> nodes.send(node, saved));
    }
  }

  @Test
  void aCallThatHangsFailsAndIsToldOfWhileItLasts() {
    CompletableFuture<Optional<byte[]>> answer = new CompletableFuture<>();
    Bucket hung =
        new Mount("/mnt/hung") {
          @Override
          public Optional<byte[]> get(String key) {
            return answer.join();
          }
        };
    Bucket bucket = new TimedBucket(hung, Duration.ofMillis(10));

    assertThatIOException().isThrownBy(() -> bucket.get("scan")).withMessageContaining("hangs");
    assertThat(bucket.whyHung()).isPresent();
    answer.complete(Optional.empty());
  }
}
