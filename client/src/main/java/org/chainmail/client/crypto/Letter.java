package org.chainmail.client.crypto;

import org.chainmail.client.Payload;
import org.chainmail.client.SendId;

/**
 * What a message's body holds. A send keeps all of it however often it is sealed.
 *
 * @param seen the last index that the author could read
 */
public record Letter(SendId id, long writtenAtMillis, long seen, Payload payload) {}
