package org.chainmail.device.host;

/**
 * A clock that nobody can set. Processes that give the same name read the same one.
 *
 * @param aheadMillis how far it is ahead of the monotonic time that this process's steps are given
 */
public record MonotonicClock(long name, long aheadMillis) {}
