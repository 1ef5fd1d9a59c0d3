package org.chainmail.authority;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import org.chainmail.frames.Protos;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.authority.AuthorityRequest;

/**
 * A try that was given up at one host can arrive after its repeat, and would undo any order given
 * since.
 */
final class LateTries {
  /** Longer than a system goes on sending for a closed connection. */
  private static final Duration REMEMBERED = Duration.ofHours(1);

  private final PassingNotes repeats;

  LateTries(Ledger ledger, InstantSource clock) {
    repeats = new PassingNotes(ledger, "repeats", clock);
  }

  synchronized void admit(AuthorityRequest request, Certificate asker) throws IOException {
    Hash question =
        Hash.digest(
            new Encoder().hash(asker.id()).raw(Longs.toByteArray(request.getQuestion())).toBytes());
    int latest = repeats.of(question).map(it -> Ints.fromByteArray(it.toByteArray())).orElse(0);
    if (request.getEarlierTries() < latest) {
      throw new AuthorityRefusal("this request has since been repeated");
    }
    if (request.getEarlierTries() > latest) {
      repeats.put(question, Protos.bytes(Ints.toByteArray(request.getEarlierTries())));
    }
  }

  synchronized void forgetOld() throws IOException {
    repeats.forgetOlderThan(REMEMBERED);
  }
}
