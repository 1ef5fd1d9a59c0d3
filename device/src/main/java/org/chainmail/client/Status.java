package org.chainmail.client;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.chainmail.client.heads.Confirmation;
import org.chainmail.protocol.UserId;

/**
 * How far a conversation can be trusted just now.
 *
 * @param alarms every accusation on record, oldest first
 * @param missing what a receipt shows and the relay has not supplied
 * @param checkpointSigners if this device joined at a checkpoint, who had signed it
 * @param staleRevocationsAsOfMillis the date of the list of revoked devices, if it is over an hour
 *     old. Show it: a device that was revoked since may still read what is sent.
 */
public record Status(
    State state,
    List<Alarm> alarms,
    Optional<Confirmation> confirmation,
    Optional<Missing> missing,
    Set<Wait> waitingFor,
    Set<UserId> checkpointSigners,
    OptionalLong staleRevocationsAsOfMillis) {
  /** Whether it cannot go on, so that an admin may continue it in a successor. */
  public boolean isStopped() {
    return state == State.FORKED
        || waitingFor.contains(Wait.SUCCESSOR)
        || missing.filter(Missing::overdue).isPresent();
  }

  public enum State {
    /** Another member signed this chain, and a recent exchange left nothing unresolved. */
    CONFIRMED,
    /** The chain checks, but nobody has confirmed it lately. */
    UNCONFIRMED,
    /**
     * A receipt shows entries that the relay has not supplied. Sends wait, unless a restore has
     * closed this part.
     */
    BEHIND,
    BROKEN_LINK,
    /** The conversation is frozen. An admin can continue it in a successor. */
    FORKED;

    public boolean accuses() {
      return this == BROKEN_LINK || this == FORKED;
    }
  }

  /**
   * Entries {@code from} to {@code through}. Warn loudly once they are {@code overdue}: the relay
   * has supplied next to nothing since {@code sinceMillis}.
   */
  public record Missing(long from, long through, long sinceMillis, boolean overdue) {}

  public enum Wait {
    RELAY("a connection to the relay"),
    BACKLOG(
        "this device to catch up, since newer messages exist and it reads them before it sends"),
    KEY(
        "another member's device to come online and grant the key. If none has it any more, ask the senders what they wrote"),
    CONFIRMATION(
        "the witness, a colleague's code or another of your devices to confirm the checkpoint"),
    ADMIN("an admin to confirm you, since only a revoked device added you"),
    REMOVAL("an admin's device to repeat a removal that a restore lost"),
    WITNESS(
        "the witnesses and the relay to say who was removed before the restore, or who was added before a device was revoked"),
    RECORD(
        "the witness to record a change, which is in force, but which a restore could still undo"),

    DECREE("the records policy or rota that has replaced the one here"),
    ROSTER("the history of who was added and removed to be verified"),
    REVOCATION_LIST("a current list of revoked devices"),
    DISK_SPACE("room on the relay's disks"),
    OPERATOR("the operator to run 'chainmail cluster resume', since its shard is closed"),
    SUCCESSOR(
        "the operator to announce a restore, or failing that an admin to continue the conversation in a successor, because the relay says that it may lack saved entries and takes no more");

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
