package org.chainmail.client.heads;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.evidence.Disclosure;
import org.chainmail.protocol.evidence.ExportWriter;
import org.chainmail.protocol.evidence.SignedHead;

/**
 * Writes a conversation's whole history as a file that {@link
 * org.chainmail.protocol.evidence.Audit} checks offline.
 */
public final class Exports {
  private static final int PAGE_ENTRIES = 1024;

  private Exports() {}

  /**
   * Fetches and verifies whatever the device lacks. It blocks, so never call it from a listener.
   *
   * @param discloseKeys whether to include what opens the messages in the file, and no others
   * @return the head through which it was written
   */
  public static SignedHead write(
      Device device, ConversationId id, boolean discloseKeys, OutputStream out) throws IOException {
    Conversation conversation = device.conversation(id);
    Heads.Snapshot snapshot = device.heads().snapshot(id).join();
    Map<Hash, EpochKey> keys = discloseKeys ? keysOf(conversation) : Map.of();
    ExportWriter file = new ExportWriter(snapshot.receipt(), snapshot.signer(), out);
    long last = snapshot.receipt().head().index();
    Deque<StoredEntry> page = new ArrayDeque<>();
    for (long index = 0; index <= last; index++) {
      if (page.isEmpty()) {
        page.addAll(conversation.entries(index, PAGE_ENTRIES).join());
      }
      StoredEntry next = page.poll();
      if (next == null || next.index() != index) {
        throw new ChainmailException("entry " + index + " is not available for the export");
      }
      Hash epoch = next.entry().header().epoch();
      EpochKey key = keys.get(epoch);
      boolean closed = !snapshot.access().openEpochs().containsKey(epoch);
      file.add(
          next.entry(),
          key == null ? Disclosure.NOTHING : MessageBody.disclose(key, closed, next.entry()));
    }
    file.finish();
    return SignedHead.sign(snapshot.receipt(), snapshot.signer());
  }

  private static Map<Hash, EpochKey> keysOf(Conversation conversation) {
    conversation.entries(0, 1).join(); // Older epochs' keys come with the entries that opened them.
    return Maps.uniqueIndex(conversation.keys().join(), EpochKey::commitment);
  }
}
