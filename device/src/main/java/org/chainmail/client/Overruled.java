package org.chainmail.client;

import org.chainmail.protocol.Hash;

/**
 * One of this device's messages that is on the chain although the device had stopped trying.
 *
 * @param stop {@link Refusal#CANCELLED} or {@link Refusal#EXPIRED}
 */
public record Overruled(SendId id, Refusal stop, long index, Hash hash) {}
