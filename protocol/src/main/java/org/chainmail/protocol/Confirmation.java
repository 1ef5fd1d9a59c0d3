package org.chainmail.protocol;

import java.util.List;

/**
 * An operator's word that an admin of one conversation is not a thief's choice. It travels in the
 * revocation list, so that a relay cannot hide it and a restore cannot lose it.
 */
public record Confirmation(ConversationId conversation, UserId admin, Revocation word)
    implements Warrant {
  /** No person or role has this name. */
  public static final UserId SUBJECT = new UserId("@.confirmations");

  /** Each serial counts once, so that it says nothing of a later theft. */
  public static Revocation issue(
      ConversationId conversation, UserId admin, long serial, SigningKey authority) {
    return Revocation.issue(id(conversation, admin, serial), SUBJECT, authority);
  }

  private static Hash id(ConversationId conversation, UserId admin, long serial) {
    Hash name =
        Purpose.CONFIRMATION.hash(conversation.write(new Encoder()).name(admin.name()).toBytes());
    return new Hash(name.a(), name.b(), name.c(), serial);
  }

  /** Whether the word is about this admin and this conversation. */
  public boolean matches() {
    return word.subject().equals(SUBJECT)
        && word.certificate().equals(id(conversation, admin, word.serial()));
  }

  public Control.Members change() {
    return new Control.Members(List.of(), List.of(new Control.Seat(admin, true))).under(this);
  }

  @Override
  public boolean allows(Control.Members change, Access access) {
    return matches() && access.isAdmin(admin) && change.isLike(change());
  }

  @Override
  public boolean isAuthentic(Trust trust) {
    return word.isAuthentic(trust);
  }

  @Override
  public Encoder write(Encoder out) {
    return conversation.write(out.u8(8)).name(admin.name()).raw(word.encode());
  }

  static Confirmation read(Decoder in) {
    return new Confirmation(ConversationId.read(in), UserId.read(in), Revocation.read(in));
  }
}
