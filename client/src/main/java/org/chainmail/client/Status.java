package org.chainmail.client;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.heads.Confirmation;
import org.chainmail.protocol.UserId;

/**
 * How far a conversation can be trusted just now.
 *
 * @param alarms every accusation on record, oldest first
 * @param missing what a receipt shows and the relay has not supplied
 * @param checkpointSigners if this device joined at a checkpoint, who had signed it
 */
public record Status(
    State state,
    List<Alarm> alarms,
    Optional<Confirmation> confirmation,
    Optional<Missing> missing,
    Set<Wait> waitingFor,
    Set<UserId> checkpointSigners) {

  public enum State {
    /** Another member signed this chain, and a recent exchange left nothing unresolved. */
    CONFIRMED,
    /** The chain checks, but nobody has confirmed it lately. */
    UNCONFIRMED,
    /** A receipt shows entries that the relay has not supplied. Sends wait. */
    BEHIND,
    BROKEN_LINK,
    /** The conversation is frozen. An admin can continue it in a successor. */
    FORKED;

    public boolean accuses() {
      return this == BROKEN_LINK || this == FORKED;
    }
  }

  /** Entries {@code from} to {@code through}. Warn loudly once they are {@code overdue}. */
  public record Missing(long from, long through, long sinceMillis, boolean overdue) {}

  public enum Wait {
    RELAY("a connection to the relay"),
    KEY("another member's device to come online and grant the key"),
    CONFIRMATION(
        "the witness, a colleague's code or another of your devices to confirm the checkpoint"),
    ROSTER("the history of who was added and removed to be verified"),
    REVOCATION_LIST("a current list of revoked devices"),
    DISK_SPACE("room on the relay's disks"),
    SUCCESSOR(
        "an admin to continue the conversation in a successor, because the relay says that it may"
            + " lack saved entries and takes no more");

    private final String explanation;

    Wait(String explanation) {
      this.explanation = explanation;
    }

    /** A phrase that follows "waiting for". */
    public String explanation() {
      return explanation;
    }
  }
}
