package org.chainmail.device.content;

import org.chainmail.device.host.Callback;

/** A file that is made a part at a time, since it may be long and need history from the relay. */
public interface Parts {
  boolean isWhole();

  /** Inside a step, and not before the last part has come. A part may be empty. */
  void next(Callback<byte[]> part);
}
