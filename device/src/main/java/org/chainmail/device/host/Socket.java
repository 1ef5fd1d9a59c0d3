package org.chainmail.device.host;

import java.util.List;

/** One connection, or the attempt at one. */
public interface Socket {
  /** Only once it is open, and only after the step that made the frames has committed. */
  void send(List<byte[]> frames);

  /** Any later event is ignored. */
  void close();
}
