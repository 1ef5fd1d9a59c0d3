package org.chainmail.relay.contention;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.chainmail.frames.Failures;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Header;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Trust;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.Offer;
import org.chainmail.wire.relay.RelayFrame;

/**
 * One device's entries for consecutive positions.
 *
 * @param previous the head that they are signed to extend
 * @param frame the same run as it arrived
 * @param check whether its signatures hold, which the gateway has mostly found out already
 * @param connection differs once its sender is served on another
 * @param answer takes the frames that its sender is owed
 */
public record ProposedRun(
    Head previous,
    List<Entry> entries,
    Append frame,
    Predicate<ProposedRun> check,
    long connection,
    Consumer<RelayFrame> answer) {
  public static final String BAD_SIGNATURE = "an entry has a bad signature for its position";

  /** For a run whose signatures have been checked. */
  public static final Predicate<ProposedRun> CHECKED = _ -> true;

  private static final long NANOS_PER_BYTE = 800; // 10 Mbit/s

  public static ProposedRun of(
      Append frame, Predicate<ProposedRun> check, long connection, Consumer<RelayFrame> answer) {
    ConversationId conversation = Protos.conversation(frame.getConversation());
    return new ProposedRun(
        Protos.headBefore(frame.getIndex(), frame.getPrevious()),
        Protos.entries(conversation, frame.getEntriesList()),
        frame,
        check,
        connection,
        answer);
  }

  public boolean passesCheck() {
    return check.test(this);
  }

  /** Checks every signature. */
  public static boolean isAuthentic(Head previous, List<Entry> entries, Trust trust) {
    Head head = previous;
    for (Entry entry : entries) {
      head = entry.headAfter(head);
      if (!entry.isAuthentic(head, trust)) {
        return false;
      }
    }
    return true;
  }

  /** The lowest at which every reader knows its forms. The rules refuse what does not parse. */
  public Level level() {
    return entries.stream()
        .filter(entry -> entry.header().kind() != Kind.MESSAGE)
        .flatMap(entry -> MalformedException.orEmpty(() -> Optional.of(Control.of(entry))).stream())
        .map(Control::level)
        .reduce(Level.ONE, Level::max);
  }

  public Header firstHeader() {
    return entries.getFirst().header();
  }

  /** Each sign-in counts as one, or two under one spare key would spoil each other's offers. */
  public Hash device() {
    return entries.getFirst().sender().digest();
  }

  /**
   * Whether this produces the same heads as another run. It may still break rules that the other
   * keeps, since a header names neither a sign-in nor whether its body is there.
   */
  boolean isRelinkOf(ProposedRun other) {
    return headerDigests().equals(other.headerDigests());
  }

  /** Whether it opens an epoch, and its sender had not seen that another has been opened. */
  boolean repeatsEpochOf(ChainState state) {
    Header first = firstHeader();
    return first.kind() == Kind.EPOCH
        && state.access().openEpochs().values().stream().anyMatch(at -> at > first.base().index());
  }

  boolean onlyOpensAnEpoch() {
    return entries.size() == 1 && firstHeader().kind() == Kind.EPOCH;
  }

  /** Such a run needs no key, so a rival's removal leaves it valid. */
  boolean onlyChangesMembers() {
    return entries.stream().allMatch(entry -> entry.header().kind() == Kind.MEMBERS);
  }

  /** Whether it is a removal with the epoch that follows it. */
  boolean replacesEpochs() {
    return firstHeader().kind() == Kind.MEMBERS && entries.getLast().header().kind() == Kind.EPOCH;
  }

  /** Whether it would void the runs of all others that are on their way. */
  boolean removesMembers() {
    return firstHeader().kind() == Kind.MEMBERS
        && MalformedException.orEmpty(() -> Optional.of(Control.of(entries.getFirst())))
            .filter(it -> it instanceof Control.Members change && !change.removed().isEmpty())
            .isPresent();
  }

  /** Whether it may void others' runs, or may have been voided itself. Most are neither. */
  public boolean meetsRemovals(ChainState state) {
    Header first = firstHeader();
    return first.kind() == Kind.MESSAGE
        ? !state.access().openEpochs().containsKey(first.epoch())
        : first.kind() == Kind.MEMBERS || first.kind() == Kind.EPOCH || first.kind() == Kind.RENAME;
  }

  List<Hash> headerDigests() {
    return entries.stream().map(Entry::headerDigest).toList();
  }

  long claimedRoundTripNanos() {
    return TimeUnit.MILLISECONDS.toNanos(Integer.toUnsignedLong(frame.getRoundTripMs()));
  }

  /** How long sending it again takes on a slow link. */
  long transferNanos() {
    return Math.min(frame.getSerializedSize() * NANOS_PER_BYTE, Racer.SLOW_ANSWER_NANOS);
  }

  /** Asks the sender to sign again, for the position after a head. */
  public void offer(Head head) {
    Offer.Builder offer =
        Offer.newBuilder()
            .setConversation(frame.getConversation())
            .setSeq(firstHeader().seq())
            .setIndex(head.index() + 1)
            .setPrevious(Protos.bytes(head.hash()));
    answer.accept(RelayFrame.newBuilder().setOffer(offer).build());
  }

  public void reject(Failure failure) {
    RelayFrame.Builder rejection =
        Failures.answer(DeviceFrame.newBuilder().setAppend(frame).build(), failure).toBuilder();
    rejection.getRejectedBuilder().setBase(firstHeader().base().index());
    answer.accept(rejection.build());
  }
}
