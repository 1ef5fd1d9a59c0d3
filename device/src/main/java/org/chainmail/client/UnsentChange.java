package org.chainmail.client;

/**
 * As {@link Unsent}, for a founding, a change of members or title, a hold or an order to erase.
 *
 * @param description such as "remove cleo"
 */
public record UnsentChange(
    SendId id, String description, long writtenAtMillis, boolean stopping, Outcome outcome) {}
