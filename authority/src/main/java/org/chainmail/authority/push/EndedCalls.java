package org.chainmail.authority.push;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Queue;
import org.chainmail.authority.notes.Notes;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;

/**
 * The calls that their callers have ended in the last shift, which a reader who is behind must not
 * open again. It belongs to a {@link Summoner}, whose lock guards it.
 */
final class EndedCalls {
  private static final int MOST = 100_000;

  private record Ended(Hash key, long atMillis) {
    static Ended read(ByteString note) {
      return Decoder.whole(note.toByteArray(), "ended call", in -> new Ended(in.hash(), in.u64()));
    }
  }

  private final Notes notes;
  private final CallClock clock;
  private final Queue<Ended> oldestFirst = new ArrayDeque<>();

  EndedCalls(Notes notes, CallClock clock) throws IOException {
    this.notes = notes;
    this.clock = clock;
    SoundNotes<Ended> sound = new SoundNotes<>("ended-calls", notes, Ended::read);
    sound.all().stream()
        .sorted(Comparator.comparingLong(Ended::atMillis))
        .forEach(oldestFirst::add);
  }

  boolean has(Hash key) {
    return notes.all().containsKey(key);
  }

  void add(Hash key) throws IOException {
    long nowMillis = clock.millis();
    notes.put(key, Protos.bytes(new Encoder().hash(key).u64(clock.inNotes(nowMillis)).toBytes()));
    oldestFirst.add(new Ended(key, nowMillis));
    while (oldestFirst.size() > MOST
        || Math.abs(nowMillis - oldestFirst.element().atMillis) > Summoner.SHIFT.toMillis()) {
      notes.remove(oldestFirst.remove().key);
    }
  }
}
