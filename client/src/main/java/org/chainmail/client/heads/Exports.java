package org.chainmail.client.heads;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.client.host.CoreThread;
import org.chainmail.client.host.LocalDevice;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.device.chain.Chain;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.evidence.Disclosure;
import org.chainmail.protocol.evidence.ExportWriter;
import org.chainmail.protocol.evidence.SignedHead;
import org.jspecify.annotations.Nullable;

/**
 * Writes a conversation's whole history as a file that {@link
 * org.chainmail.protocol.evidence.Audit} checks offline.
 */
public final class Exports {
  private static final int PAGE_ENTRIES = 1024;
  private static final int PATIENCE_SECONDS = 5;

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
    boolean level = discloseKeys && catchesUp(device, conversation);
    Set<Hash> retired = new HashSet<>();
    CoreThread thread = LocalDevice.threadOf(device);
    Signer signer = thread.core().signer();
    Chain chain = thread.call(core -> core.heads().chain(id)).join();
    Map<Hash, EpochKey> keys = discloseKeys ? keysOf(conversation) : Map.of();
    ExportWriter file = new ExportWriter(chain.receipt(), signer, out);
    long last = chain.receipt().head().index();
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
      if (level) {
        firstVersionEpoch(next.entry(), keys).ifPresent(retired::add);
      }
      boolean closed = retired.contains(epoch) || !chain.access().openEpochs().containsKey(epoch);
      file.add(
          next.entry(),
          key == null ? Disclosure.NOTHING : MessageBody.disclose(key, closed, next.entry()));
    }
    file.finish();
    return SignedHead.sign(chain.receipt(), signer);
  }

  private static boolean catchesUp(Device device, Conversation conversation) {
    return device.isOnline()
        && conversation
            .catchUp()
            .thenApply(
                summary -> summary.status().missing().isEmpty() && !summary.status().isStopped())
            .completeOnTimeout(false, PATIENCE_SECONDS, TimeUnit.SECONDS)
            .join();
  }

  /** No device seals under an epoch of version 1 any more, though it stays open on the chain. */
  private static Optional<Hash> firstVersionEpoch(Entry entry, Map<Hash, EpochKey> keys) {
    if (entry.header().kind() == Kind.MESSAGE) {
      return Optional.empty();
    }
    return switch (Control.of(entry)) {
      case Control.Found found -> ifFirstVersion(keys.get(found.commitment()), found.sealed());
      case Control.Epoch epoch -> ifFirstVersion(keys.get(epoch.commitment()), epoch.sealed());
      default -> Optional.empty();
    };
  }

  private static Optional<Hash> ifFirstVersion(@Nullable EpochKey key, byte[] sealed) {
    return Optional.ofNullable(key)
        .filter(
            it -> Sealing.openEpoch(it, sealed).filter(box -> box.maker().isEmpty()).isPresent())
        .map(EpochKey::commitment);
  }

  private static Map<Hash, EpochKey> keysOf(Conversation conversation) {
    conversation.entries(0, 1).join(); // Older epochs' keys come with the entries that opened them.
    return Maps.uniqueIndex(conversation.keys().join(), EpochKey::commitment);
  }
}
