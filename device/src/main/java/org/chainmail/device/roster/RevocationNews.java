package org.chainmail.device.roster;

import java.util.function.Predicate;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;

/**
 * What a device knows of revocations at one moment.
 *
 * @param current whether its list is whole and recent, so that absence from it means something
 */
public record RevocationNews(Predicate<Hash> isRevoked, boolean current, Level level) {}
