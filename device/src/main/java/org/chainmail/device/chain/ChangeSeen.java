package org.chainmail.device.chain;

import org.chainmail.client.store.DeviceStore;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;

/**
 * When this device last verified a change of members or of the title, while the shard was open. If
 * that was before a restore, it knows at first hand that no entry up to there was forged after it.
 */
public record ChangeSeen(long index, long hospitalMillis) {
  private static final String NOTE = "change-seen/";

  public void save(ConversationId id, DeviceStore store) {
    store.putNote(NOTE + id, new Encoder().u64(index).u64(hospitalMillis).toBytes());
  }

  public static boolean shows(ConversationId id, long index, long beforeMillis, DeviceStore store) {
    return store
        .note(NOTE + id, in -> new ChangeSeen(in.u64(), in.u64()))
        .filter(seen -> seen.index >= index && seen.hospitalMillis < beforeMillis)
        .isPresent();
  }
}
