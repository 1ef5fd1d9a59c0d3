package org.chainmail.relay.gateway;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.Offer;

/** The last offer that one connection was passed in each conversation. Not thread-safe. */
final class OpenOffers {
  private static final int MOST = 1024;

  /** What the offers say of a run that the connection sends. */
  enum Outlook {
    /** The sender's last run met no race. */
    CLEAR,
    /** Its last run lost a race, so this one probably will. */
    CROWDED,
    /** A guess that an offer has overtaken, so that a better one will follow. */
    OVERTAKEN,
    ANSWER,
    /** Its run has had an offer before, and that came to nothing. */
    ANSWER_AGAIN;

    boolean isAnswer() {
      return this == ANSWER || this == ANSWER_AGAIN;
    }

    boolean isLikelyToLand() {
      return this == CLEAR || this == ANSWER;
    }
  }

  private record Passed(long seq, long index, Outlook next) {}

  private final Map<ByteString, Passed> last = new HashMap<>(0);

  void add(Offer offer) {
    if (last.size() >= MOST) {
      last.clear();
    }
    Passed before = last.get(offer.getConversation());
    boolean again = before != null && before.seq == offer.getSeq();
    last.put(
        offer.getConversation(),
        new Passed(
            offer.getSeq(), offer.getIndex(), again ? Outlook.ANSWER_AGAIN : Outlook.ANSWER));
  }

  /** An offer has one answer, and speaks of one more run after that. */
  Outlook onRun(Append run) {
    Passed offer = last.isEmpty() ? null : last.get(run.getConversation());
    if (offer == null) {
      return Outlook.CLEAR;
    }
    if (!offer.next.isAnswer()) {
      last.remove(run.getConversation());
    } else if (run.getUnprompted() && run.getIndex() < offer.index) {
      return Outlook.OVERTAKEN;
    } else {
      last.put(run.getConversation(), new Passed(offer.seq, offer.index, Outlook.CROWDED));
    }
    return offer.next;
  }
}
