package org.chainmail.device.heads;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.random.RandomGenerator;
import org.chainmail.device.chain.Chain;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Merkle;
import org.chainmail.protocol.Statement;
import org.chainmail.wire.witness.Notice;

/**
 * Keeps a ward from reporting one head dozens of times. Every member whose turn comes before the
 * first report is announced would make the same one. So few report an entry that has only just
 * arrived, more as it ages, and all once it is a second old. The others report it in their next
 * turn, unless the witness has it by then.
 */
final class FreshEntries {
  /** It comes out of the 15 seconds in which a lie is flagged. */
  static final long FRESH_MILLIS = 1000;

  /** So many members report even the freshest entry. */
  private static final double EAGER = 2;

  /** What is forgotten counts as old. */
  private static final int REMEMBERED = 64;

  private record Arrival(ConversationId conversation, long afterIndex, long atMillis) {}

  private final Deque<Arrival> arrivals = new ArrayDeque<>(0);

  void add(ConversationId conversation, long previousIndex, long nowMillis) {
    while (!arrivals.isEmpty()
        && (arrivals.size() == REMEMBERED
            || nowMillis - arrivals.getFirst().atMillis >= FRESH_MILLIS)) {
      arrivals.removeFirst();
    }
    arrivals.add(new Arrival(conversation, previousIndex, nowMillis));
  }

  void forget(ConversationId conversation) {
    arrivals.removeIf(each -> each.conversation.equals(conversation));
  }

  /** Only if the witness holds a prefix of the chain, and lacks nothing but fresh messages. */
  boolean leavesToOthers(Chain chain, Notice held, long nowMillis, RandomGenerator chance) {
    double age = (double) millisLacked(chain, held, nowMillis) / FRESH_MILLIS;
    if (age >= 1 || held.getUnresolvedCount() > 0 || held.getRemoved() || held.getSolicited()) {
      return false;
    }
    double eagerness = EAGER * Math.pow(chain.access().members().size(), age - 1);
    return eagerness < 1
        && chance.nextDouble() >= eagerness
        && chain.rosterIndexes().stream().noneMatch(index -> index >= held.getRosterEnd())
        && isPrefix(held, chain);
  }

  /** How long ago the first entry arrived that the witness lacks, or a second if not lately. */
  private long millisLacked(Chain chain, Notice held, long nowMillis) {
    Statement own = chain.receipt().statement();
    long millis = FRESH_MILLIS;
    if (held.hasIndex() && held.getIndex() < own.head().index()) {
      for (Arrival each : arrivals) {
        if (each.afterIndex <= held.getIndex() && each.conversation.equals(own.conversation())) {
          millis = nowMillis - each.atMillis;
        }
      }
    }
    return millis;
  }

  /** Else a relay could hide a fork for ever, by giving one side an entry just before each turn. */
  private static boolean isPrefix(Notice held, Chain chain) {
    if (held.getDigest().isEmpty()) {
      return true; // No notice has come since the two agreed.
    }
    Statement own = chain.receipt().statement();
    long index = held.getIndex();
    if (index < chain.firstIndex()
        || ChainState.checkpointIndex(index) != ChainState.checkpointIndex(own.head().index())) {
      return false;
    }
    Head head = new Head(index, chain.link(index).hash());
    Statement then =
        new Statement(
            own.conversation(), head, Merkle.root(chain.tree(), index + 1), own.checkpoint());
    return Protos.bytes(then.digest()).equals(held.getDigest());
  }
}
