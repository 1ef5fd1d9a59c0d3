package org.chainmail.client;

import org.chainmail.protocol.UserId;

/** A member's latest read mark, with its signature checked. */
public record Mark(UserId user, byte[] bytes) {}
