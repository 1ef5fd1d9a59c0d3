package org.chainmail.device.receiving;

import java.util.Objects;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.EntryProof;
import org.chainmail.device.chain.Verifier;
import org.chainmail.device.step.Backoff;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.evidence.Comparison;
import org.jspecify.annotations.Nullable;

/**
 * Has the relay prove that a head from before the device's checkpoint is on the device's chain. An
 * honest relay always can, and one that has forked the two could otherwise just decline.
 */
public final class ProofDebt {
  private final ConversationState state;
  private final Task task;
  private final Verifier verifier;
  private final Backoff failures;
  private @Nullable Receipt proved;
  private boolean asking;

  ProofDebt(ConversationState state, Task task, Verifier verifier) {
    this.state = state;
    this.task = task;
    this.verifier = verifier;
    failures = new Backoff(task, 200, 5000);
  }

  /** The relay proves nothing to a former member, and nothing that a restore has lost. */
  public static boolean arisesFor(Receipt receipt, ConversationState state) {
    long index = receipt.head().index();
    return index < state.view().origin().joined().size()
        && !receipt.head().hash().equals(state.hashAt(index))
        && state.isMember()
        && !state.isRestored();
  }

  /** If not, the relay is asked. */
  boolean isPaid(Receipt earlier) {
    if (proved != null && proved.statement().equals(earlier.statement())) {
      return true;
    }
    if (!asking && failures.isReady()) {
      ask(earlier, Objects.requireNonNull(state.view().receipt()));
    }
    return false;
  }

  private void ask(Receipt earlier, Receipt own) {
    asking = true;
    state.ask(
        task,
        EntryProof.request(state.id(), earlier.head().index(), own.head().index()),
        reply -> {
          asking = false;
          Comparison verdict =
              verifier.judge(
                  own, earlier, EntryProof.first(state.id(), reply).map(EntryProof::proof));
          if (verdict instanceof Comparison.Agreed) {
            proved = earlier;
            failures.reset();
          } else {
            failures.fail();
          }
        });
  }
}
