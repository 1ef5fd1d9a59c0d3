package org.chainmail.device.roster;

/**
 * Where the witness puts a revocation among the revoked device's entries.
 *
 * @param seq of its last entry that was in time
 * @param index through which the chain was in time
 * @param exact false if later messages may lie before all that this device stores
 */
public record InTime(long seq, long index, boolean exact) {}
