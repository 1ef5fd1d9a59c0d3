package org.chainmail.client.heads;

import java.util.OptionalLong;
import org.chainmail.protocol.UserId;

/**
 * Another member signed this device's history through an index, and a recent exchange left nothing
 * unresolved. That member's device may have stopped long ago.
 *
 * @param signedAtMillis by that member's clock, unless that is plainly wrong or gave no time
 */
public record Confirmation(long throughIndex, UserId by, OptionalLong signedAtMillis) {}
