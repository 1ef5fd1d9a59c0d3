package org.chainmail.client;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.UserId;

/**
 * A conversation at one moment.
 *
 * @param title empty until this device has a key
 * @param partner the colleague, if this is a one-to-one chat: it has no title, and nobody else has
 *     ever been in it. Either may have left
 * @param unconfirmed members whom only a revoked device admitted. They get no key until an admin
 *     adds them again
 * @param disowning changes when other messages may be {@linkplain Message#disowned disowned}
 * @param head the verified head, whose index is -1 before anything has arrived
 * @param shown the last index that reads return; it trails the head only while a key is on its way
 * @param oldest the first index on this device; anything earlier is fetched when it is read
 */
public record Summary(
    ConversationId id,
    String title,
    Map<UserId, Access.Member> members,
    Set<UserId> unconfirmed,
    int disowning,
    Optional<UserId> partner,
    Head head,
    Optional<Receipt> receipt,
    long shown,
    long oldest,
    Optional<Control.Predecessor> predecessor,
    Status status) {

  public boolean isAdmin(UserId user) {
    Access.Member member = members.get(user);
    return member != null && member.admin();
  }
}
