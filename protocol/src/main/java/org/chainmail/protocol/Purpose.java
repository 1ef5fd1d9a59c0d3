package org.chainmail.protocol;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Locale;

/** What some hashed or signed bytes are for. The tag keeps one use from passing as another. */
public enum Purpose {
  FOUNDING,
  HEADER,
  LINK,
  ENTRY,
  CHECKPOINT,
  ROSTER,
  ROSTER_LINK,
  RECEIPT,
  CERTIFICATE,
  REVOCATION,
  REVOCATION_LIST,
  REVOCATION_HEAD,
  LISTING,
  DEPARTURE,
  RETURN,
  SUSPENSION,
  CONFIRMATION,
  SUPERSESSION,
  RECORDS_POLICY,
  RESTORE,
  ROTA,
  HANDOVER,
  HANDOVER_DATE,
  EPOCH_KEY,
  MESSAGE_KEY,
  EXPORT,
  HEAD,
  HEAD_CODE,
  ADMISSION,
  GREETING,
  SIGN_IN,
  SPARE_KEY,
  KEPT_HEADS,
  LOCKED,
  READ_MARK,
  MUTES,
  OFF_DUTY,
  DATING,
  OPERATOR_ACT,
  OPERATOR_LOG,
  SUCCESSION,
  LEGACY,
  ARCHIVE,
  JOIN_OFFER,
  JOIN_GRANT,
  KEPT_WORD,
  LODGED_POSITIONS;

  @SuppressWarnings("ImmutableEnumChecker") // Never handed out.
  private final byte[] tag =
      ("chainmail/1/" + name().toLowerCase(Locale.ROOT).replace('_', '-') + "\0")
          .getBytes(StandardCharsets.US_ASCII);

  /** SHA-256 of the tag and the bytes. */
  public Hash hash(byte[] bytes) {
    MessageDigest sha256 = Hash.sha256();
    sha256.update(tag);
    return Hash.of(sha256.digest(bytes));
  }

  /** What Ed25519 signs: always a tag and one digest. */
  public byte[] message(Hash digest) {
    return new Encoder(tag.length + Hash.BYTES).raw(tag).hash(digest).toBytes();
  }
}
