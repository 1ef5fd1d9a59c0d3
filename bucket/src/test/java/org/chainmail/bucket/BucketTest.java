package org.chainmail.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.chainmail.wire.Ports;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BucketTest {
  private static final byte[] SMALL = {1, 2, 3};
  private static SeaweedFs server;

  @TempDir Path folder;

  @BeforeAll
  static void start(@TempDir Path data) throws IOException {
    server = new SeaweedFs(data);
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anObjectIsReplacedWholeAndCanBeDeletedTwice(boolean inS3) throws IOException {
    byte[] large = new byte[9 << 20];
    new Random(1).nextBytes(large);
    try (Bucket bucket = open(inS3)) {
      assertThat(bucket.get("a/b")).isEmpty();
      bucket.put("a/b", large);
      assertThat(bucket.get("a/b").orElseThrow()).isEqualTo(large);
      bucket.put("a/b", SMALL);
      assertThat(bucket.get("a/b").orElseThrow()).isEqualTo(SMALL);
      bucket.delete("a/b");
      bucket.delete("a/b");
      assertThat(bucket.list("a/")).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aListingGoesPastOnePageInOrderAndStaysInItsFolder(boolean inS3) throws IOException {
    List<String> keys = IntStream.range(0, 1_010).mapToObj("log/%04d"::formatted).toList();
    try (Bucket bucket = open(inS3)) {
      for (String key : keys.reversed()) {
        bucket.put(key, SMALL);
      }
      bucket.put("log/deeper/x", SMALL);
      bucket.put("logs/x", SMALL);

      assertThat(bucket.list("log/")).map(Bucket.Item::key).isEqualTo(keys);
      List<Bucket.Item> first = new ArrayList<>();
      bucket.list("log/", item -> first.add(item) && first.size() < 2);
      assertThat(first).map(Bucket.Item::bytes).containsExactly(3L, 3L);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "AWS_ACCESS_KEY_ID, stranger, check AWS_ACCESS_KEY_ID",
    "AWS_SECRET_ACCESS_KEY, wrong, check AWS_SECRET_ACCESS_KEY",
    "AWS_SECRET_ACCESS_KEY, '', needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
  })
  void aWrongKeyIsNamed(String variable, String value, String words) {
    assertThatIOException()
        .isThrownBy(() -> readWith(SeaweedFs.BUCKET, variable, value))
        .withMessageContaining(words);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "localhost:9000", "ftp://localhost", "http://a b"})
  void thereIsNoDefaultServer(String endpoint) {
    assertThatIOException()
        .isThrownBy(new AwsSettings(Map.of("AWS_ENDPOINT_URL", endpoint))::endpoint)
        .withMessageContaining("needs AWS_ENDPOINT_URL");
  }

  @Test
  void aMissingBucketOrServerOrFolderIsNotTakenForAMissingObject() {
    assertThatIOException()
        .isThrownBy(() -> readWith("s3://absent", "AWS_REGION", ""))
        .withMessageContaining("NoSuchBucket");
    String nobody = "http://127.0.0.1:" + Ports.free();
    assertThatIOException()
        .isThrownBy(() -> readWith(SeaweedFs.BUCKET, "AWS_ENDPOINT_URL", nobody))
        .withMessageContaining(nobody + " cannot be reached");
    assertThatIOException()
        .isThrownBy(() -> new FolderBucket(folder.resolve("unmounted"), 0).get("x"))
        .withMessageContaining("mount its disk");
  }

  @Test
  void aFolderLeavesTheNodeItsFreeSpace() {
    assertThatIOException()
        .isThrownBy(() -> new FolderBucket(folder, Long.MAX_VALUE).put("x", SMALL))
        .withMessageContaining("is full");
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void nodesThatStartOnAFullFolderCanMakeRoom() throws IOException {
    Nodes nodes = new Nodes(BucketUse.FILES, "Larkspur");
    nodes.startAll(new FolderBucket(folder, 0)).tend(2).on("n1").put("x", SMALL);

    nodes.startAll(new FolderBucket(folder, Long.MAX_VALUE)).tend(40).on("n1").delete("x");

    assertThat(folder.resolve("x")).doesNotExist();
  }

  @Test
  void aFullFolderStillTellsTheTimeByWhichItsBackupExpires() throws IOException {
    Bucket full = new FolderBucket(folder, Long.MAX_VALUE);

    full.put(Bucket.CLOCK + 0, new byte[1]);

    assertThat(full.has(Bucket.CLOCK + 0)).isTrue();
    assertThatIOException().isThrownBy(() -> full.put("x", SMALL)).withMessageContaining("is full");
  }

  @Test
  void anothersDataIsLeftAlone() throws IOException {
    Bucket bucket = open(false);
    new Nodes(BucketUse.FILES, "Larkspur").startAll(bucket).tend(2).on("n1").put("x", SMALL);

    assertThatIOException()
        .isThrownBy(
            () ->
                new Nodes(BucketUse.FILES, "Foxglove")
                    .startAll(bucket)
                    .tend(2)
                    .on("n1")
                    .delete("x"))
        .withMessageContaining("another hospital's data");
    assertThat(bucket.get("x")).isPresent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"s3://", "s3:/one", "s3://bucket/../x", "s3://bucket//x", "nas:/backups"})
  void aMalformedAddressIsNotTakenForAFolder(String typed) {
    assertThatIllegalArgumentException().isThrownBy(() -> BucketAddress.parse(typed));
  }

  private static void readWith(String address, String variable, String value) throws IOException {
    Map<String, String> environment = new HashMap<>(server.environment());
    environment.put(variable, value);
    try (Bucket bucket = BucketAddress.parse(address).open(environment, 0)) {
      var _ = bucket.get("x");
    }
  }

  private Bucket open(boolean inS3) throws IOException {
    return inS3 ? server.open(folder.getFileName().toString()) : new FolderBucket(folder, 0);
  }
}
