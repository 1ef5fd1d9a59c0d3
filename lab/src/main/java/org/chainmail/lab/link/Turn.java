package org.chainmail.lab.link;

/**
 * How soon a device gets its loop for what has arrived, most urgent first. A real device has a
 * processor of its own and waits for no other, so every order is slower than life. This one keeps
 * the error away from the devices that have little to do.
 */
enum Turn {
  /** A message or two, which is handled at once. */
  BRIEF,
  /** Longer work of a device whose user is waiting for a send. */
  AWAITED,
  /** A batch of messages, or a step of a handshake. */
  LONG,
  /** The start of a handshake, which can wait until those that have begun are through. */
  DIAL
}
