package org.chainmail.device.queue;

import java.util.Optional;
import org.chainmail.client.content.OutgoingFile;
import org.chainmail.device.host.Callback;

/** Reads a request's file off the device's thread, and answers in a step. */
public interface FileSource {
  FileSource NONE = (_, result) -> result.accept(Optional.empty());

  /** For a repeat it gives nothing if the file has gone, or cannot be read twice. */
  void read(boolean isRepeat, Callback<Optional<OutgoingFile>> result);
}
