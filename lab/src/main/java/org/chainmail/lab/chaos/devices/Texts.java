package org.chainmail.lab.chaos.devices;

import com.google.common.base.Splitter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.chainmail.client.SendId;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;

/** The messages of a run, and how they and hashes are abbreviated in its record. */
public final class Texts {
  /** Begins every message, so that a leak into a server's files can be found. */
  public static final String MARKER = "chainmail-lab-plaintext";

  private static final int PREFIX_DIGITS = 16;
  private static final long SEND_TAG = 0x6c6162;

  private Texts() {}

  /** A send's name in the record. */
  public static String name(long number) {
    return "s" + number;
  }

  /** The id gives the name back, so an outcome can be recorded even after a restart. */
  public static SendId idOf(String send) {
    return new SendId(SEND_TAG, Long.parseLong(send.substring(1)));
  }

  /** Empty for a founding or a change of members. */
  public static Optional<String> nameOf(SendId id) {
    return id.high() == SEND_TAG ? Optional.of(name(id.low())) : Optional.empty();
  }

  public static String of(String send, int length) {
    String start = MARKER + " " + send + " ";
    Random random = new Random(send.hashCode());
    StringBuilder text = new StringBuilder(start);
    random.ints(Math.max(0, length - start.length()), 'a', 'z').forEach(text::appendCodePoint);
    return text.toString();
  }

  public static String sendOf(String text) {
    List<String> words = Splitter.on(' ').limit(3).splitToList(text);
    return words.size() == 3 ? words.get(1) : "?";
  }

  public static String digest(String text) {
    return prefix(Hash.digest(text.getBytes(StandardCharsets.UTF_8)));
  }

  public static String prefix(Hash hash) {
    return hash.toString().substring(0, PREFIX_DIGITS);
  }

  public static String prefix(ConversationId conversation) {
    return conversation.toString().substring(0, PREFIX_DIGITS);
  }
}
