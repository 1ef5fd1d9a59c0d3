package org.chainmail.lab.bench.preload;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;
import java.util.SplittableRandom;
import org.chainmail.client.Payload;
import org.chainmail.client.SendId;
import org.chainmail.lab.workload.Draws;
import org.chainmail.lab.workload.Event;
import org.chainmail.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * What the benchmark puts in a send id: enough for any recipient to know which message it has, and
 * to derive the bytes that it must hold.
 *
 * @param serial the number of a scheduled send, or a conversation's number and an index in it
 */
public record Stamp(Source source, int bytes, long serial) {
  private static final List<Source> SOURCES = List.of(Source.values());

  /** Leaves each byte a capital or a sign, so that the app has text to work on. */
  private static final long LOW_BITS = 0x1f1f_1f1f_1f1f_1f1fL;

  private static final long LETTERS = 0x4040_4040_4040_4040L;
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Why a message exists. */
  public enum Source {
    SCHEDULE,
    HISTORY,
    HOSTILE_MEMBER,
    /** An acknowledgement, whose serial is the number of the send that it cites. */
    READER
  }

  public static Stamp of(Event.Send send) {
    return new Stamp(Source.SCHEDULE, send.bytes(), send.number());
  }

  static Stamp inHistory(int conversation, long index, int bytes) {
    return new Stamp(Source.HISTORY, bytes, (long) conversation << 32 | index);
  }

  /** Null for an id that no benchmark made. */
  public static @Nullable Stamp read(SendId id) {
    long source = id.high() >>> 32;
    long bytes = id.high() & 0xffff_ffffL;
    return source < SOURCES.size() && bytes <= Limits.TEXT_BYTES
        ? new Stamp(SOURCES.get((int) source), (int) bytes, id.low())
        : null;
  }

  /** For a message of the history, the index at which it was loaded. */
  public long historyIndex() {
    return serial & 0xffff_ffffL;
  }

  public SendId id() {
    return new SendId((long) SOURCES.indexOf(source) << 32 | bytes, serial);
  }

  public Payload payload() {
    SplittableRandom random = contents();
    byte[] content = new byte[bytes];
    int i = 0;
    for (; i + Long.BYTES <= bytes; i += Long.BYTES) {
      WORD.set(content, i, letters(random));
    }
    for (long last = letters(random); i < bytes; last >>>= Byte.SIZE) {
      content[i++] = (byte) last;
    }
    return new Payload(Payload.TEXT, content);
  }

  /** Whether it equals {@link #payload}, which every recipient of every message has to know. */
  public boolean matches(Payload payload) {
    byte[] content = payload.bytes();
    if (content.length != bytes || !payload.type().equals(Payload.TEXT)) {
      return false;
    }
    SplittableRandom random = contents();
    long difference = 0;
    int i = 0;
    for (; i + Long.BYTES <= bytes; i += Long.BYTES) {
      difference |= (long) WORD.get(content, i) ^ letters(random);
    }
    for (long last = letters(random); i < bytes; last >>>= Byte.SIZE) {
      difference |= content[i++] ^ (byte) last;
    }
    return difference == 0;
  }

  private static long letters(SplittableRandom random) {
    return (random.nextLong() & LOW_BITS) | LETTERS;
  }

  private SplittableRandom contents() {
    return Draws.CONTENT.of(SOURCES.indexOf(source), serial);
  }
}
