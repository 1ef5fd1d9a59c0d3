package org.chainmail.relay.lodging;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.storage.DiskFolder;
import org.chainmail.wire.witness.KeptDating;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeptDatingsTest {
  private static final Hash PHONE = Hash.digest(new byte[] {1});
  private static final Hash TABLET = Hash.digest(new byte[] {2});

  private final List<KeptDating> ofPhone = new ArrayList<>();
  @TempDir Path folder;
  private Level level = Level.FOUR;
  private KeptDatings kept;

  @BeforeEach
  void open() {
    kept = new KeptDatings(new DiskFolder(folder), () -> level);
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 160})
  void manyBatchesEndInFewFilesAndNothingIsKeptTwice(int batches) throws IOException {
    for (int batch = 0; batch < batches; batch++) {
      keep(10, 5000);
      kept.mergeFiles();
    }
    open();
    assertThat(kept.keep(ofPhone.getFirst())).isFalse();
    assertThat(kept.of(PHONE)).containsExactlyInAnyOrderElementsOf(ofPhone);
    assertThat(kept.of(TABLET)).hasSize(batches);
    assertThat(files()).hasSizeLessThan(16);
  }

  @Test
  void theFilesOfTheLastReleaseStayUntilLevelFourAndAreThenPacked() throws IOException {
    level = Level.THREE;
    keep(20, 100);
    kept.mergeFiles();
    for (KeptDating copy : ofPhone) {
      assertThat(folder.resolve(hex(PHONE) + "-" + hex(Hash.digest(copy.toByteArray()))))
          .hasBinaryContent(copy.toByteArray());
    }
    Path single = files().getFirst();
    byte[] bytes = Files.readAllBytes(single);

    level = Level.FOUR;
    open();
    kept.mergeFiles();
    assertThat(files()).hasSize(1);

    // As a crash may leave it.
    Files.write(single, bytes);
    Files.write(folder.resolve("draft"), bytes);
    open();
    assertThat(kept.of(PHONE)).containsExactlyInAnyOrderElementsOf(ofPhone);
    assertThat(kept.of(TABLET)).hasSize(1);
    keep(1, 100);
    assertThat(kept.of(PHONE)).containsExactlyInAnyOrderElementsOf(ofPhone);
  }

  @Test
  void aDamagedByteLosesOneCopyAtMost() throws IOException {
    keep(3, 10);
    Path pack = files().getFirst();
    byte[] sound = Files.readAllBytes(pack);
    for (int at = 0; at < sound.length; at++) {
      byte[] damaged = sound.clone();
      damaged[at] ^= (byte) 0x81;
      Files.write(pack, damaged);
      open();
      assertThat(kept.of(PHONE)).isSubsetOf(ofPhone).hasSizeGreaterThanOrEqualTo(2);
    }
  }

  @Test
  void aCopyIsGivenBeforeItIsSaved() throws IOException {
    KeptDating copy = dating(PHONE, 0, 10);
    assertThat(kept.keep(copy)).as("the first asks for a save").isTrue();
    assertThat(kept.keep(dating(TABLET, 0, 10))).isFalse();
    assertThat(kept.of(PHONE)).containsExactly(copy);
  }

  private void keep(int copies, int bytes) throws IOException {
    var _ = kept.keep(dating(TABLET, ofPhone.size(), bytes));
    for (int i = 0; i < copies; i++) {
      ofPhone.add(dating(PHONE, ofPhone.size(), bytes));
      var _ = kept.keep(ofPhone.getLast());
    }
    kept.save();
  }

  private static KeptDating dating(Hash device, int number, int bytes) {
    return KeptDating.newBuilder()
        .setClaims(
            KeptDating.Claims.newBuilder().setDevice(Protos.bytes(device)).build().toByteString())
        .setWitness(ByteString.copyFrom(Ints.toByteArray(number)))
        .setSignature(ByteString.copyFrom(new byte[bytes]))
        .build();
  }

  private List<Path> files() {
    return new DiskFolder(folder).names().stream().map(folder::resolve).toList();
  }

  private static String hex(Hash hash) {
    return HexFormat.of().formatHex(hash.bytes());
  }
}
