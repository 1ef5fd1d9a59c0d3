package org.chainmail.device.host;

import java.util.Optional;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.protocol.ConversationId;

/**
 * Hears what becomes of one send. Each call but {@link #onSigned} comes after its step has
 * committed.
 */
public interface SendWatcher {
  SendWatcher NONE = new SendWatcher() {};
  String UNKNOWN = "this device cannot tell whether that was saved: look before you try again";

  /** It is in the store, where it outlives the process. */
  default void onQueued(ConversationId conversation) {}

  /**
   * It is in the store, but has yet to have its turn. A role's or a colleague's conversation may
   * not be known until then.
   */
  default void onWaiting(Optional<ConversationId> conversation) {
    conversation.ifPresent(this::onQueued);
  }

  /** It has been signed for one more position. */
  default void onSigned() {}

  /** Saved or refused, or pending if the device has had to give up without knowing. */
  default void onSettled(Outcome outcome) {}

  /** It could not be queued, or failed at its turn. Its id stays unused. */
  default void onFailed(ChainmailException why) {}

  /**
   * Gives the send's conversation once it is saved. A refusal fails with {@code otherwise}, and
   * why.
   */
  static SendWatcher untilSaved(String otherwise, Callback<ConversationId> result) {
    return new SendWatcher() {
      @Override
      public void onSettled(Outcome outcome) {
        if (outcome instanceof Outcome.Saved saved) {
          result.accept(saved.receipt().conversation());
        } else if (outcome instanceof Outcome.Refused(Refusal reason)) {
          result.fail(otherwise + ", because " + reason.explanation());
        } else {
          result.fail(UNKNOWN);
        }
      }

      @Override
      public void onFailed(ChainmailException why) {
        result.fail(why);
      }
    };
  }
}
