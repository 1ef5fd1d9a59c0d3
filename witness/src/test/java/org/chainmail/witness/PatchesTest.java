package org.chainmail.witness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PatchesTest {
  private final Random dice = new Random(1);
  private final Patches patches = new Patches();

  @Test
  void aPatchGivesTheNextRecordWhateverHasChanged() {
    byte[] old = {};
    for (int step = 0; step < 20_000; step++) {
      byte[] next = {};
      for (int pieces = dice.nextInt(6); pieces > 0 && next.length < 40_000; pieces--) {
        int from = dice.nextInt(old.length + 1);
        next =
            Bytes.concat(
                next,
                switch (dice.nextInt(3)) {
                  case 0 -> random(dice.nextInt(1 << dice.nextInt(13)));
                  case 1 -> new byte[dice.nextInt(40)];
                  default -> Arrays.copyOfRange(old, from, dice.nextInt(from, old.length + 1));
                });
      }
      // What lies past the record in its array is no part of it.
      ByteBuffer record = ByteBuffer.wrap(Bytes.concat(next, old), 0, next.length);

      assertThat(Patches.apply(old, patches.between(old, record))).isEqualTo(record);
      old = next;
    }
  }

  @Test
  void whatOnlyMovesIsNotLoggedAgain() {
    byte[] head = random(401);
    byte[] seats = random(9000);
    byte[] old = Bytes.concat(head, random(403), seats);
    byte[] next = Bytes.concat(random(437), head, seats);

    assertThat(patches.between(old, ByteBuffer.wrap(next)).remaining()).isBetween(437, 460);
  }

  private byte[] random(int length) {
    byte[] bytes = new byte[length];
    dice.nextBytes(bytes);
    return bytes;
  }
}
