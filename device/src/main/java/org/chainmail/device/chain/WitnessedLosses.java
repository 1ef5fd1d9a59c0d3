package org.chainmail.device.chain;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.frames.heads.RosterChange;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Warrant;

/**
 * Who lost a seat or a right, and any legal hold, in entries of a restored conversation that only
 * the witness has shown. It is kept as a note, under that conversation's id.
 *
 * @param knownThrough the highest index that the device has heard of and lacked
 * @param complete whether it has asked the witness since, and has all that the relay would give
 * @param holdIndex of the newest legal hold that the witness has shown, or 0
 * @param unanswered whether it would be complete, but that one of its owners did not answer
 */
public record WitnessedLosses(
    List<Warrant.LostRemoval> removals,
    List<Demotion> demotions,
    long knownThrough,
    boolean complete,
    long holdIndex,
    boolean unanswered) {
  private static final WitnessedLosses UNASKED =
      new WitnessedLosses(List.of(), List.of(), 0, false, 0, false);
  private static final String NOTE = "losses/";

  /** Release 0.4.0 did not keep the sender. */
  public record Demotion(
      long index, UserId user, Optional<Control.CatchUp> catchUp, Optional<UserId> sender) {}

  public static WitnessedLosses of(ConversationId old, DeviceStore store) {
    return store.note(NOTE + old, WitnessedLosses::read).orElse(UNASKED);
  }

  /** Entries that turn up after the witness was asked may hold another removal. */
  public static void onHeardOf(ConversationId old, long index, DeviceStore store) {
    WitnessedLosses known = of(old, store);
    if (index > known.knownThrough) {
      new WitnessedLosses(known.removals, known.demotions, index, false, known.holdIndex, false)
          .save(old, store);
    }
  }

  /** Adds those past the device's head. Nothing is dropped, since a witness can lose its disk. */
  public WitnessedLosses plus(List<RosterChange> shown, long head) {
    Map<Head, Warrant.LostRemoval> removed = new LinkedHashMap<>();
    removals.forEach(lost -> removed.put(lost.removal().headAfter(lost.head()), lost));
    Set<Demotion> demoted = new LinkedHashSet<>(demotions);
    for (RosterChange change : shown) {
      if (change.index() > head && change.change().warrant().isEmpty()) {
        if (!change.removed().isEmpty()) {
          removed.put(change.head(), new Warrant.LostRemoval(change.previous(), change.entry()));
        }
        change
            .demoted()
            .forEach(
                user ->
                    demoted.add(
                        new Demotion(
                            change.index(),
                            user,
                            change.change().catchUp(),
                            Optional.of(change.entry().sender().subject()))));
      }
    }
    return new WitnessedLosses(
        List.copyOf(removed.values()),
        List.copyOf(demoted),
        knownThrough,
        complete,
        holdIndex,
        unanswered);
  }

  public WitnessedLosses completed() {
    return new WitnessedLosses(removals, demotions, knownThrough, true, holdIndex, false);
  }

  public WitnessedLosses withoutAnswer() {
    return new WitnessedLosses(removals, demotions, knownThrough, complete, holdIndex, true);
  }

  public WitnessedLosses withHoldAt(long index) {
    return new WitnessedLosses(
        removals, demotions, knownThrough, complete, Math.max(holdIndex, index), unanswered);
  }

  /** Once the device holds an entry itself, the chain says whether it still stands. */
  public List<Warrant.LostRemoval> removalsAfter(long index) {
    return removals.stream().filter(lost -> lost.head().index() >= index).toList();
  }

  List<Demotion> demotionsAfter(long index) {
    return demotions.stream().filter(each -> each.index > index).toList();
  }

  public void save(ConversationId old, DeviceStore store) {
    Encoder out = new Encoder().list(removals, Warrant::write);
    out.list(demotions, (each, o) -> each.user.write(o.u64(each.index)));
    out.u64(knownThrough).bool(complete).u64(holdIndex).bool(unanswered);
    demotions.forEach(
        each ->
            out.optional(each.catchUp, Control.CatchUp::write)
                .optional(each.sender, UserId::write));
    store.putNote(NOTE + old, out.toBytes());
  }

  private static WitnessedLosses read(Decoder in) {
    List<Warrant.LostRemoval> removals = in.list(d -> (Warrant.LostRemoval) Warrant.read(d));
    List<Demotion> demotions =
        new ArrayList<>(
            in.list(
                d -> new Demotion(d.u64(), UserId.read(d), Optional.empty(), Optional.empty())));
    long knownThrough = in.u64();
    boolean complete = in.bool();
    long holdIndex = in.hasMore() ? in.u64() : 0;
    boolean unanswered = in.hasMore() && in.bool();
    if (in.hasMore()) {
      demotions.replaceAll(
          each ->
              new Demotion(
                  each.index,
                  each.user,
                  in.optional(Control.CatchUp::read),
                  in.optional(UserId::read)));
    }
    // Release 0.5.0 stored one owner's answer as both complete and unanswered.
    return new WitnessedLosses(
        removals,
        List.copyOf(demotions),
        knownThrough,
        complete && !unanswered,
        holdIndex,
        unanswered);
  }
}
