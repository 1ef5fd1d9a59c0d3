package org.chainmail.client;

/**
 * What an extract holds: the entries {@code first} to {@code last}.
 *
 * @param unreadable messages that are erased, or that this device cannot open
 * @param missingFiles files that the relay did not supply
 */
public record Extracted(
    long first, long last, long messages, long unreadable, long files, long missingFiles) {}
