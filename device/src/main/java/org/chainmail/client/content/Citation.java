package org.chainmail.client.content;

import java.util.List;
import org.chainmail.client.Item;
import org.chainmail.client.Overruled;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;

/** A message's reference to an earlier one. The hash ties it to one branch of one conversation. */
public record Citation(Kind kind, long index, Hash hash) {
  /** The order gives the codes of the encoding. */
  public enum Kind {
    REPLY,
    /** Counts only if it is by the original's author. Readers show anyone else's as a reply. */
    CORRECTION,
    ACKNOWLEDGEMENT,
    /** Its author's word that the original landed although they had cancelled it. */
    CANCELLED,
    /**
     * Its author's word that the original had no receipt when it expired. It may have landed late.
     */
    EXPIRED,
    /** Nobody has answered the original in time, so it goes on to a backup, or an alert's role. */
    ESCALATED,
    /** "I'll take it", of an {@link Alert}. The first in the ward's order wins. */
    TAKEN,
    /** An alert's taker opens it to the others again. */
    GIVEN_BACK;

    boolean isRemark() {
      return this != REPLY && this != CORRECTION;
    }
  }

  public static Citation of(Kind kind, Item original) {
    return new Citation(kind, original.index(), original.hash());
  }

  /** What tells its readers that it went against its author's will. */
  public static Citation remarkOn(Overruled message) {
    Kind kind = message.stop() == Refusal.CANCELLED ? Kind.CANCELLED : Kind.EXPIRED;
    return new Citation(kind, message.index(), message.hash());
  }

  /** A sender may cite anything, so readers check before they show a quotation. */
  public boolean matches(Item original) {
    return original.index() == index && original.hash().equals(hash);
  }

  /** That of the remark which cites this, so that it is sent once however often it is asked for. */
  public SendId remarkId() {
    Encoder named = new Encoder().name("remark");
    write(named);
    return SendId.startOf(Hash.digest(named.toBytes()).bytes());
  }

  static Citation read(Decoder in) {
    return new Citation(in.choice(List.of(Kind.values())), in.u64(), in.hash());
  }

  void write(Encoder out) {
    out.u8(List.of(Kind.values()).indexOf(kind)).u64(index).hash(hash);
  }
}
