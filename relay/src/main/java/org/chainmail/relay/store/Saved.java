package org.chainmail.relay.store;

import java.util.List;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;

/**
 * Where some consecutive entries lie, which every replica knows without decoding them.
 *
 * @param removed as in {@link Landed}
 * @param bytes roughly, of the entries
 */
public record Saved(
    ConversationId conversation, long first, long last, List<UserId> removed, int bytes) {}
