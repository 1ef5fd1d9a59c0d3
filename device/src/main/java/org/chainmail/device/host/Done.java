package org.chainmail.device.host;

/** The result of a command that has none. */
public enum Done {
  DONE
}
