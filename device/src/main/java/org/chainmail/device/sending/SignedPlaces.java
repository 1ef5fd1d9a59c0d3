package org.chainmail.device.sending;

import java.util.HashMap;
import java.util.Map;
import org.chainmail.client.SendId;
import org.chainmail.client.store.Outgoing;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Head;

/**
 * How far along the chain this process has signed each send. A signature is good for one index
 * only, so a send can never land once the verified chain has other entries at all of them.
 */
final class SignedPlaces {
  private static final String INHERITED_SEQ = "inherited-seq/";

  private final ConversationState state;
  private final Map<SendId, Long> furthest = new HashMap<>(0);

  SignedPlaces(ConversationState state) {
    this.state = state;
  }

  /** Each send goes by the run's end, so that none is found dead while a later one may land. */
  void onSigned(Run run, Head previous) {
    long last = previous.index() + run.entries.size();
    run.sends.forEach(send -> furthest.merge(send.id(), last, Math::max));
  }

  /** For a run with sends of another process, which cannot know where this one signs them. */
  void onTakenOver(Run run) {
    long last = Math.max(inheritedSeq(), run.firstSeq() + run.entries.size() - 1);
    state.store().putNote(INHERITED_SEQ + state.id(), new Encoder().u64(last).toBytes());
  }

  /** For a pending send that this process queued. */
  boolean areAllTaken(Outgoing send) {
    return furthest.getOrDefault(send.id(), Long.MAX_VALUE) <= state.view().head().index()
        && inheritedSeq() <= state.view().chain().lastSeq(state.device());
  }

  void forget(SendId send) {
    furthest.remove(send);
  }

  private long inheritedSeq() {
    return state.store().note(INHERITED_SEQ + state.id(), Decoder::u64).orElse(0L);
  }
}
