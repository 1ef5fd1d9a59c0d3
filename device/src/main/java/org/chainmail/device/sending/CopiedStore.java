package org.chainmail.device.sending;

import org.chainmail.client.store.DeviceStore;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;

/**
 * A copy of a store does not know which ids the original went on to use, until it has caught up.
 */
public final class CopiedStore {
  private static final String NOTE = "copy-is-behind";

  private CopiedStore() {}

  public static boolean isBehind(DeviceStore store) {
    return store.note(NOTE, Decoder::bool).orElse(false);
  }

  public static void setBehind(boolean behind, DeviceStore store) {
    store.putNote(NOTE, new Encoder().bool(behind).toBytes());
  }
}
