package org.chainmail.device.receiving;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Message;
import org.chainmail.client.SendId;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.RestoreNotice;
import org.chainmail.protocol.SignIn;

/**
 * A send that was on its way when the relay was lost is sent again in the successor, unless it has
 * been handed back. The one device that has it may come online later, so readers keep whichever
 * copy they meet first.
 */
final class Repeats {
  /** Under the old conversation's id: the copies that were first met in its successor. */
  private static final String NOTE = "repeats/";

  /** Only one run can have been on its way, and it is the first to move. */
  private static final int MOST_SEQ = 2 * Limits.RUN_ENTRIES;

  private static final long CLOCK_MARGIN_MILLIS = 120_000;

  private Repeats() {}

  static boolean isRepeat(ConversationState state, Message message, Entry entry) {
    Control.Predecessor cited = state.view().origin().predecessor().orElse(null);
    RestoreNotice notice = cited == null ? null : cited.notice().orElse(null);
    boolean mayHaveMoved =
        notice != null
            && entry.header().seq() - entry.sender().signIn().map(SignIn::firstSeq).orElse(1L)
                < MOST_SEQ
            && message.letter().isPresent()
            && message.writtenAtMillis() < notice.atMillis() + CLOCK_MARGIN_MILLIS;
    if (cited != null && mayHaveMoved && isInPredecessor(state.store(), cited, nameOf(entry))) {
      return true;
    }
    return state.isRestored() && metFirst(state.store(), state.id()).contains(nameOf(entry));
  }

  private static boolean isInPredecessor(DeviceStore store, Control.Predecessor cited, Hash name) {
    ConversationId old = cited.conversation();
    List<Hash> met = metFirst(store, old);
    if (met.contains(name)) {
      return false;
    }
    if (store.entries(old, cited.lastAgreed().index() + 1, store.headIndex(old)).stream()
        .anyMatch(
            stored ->
                stored.entry().header().kind() == Kind.MESSAGE
                    && nameOf(stored.entry()).equals(name))) {
      return true;
    }
    store.putNote(
        NOTE + old,
        new Encoder()
            .hashes(ImmutableList.<Hash>builder().addAll(met).add(name).build())
            .toBytes());
    return false;
  }

  private static List<Hash> metFirst(DeviceStore store, ConversationId old) {
    return store.note(NOTE + old, Decoder::hashes).orElse(List.of());
  }

  private static Hash nameOf(Entry entry) {
    Encoder name = new Encoder().hash(entry.header().device());
    return Hash.digest(
        name.optional(Optional.ofNullable(MessageBody.sendId(entry)), SendId::write).toBytes());
  }
}
