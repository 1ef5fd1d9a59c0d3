package org.chainmail.protocol;

/**
 * All of an entry that stays the same across a relink.
 *
 * @param device the id of the sender's certificate
 * @param seq counts this device's entries in this conversation, from 1
 * @param epoch for a message, the commitment to its key; otherwise zero
 * @param base the sender's verified head when it sealed the entry
 * @param checkpoint the newest checkpoint at or before the base, or zero
 * @param roster for an entry that changes the roster, the {@linkplain Access#rosterHash roster's
 *     hash} at the base. Zero for other entries, and for all of version 1
 */
public record Header(
    ConversationId conversation,
    Hash device,
    long seq,
    Kind kind,
    Hash epoch,
    Head base,
    Hash checkpoint,
    Hash roster,
    Hash bodyHash) {
  private static final int BYTES = 1 + ConversationId.BYTES + 8 + 1 + 8 + 5 * Hash.BYTES;

  /** Whether it is a link of the roster's own chain, which only version 2 has. */
  public boolean isLinked() {
    return !roster.equals(Hash.ZERO);
  }

  public byte[] encode() {
    Encoder out = conversation.write(new Encoder(BYTES).version(isLinked()));
    out.hash(device).u64(seq).u8(kind.code()).hash(epoch);
    return writeBase(out).hash(bodyHash).toBytes();
  }

  /** The base, and what the sender held to be true there. */
  Encoder writeBase(Encoder out) {
    base.write(out).hash(checkpoint);
    return isLinked() ? out.hash(roster) : out;
  }
}
