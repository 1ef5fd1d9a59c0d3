package org.chainmail.client;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.chainmail.client.text.Legible;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;

/**
 * The founding of a conversation (index 0), or a later change of its members, its title or its
 * legal hold, or an order to erase.
 *
 * @param staying those of {@code added} who were members already, so that only their rights change
 * @param absent those of {@code removed} whom an earlier change had removed already
 * @param formerAdmins those of {@code removed} whom earlier changes show to have been admins
 * @param detail the new title if this device can read it, or the new keeper's login, or the index
 *     before which to erase, or nothing
 */
public record MembershipChange(
    ConversationId conversation,
    long index,
    Hash hash,
    Certificate sender,
    List<UserId> removed,
    List<Control.Seat> added,
    List<UserId> staying,
    List<UserId> absent,
    List<UserId> formerAdmins,
    Cause cause,
    String detail)
    implements Item {

  public enum Cause {
    /** By its sender, who is an admin or is leaving. */
    CHOSEN,
    DEPARTURE,
    VACANCY,
    RECORDS_POLICY,
    ROTA,
    /** The founding that follows a restore, or a removal that the restore had lost. */
    RESTORE,
    RENAMED,
    HELD,
    RELEASED,
    /** An admin's order to erase the messages before an index. */
    ERASURE,
    /** The same, for a part from before a restore. */
    EARLIER_ERASURE,
    /** The records policy no longer covers this chat. */
    EXEMPTION
  }

  public MembershipChange(
      ConversationId conversation,
      long index,
      Hash hash,
      Certificate sender,
      List<UserId> removed,
      List<Control.Seat> added) {
    this(conversation, index, hash, sender, removed, added, List.of(), Cause.CHOSEN, "");
  }

  /** One that removes only members. */
  public MembershipChange(
      ConversationId conversation,
      long index,
      Hash hash,
      Certificate sender,
      List<UserId> removed,
      List<Control.Seat> added,
      List<UserId> staying,
      Cause cause,
      String detail) {
    this(
        conversation,
        index,
        hash,
        sender,
        removed,
        added,
        staying,
        List.of(),
        List.of(),
        cause,
        detail);
  }

  /** Those whose membership it ended. */
  public List<UserId> leavers() {
    return removed.stream().filter(user -> !absent.contains(user)).toList();
  }

  /** Those whom it made members. */
  public List<UserId> newcomers() {
    return added.stream().map(Control.Seat::user).filter(user -> !staying.contains(user)).toList();
  }

  /** What its sender did, to follow their name. Empty if they chose whom to add or remove. */
  public Optional<String> describeCause(Function<UserId, String> nameOf) {
    String gone = String.join(", ", removed.stream().map(nameOf).toList());
    return Optional.ofNullable(
        switch (cause) {
          case CHOSEN -> null;
          case DEPARTURE -> "recorded the departure from the hospital of %s".formatted(gone);
          case VACANCY ->
              "recorded that no admin was left, so %s is now one"
                  .formatted(nameOf.apply(added.getFirst().user()));
          case RECORDS_POLICY ->
              detail.isEmpty()
                  ? "recorded that the hospital no longer has a records keeper"
                  : "recorded that the hospital's records keeper is %s, who can read everything here"
                      .formatted(nameOf.apply(new UserId(detail)));
          case EXEMPTION -> "recorded that the hospital's records keeper no longer reads chats";
          case ROTA ->
              removed.isEmpty()
                  ? "recorded that the rota changed: it now lists "
                      + String.join(", ", newcomers().stream().map(nameOf).toList())
                  : "recorded that the rota changed: it no longer lists " + gone;
          case RESTORE ->
              index == 0
                  ? "carried this conversation on after the relay was restored from a backup. The last messages from before that may be missing"
                  : "repeated the removal of %s, which the restore had lost".formatted(gone);
          case RENAMED ->
              detail.isEmpty()
                  ? "changed the title"
                  : "changed the title to “%s”".formatted(Legible.line(detail));
          case HELD -> "placed a legal hold: nothing here can be erased";
          case RELEASED -> "lifted the legal hold";
          case ERASURE -> "ordered the messages before #%s erased".formatted(detail);
          case EARLIER_ERASURE ->
              "ordered the messages before #%s of a part from before the restore erased"
                  .formatted(detail);
        });
  }
}
