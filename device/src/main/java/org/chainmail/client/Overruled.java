package org.chainmail.client;

import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;

/**
 * One of this device's messages that is on the chain although the device had stopped trying.
 *
 * @param stop {@link Refusal#CANCELLED} or {@link Refusal#EXPIRED}
 * @param part where its index counts, since a restore starts them again
 */
public record Overruled(SendId id, Refusal stop, ConversationId part, long index, Hash hash) {}
