package org.chainmail.authority;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import org.chainmail.authority.notes.Notebook;
import org.chainmail.authority.notes.Notes;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Hash;

/**
 * What has lately become of invitations and requests that run out too soon to be worth a record.
 */
final class PassingNotes {
  private final Ledger ledger;
  private final String kind;
  private final InstantSource clock;

  PassingNotes(Ledger ledger, String kind, InstantSource clock) {
    this.ledger = ledger;
    this.kind = Notebook.PASSING + kind;
    this.clock = clock;
  }

  void put(Hash id, ByteString value) throws IOException {
    notes().put(id, Protos.bytes(Longs.toByteArray(clock.millis())).concat(value));
  }

  Optional<ByteString> of(Hash id) throws IOException {
    return Optional.ofNullable(notes().all().get(id)).map(it -> it.substring(Long.BYTES));
  }

  void forgetOlderThan(Duration age) throws IOException {
    for (Map.Entry<Hash, ByteString> note : notes().all().entrySet()) {
      if (clock.millis() - Longs.fromByteArray(note.getValue().toByteArray()) > age.toMillis()) {
        notes().remove(note.getKey());
      }
    }
  }

  private Notes notes() throws IOException {
    return ledger.scribe().notes(kind);
  }
}
