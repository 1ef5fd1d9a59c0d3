package org.chainmail.client;

import java.util.List;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;

/** The founding of a conversation (index 0), or a later change of its members or admins. */
public record MembershipChange(
    ConversationId conversation,
    long index,
    Hash hash,
    Certificate sender,
    List<UserId> removed,
    List<Control.Seat> added)
    implements Item {}
