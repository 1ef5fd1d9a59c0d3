package org.chainmail.device.host;

/** Whom a device connects to. */
public enum Server {
  RELAY,
  WITNESS,
  AUTHORITY
}
