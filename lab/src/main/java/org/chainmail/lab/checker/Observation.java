package org.chainmail.lab.checker;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/**
 * One line of a record: something that a device did or was told, or that was done to the cluster.
 * Conversations, hashes and digests are hexadecimal prefixes, and a send has a unique name.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Observation {
  /** Milliseconds since 1970 on the recording host, whatever skew the product was given. */
  long at();

  /** Somebody's word that a conversation has a hash at an index. */
  sealed interface Claim extends Observation {
    String conversation();

    long index();

    String hash();
  }

  /** A device starts, for the first time or after a crash. */
  record Opened(long at, String device, String user) implements Observation {}

  /** A stopped device's folder was replaced by an older copy, so it has forgotten what followed. */
  record Restored(long at, String device, long copiedAt) implements Observation {}

  /** These devices' clocks jumped, forward if positive, within a second of this time. */
  record ClockSet(long at, List<String> devices, long jumpMillis) implements Observation {}

  record Connected(long at, String device, String node) implements Observation {}

  /** A device is given a receipt for a conversation, whose id in full is {@code id}. */
  record Heard(long at, String device, String id) implements Observation {}

  /** A device can read a conversation's title. */
  record Founded(long at, String device, String title, String id) implements Observation {}

  /**
   * Recorded before the client library is called, so nothing can be sent that the record lacks.
   *
   * @param seen the last index that the author could read
   */
  record Sending(
      long at,
      String device,
      String conversation,
      String send,
      String digest,
      long seen,
      boolean strict)
      implements Observation {}

  /**
   * A send that may name a patient, or be a version of another.
   *
   * @param corrects the send of the version that its author picked, or "" for a first version
   */
  record Revising(long at, String send, String corrects, boolean namesPatient, boolean withdraws)
      implements Observation {}

  /** The library has the send on disk, and so owes it an outcome through any crash. */
  record Queued(long at, String send) implements Observation {}

  /** The library has a founding or a change of members on disk, under this send id. */
  record Changing(long at, String device, String id) implements Observation {}

  /** The conversation in which that change was made. */
  record ChangingIn(long at, String id, String conversation) implements Observation {}

  /**
   * A device's answer when asked which of its sends, of any kind, may still land.
   *
   * @param orders how many orders the devices had been given when it was asked
   */
  record Undecided(long at, String device, long orders, List<String> ids) implements Observation {}

  /** A founding or a change of members was saved or refused. */
  record Changed(long at, String id, String outcome) implements Observation {}

  record Cancelling(long at, String send) implements Observation {}

  record Saved(long at, String send, String conversation, long index, String hash)
      implements Claim {}

  record Refused(long at, String send, String reason) implements Observation {}

  /** A device has stopped trying a send or a founding, and says that it cannot tell the outcome. */
  record Abandoned(long at, String device, String id, boolean founding) implements Observation {}

  /** A device has handed its socket a run that carries this send, of any kind. */
  record Left(long at, String id, String conversation) implements Observation {}

  /** A closed chain lists a user whom only a revoked device added, and nobody can confirm them. */
  record Doubted(long at, String conversation, String user) implements Observation {}

  /** A closed chain lists a user only as a records keeper, whom the authority has replaced. */
  record Replaced(long at, String conversation, String user) implements Observation {}

  /** A restore has taken every key of a conversation, and with them its title. */
  record Keyless(long at, String conversation) implements Observation {}

  /** A receipt reached a device, whatever the library then made of it. */
  record Receipted(
      long at, String device, String conversation, long index, String hash, String node)
      implements Claim {}

  /**
   * A device displays a message.
   *
   * @param live whether it arrived just now, or was read back from the device's store
   */
  record Shown(
      long at,
      String device,
      String conversation,
      long index,
      String hash,
      String sender,
      String send,
      String digest,
      boolean crossed,
      boolean live)
      implements Claim {}

  /** A device that joined at a checkpoint holds the entries from an index on, and no others. */
  record Holds(long at, String device, String conversation, long from) implements Observation {}

  /** A device displays a message as waiting for its key. */
  record Locked(long at, String device, String conversation, long index, String hash)
      implements Claim {}

  /** A device tells its listener that a message which it had announced as locked can be read. */
  record Unlocked(long at, String device, String conversation, long index) implements Observation {}

  /** A device says of the message that it shows next that all which that crossed is erased. */
  record CrossedErased(long at, String device, String conversation, long index)
      implements Observation {}

  /** A device displays a message as a mark on another, such as an acknowledgement. */
  record Remarked(long at, String device, String conversation, long index, String hash)
      implements Claim {}

  /** The device is a sign-in at a shared PC, under a spare key that later sign-ins may use too. */
  record SignedIn(long at, String device, String spareKey) implements Observation {}

  /** A device's answer when asked for its verified head. */
  record Read(long at, String device, String conversation, long index, String hash)
      implements Claim {}

  /** Once all has settled: the title and the members that a device shows at its head. */
  record Described(long at, String device, String conversation, long index, String description)
      implements Observation {}

  /** A device accuses the relay of a broken link or a fork. */
  record Alarm(long at, String device, String conversation, String detail) implements Observation {}

  /**
   * An entry as the relay serves it after the faults, hashed without the client library. Index 0
   * begins a new reading of the conversation, which replaces any earlier one.
   */
  record Held(
      long at,
      String conversation,
      long index,
      String hash,
      boolean message,
      List<String> removed,
      List<String> added)
      implements Claim {}

  /** An admin has ordered this message's body erased. */
  record Erased(long at, String conversation, long index) implements Observation {}

  /** The relay holds an entry that the chain's rules do not allow there. */
  record Invalid(long at, String conversation, long index, String fault) implements Observation {}

  /** A shard went back to a backup, and is closed. Its conversations' names begin with it. */
  record ShardRestored(long at, String shard) implements Observation {}

  /** That restore cut this founding or change of members from the shard's log. */
  record Cut(long at, String conversation, long index, List<String> removed, List<String> added)
      implements Observation {}

  /** Until some time, the witnesses held an entry that removed or demoted these users. */
  record Deposed(long at, long until, String conversation, long index, List<String> users)
      implements Observation {}

  /** The change of members at this index rests on this user's rights, and on no warrant. */
  record Ruled(long at, String conversation, long index, String admin) implements Observation {}

  /**
   * A conversation is the successor of one that a restore closed. The two are parts of a ward.
   *
   * @param cited the predecessor's last index that the founder had
   */
  record Continues(long at, String conversation, String predecessor, long cited)
      implements Observation {}

  /** Once all had settled, a successor still lacked a change of members or a hold. */
  record Lapsed(long at, String conversation, String what) implements Observation {}

  /** A note on what was done to the cluster. It excuses nothing. */
  record Fault(long at, String what) implements Observation {}

  /** For the whole of a period, these nodes could not reach a majority of any shard. */
  record CutOff(long at, long until, List<String> nodes) implements Observation {}

  /** The authority revoked a device, which is owed nothing from then on. */
  record Revoked(long at, String device) implements Observation {}

  /** A node heard of that revocation. */
  record NodeHeard(long at, String node, String device) implements Observation {}

  /** A revoked device made this send when every unrevoked device knew of the revocation. */
  record Outlawed(long at, String send) implements Observation {}

  /** Whether a device shows a revoked device's message as disowned. */
  record Marked(long at, String device, String send, boolean disowned) implements Observation {}

  /** All has settled, and the devices read their conversations again from the start. */
  record Rereading(long at) implements Observation {}

  /** A device has verified all that the relay has, as it was asked to at {@code began}. */
  record CaughtUp(long at, long began, String device, String conversation, long index)
      implements Observation {}

  /** The relay begins to lie to a device. */
  record LiedTo(long at, String device) implements Observation {}

  /** It gives that device a frame about a conversation that an honest relay would not have. */
  record Misled(long at, String device, String conversation) implements Observation {}

  /** That frame is a node's push of some entries, which the device may verify only later. */
  record PushedFalsely(
      long at, String device, String conversation, String node, long from, long through)
      implements Observation {}

  /** It stops lying to that device, and drops its connection. */
  record LieEnded(long at, String device) implements Observation {}

  /** A device has finished with a delivery that would have extended its chain, but was altered. */
  record Tampered(long at, String device, String conversation) implements Observation {}

  /** From now on these devices write to other chains than the rest. */
  record Forked(long at, List<String> devices) implements Observation {}

  /** One of them writes to the other chain of this conversation for the first time. */
  record Branched(long at, String conversation) implements Observation {}

  /**
   * No fault or lie follows. Once the time for recovery is over, no device may wait for longer than
   * the bound for its oldest send.
   */
  record Healed(long at, long recoveryMillis, long boundMillis) implements Observation {}

  /** A key was wrapped to a device that must not read what it seals. */
  record KeyLeak(long at, String device, String conversation, long index) implements Observation {}

  /** A process died or failed a call, though no fault was meant to cause that. */
  record Trouble(long at, String process, String what) implements Observation {}

  /** The file of a saved message was asked for at the end. The problem is empty if it came. */
  record FileFetched(long at, String send, String problem) implements Observation {}

  /** A server's file holds the text of a message. */
  record Leak(long at, String file) implements Observation {}

  /** Every fault has healed, the system has had its time to settle, and the final reads are in. */
  record Ended(long at) implements Observation {}
}
