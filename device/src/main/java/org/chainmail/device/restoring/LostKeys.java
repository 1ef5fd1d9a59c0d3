package org.chainmail.device.restoring;

import java.util.List;
import java.util.function.Consumer;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Keyring;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Seats;
import org.chainmail.device.content.KeptChunks;
import org.chainmail.device.conversation.ActiveConversations;
import org.chainmail.device.directory.DirectoryLookups;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.RestoreNotice;

/**
 * Wraps keys again where a restore has lost the wraps with their entries. Members answer wishes
 * anyway, so this falls to whoever made those entries, and to those who have left and hear no wish.
 */
record LostKeys(ActiveConversations conversations, DirectoryLookups directory, DeviceStore store) {
  private static final String NOTE = "keys-owed/";

  /** For entries that the relay lacks. True if keys are owed with them. */
  boolean noteIfOwed(ConversationState state, List<StoredEntry> lost) {
    boolean owed =
        lost.stream()
            .map(StoredEntry::entry)
            .filter(entry -> !state.isMember() || entry.sender().equals(state.self()))
            .anyMatch(LostKeys::cameWithWraps);
    if (owed) {
      store.putNote(NOTE + state.id(), new byte[] {1});
    }
    return owed;
  }

  /**
   * A colleague without the key may have been first to hand back its entry, and nothing then shows
   * that the wraps are lost.
   */
  void noteIfMakerHasLeft(ConversationState state, RestoreNotice notice) {
    Keyring keyring = state.view().keyring();
    if (!state.isMember()
        && keyring.newestSinceMillis() > notice.atMillis() - KeptChunks.SENT_ARE_KEPT.toMillis()
        && keyring.openers().values().stream().anyMatch(it -> it.device().equals(state.device()))) {
      store.putNote(NOTE + state.id(), new byte[] {1});
    }
  }

  private static boolean cameWithWraps(Entry entry) {
    Kind kind = entry.header().kind();
    return kind == Kind.FOUND
        || kind == Kind.EPOCH
        || (kind == Kind.MEMBERS && !Seats.usersAddedBy(Control.of(entry)).isEmpty());
  }

  boolean areOwed(ConversationId id) {
    return store.note(NOTE + id, Decoder::bool).orElse(false);
  }

  /** {@code then} hears whether the relay has all that is owed. */
  void give(ConversationId id, Consumer<Boolean> then) {
    if (!areOwed(id)) {
      then.accept(true);
      return;
    }
    directory.lookUp(
        conversations.get(id).state.view().access().members().keySet(),
        found ->
            found.ifPresentOrElse(
                devices ->
                    conversations
                        .get(id)
                        .grants()
                        .giveAgain(
                            devices,
                            stored -> {
                              store.putNote(NOTE + id, new Encoder().bool(!stored).toBytes());
                              then.accept(stored);
                            }),
                () -> then.accept(false)));
  }
}
