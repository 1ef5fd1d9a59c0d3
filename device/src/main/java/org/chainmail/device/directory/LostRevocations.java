package org.chainmail.device.directory;

import java.util.List;
import org.chainmail.device.host.Callback;
import org.chainmail.device.link.AuthorityAsker;
import org.chainmail.device.step.Backoff;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Revocation;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.HandBack;

/**
 * Hands a restored authority the revocations and decrees that it has lost. Nothing is stored for
 * that, because every head or answer that lacks them starts it again.
 */
public final class LostRevocations {
  private static final int PER_REQUEST = 2000;

  private final KnownDecrees decrees;
  private final AuthorityAsker authority;
  private final Task task;
  private final Backoff pause;
  private List<Revocation> owed = List.of();
  private boolean owesDecrees;
  private boolean asking;

  public LostRevocations(Steps steps, KnownDecrees decrees, AuthorityAsker authority) {
    this.decrees = decrees;
    this.authority = authority;
    task = steps.task(this::handBackIfDue);
    pause = new Backoff(task, 1000, 60_000);
  }

  public void onLost(List<Revocation> lost) {
    if (!asking) {
      owed = lost;
      task.soon();
    }
  }

  public void onDecreesLost() {
    owesDecrees = true;
    task.soon();
  }

  private void handBackIfDue() {
    if (asking || (owed.isEmpty() && !owesDecrees) || !pause.isReady()) {
      return;
    }
    int count = Math.min(owed.size(), PER_REQUEST);
    DirectoryChange.Builder change = DirectoryChange.newBuilder();
    owed.subList(0, count).forEach(it -> change.addRevocations(Protos.bytes(it.encode())));
    if (count == owed.size()) {
      change.setDecreed(decrees.toHandBack());
    }
    asking = true;
    authority.ask(
        AuthorityRequest.newBuilder().setHandBack(HandBack.newBuilder().addChanges(change)),
        Callback.of(_ -> onTaken(count), _ -> onAnswer(0)));
  }

  private void onTaken(int count) {
    owesDecrees &= count < owed.size();
    onAnswer(count);
  }

  private void onAnswer(int taken) {
    asking = false;
    owed = owed.subList(taken, owed.size());
    if (taken == 0 || owed.isEmpty()) {
      pause.fail(); // Also at the end, so that a relay cannot make a device pester the authority.
    }
    task.soon();
  }
}
