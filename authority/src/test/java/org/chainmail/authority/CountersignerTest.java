package org.chainmail.authority;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Instant;
import org.chainmail.frames.LastHeadsFrames;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.Signed;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.witness.KeptDating;
import org.junit.jupiter.api.Test;

class CountersignerTest {
  private static final Hash PHONE = Hash.digest(new byte[] {1});

  private final SigningKey key = SigningKey.generate(Ed25519.fastest());
  private final DirectoryState directory = new DirectoryState();
  private Instant now = Instant.ofEpochSecond(1_800_000_000);
  private final Countersigner countersigner = new Countersigner(directory, key, () -> now);

  @Test
  void itSignsOnlyInTheSecondsAfterTheRevocation() {
    assertThat(signature()).isEmpty();
    revoke(false);

    now = now.plus(LastHeadsFrames.OPEN_FOR);
    assertThat(signature()).isNotEmpty();
    assertThat(countersigner.recentRevocations().getRecordsList()).hasSize(1);

    now = now.plusMillis(1);
    assertThat(signature()).isEmpty();
    assertThat(countersigner.recentRevocations().getRecordsList()).isEmpty();
  }

  @Test
  void aClockThatIsPutBackGivesNoMoreTime() {
    revoke(false);

    now = now.minusSeconds(3600);

    assertThat(signature()).isEmpty();
  }

  @Test
  void aRevocationThatIsHandedBackOrListedAgainIsNotNew() {
    revoke(true);
    assertThat(signature()).isEmpty();

    revoke(false);
    assertThat(signature()).isEmpty();
  }

  private void revoke(boolean handedBack) {
    DirectoryChange change =
        DirectoryChange.newBuilder()
            .addRevocations(Protos.bytes(Revocation.issue(PHONE, new UserId("ben"), key).encode()))
            .setHandedBack(handedBack)
            .build();
    countersigner.beforeApplying(change);
    directory.apply(change);
  }

  private ByteString signature() {
    KeptDating.Claims claims =
        KeptDating.Claims.newBuilder().setDevice(Protos.bytes(PHONE)).build();
    return countersigner
        .countersign(Signed.newBuilder().addRecords(claims.toByteString()).build())
        .getRecords(0);
  }
}
