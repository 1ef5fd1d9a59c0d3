package org.chainmail.device.sending;

import org.chainmail.client.Letter;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;

/** Seals letters so that a copy of this device knows them by their hashes, once they are erased. */
record OwnBodies(ConversationState state) {
  private static final String NOTE = "nonce-secret";
  private static final int SECRET_BYTES = 32;

  /** Before a message is stored, so that any copy which has the message has the secret. */
  void prepare() {
    var _ = secret();
  }

  byte[] seal(EpochKey key, Letter letter) {
    return MessageBody.sealRepeatably(key, state.id(), state.device(), letter, secret());
  }

  boolean wasIn(Entry erased, Letter letter) {
    EpochKey key = state.view().keyring().keys().get(erased.header().epoch());
    return key != null && Hash.digest(seal(key, letter)).equals(erased.header().bodyHash());
  }

  private byte[] secret() {
    byte[] secret = state.store().note(NOTE);
    if (secret == null) {
      secret = new byte[SECRET_BYTES];
      state.steps().secrets().nextBytes(secret);
      state.store().putNote(NOTE, secret);
    }
    return secret;
  }
}
