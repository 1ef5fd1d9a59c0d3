package org.chainmail.witness;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.chainmail.frames.heads.RosterChange;
import org.chainmail.protocol.Confirmation;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.Split;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Warrant;
import org.jspecify.annotations.Nullable;

/** Who is told about a conversation, as far as the entries that the witness holds show. */
final class Seating {
  /** A user's standing, set by the entry at an index. The highest index wins. */
  record Seat(long index, boolean removed) {
    /** No entry is held yet, but the user showed a receipt. */
    static final Seat UNPROVED = new Seat(-1, false);
  }

  /** Former members keep a seat, so there is room for several times the members. */
  private static final int SEATS = 5 * Limits.MEMBERS;

  private static final int ENTRIES = 100_000;

  private final Map<UserId, Seat> seats = new HashMap<>(4);
  private final NavigableSet<Long> entries = new TreeSet<>();

  /** Just removed. They are told once, so that they cannot watch the conversation's pace. */
  private Set<UserId> untold = Set.of();

  // A ward's seats are needed with each of its heads, and seldom change.
  private long @Nullable [] audience;
  private byte @Nullable [] encoded;

  /** The {@linkplain Subscribers#keyOf keys} of those who are not removed. */
  long[] audience() {
    if (audience == null) {
      long[] keys = new long[seats.size()];
      int count = 0;
      for (Map.Entry<UserId, Seat> each : seats.entrySet()) {
        if (!each.getValue().removed) {
          keys[count++] = Subscribers.keyOf(each.getKey());
        }
      }
      audience = Arrays.copyOf(keys, count);
    }
    return audience;
  }

  Map<UserId, Seat> seats() {
    return Collections.unmodifiableMap(seats);
  }

  boolean isRemoved(UserId user) {
    return seats.getOrDefault(user, Seat.UNPROVED).removed;
  }

  /** How many founding and membership entries are held. */
  int size() {
    return entries.size();
  }

  List<Long> indexes() {
    return List.copyOf(entries);
  }

  /** The index after the last of them. */
  long end() {
    return entries.isEmpty() ? 0 : entries.last() + 1;
  }

  /** The index of the newest entry that counts, or -1. */
  long newestIndex() {
    return seats.values().stream().mapToLong(Seat::index).max().orElse(-1);
  }

  /** Whether an entry at this index would be new, and there is room for it. */
  boolean lacks(long index) {
    return entries.size() < ENTRIES && !entries.contains(index);
  }

  /**
   * Holds entries that it {@linkplain #lacks lacked}, given in order. One counts only if the
   * earlier ones that count give its sender the right to it. So when an older entry turns up, all
   * are judged again.
   *
   * @param stored every held entry, these included
   */
  void add(
      List<RosterChange> changes,
      LongFunction<Optional<RosterChange>> stored,
      Consumer<UserId> onNewUser) {
    boolean inOrder = changes.getFirst().index() >= end();
    Set<UserId> removedBefore = removed();
    changes.forEach(change -> entries.add(change.index()));
    if (inOrder) {
      changes.forEach(change -> apply(change, stored, onNewUser));
    } else {
      seats.replaceAll((_, seat) -> seat.index < 0 ? seat : Seat.UNPROVED);
      entries.forEach(at -> stored.apply(at).ifPresent(change -> apply(change, stored, onNewUser)));
    }
    untold = Sets.union(untold, Sets.difference(removed(), removedBefore)).immutableCopy();
    onChange();
  }

  private Set<UserId> removed() {
    return ImmutableSet.copyOf(Maps.filterValues(seats, Seat::removed).keySet());
  }

  private void apply(
      RosterChange change,
      LongFunction<Optional<RosterChange>> stored,
      Consumer<UserId> onNewUser) {
    if (change.index() == 0 || isAllowed(change, stored)) {
      change.removed().forEach(user -> seat(user, new Seat(change.index(), true), onNewUser));
      change.added().forEach(user -> seat(user, new Seat(change.index(), false), onNewUser));
    }
  }

  /** For a change of any branch, whose sender's seat may have changed since. */
  boolean mayHaveAllowed(RosterChange change, LongFunction<Optional<RosterChange>> stored) {
    Seat seat = seats.getOrDefault(change.entry().sender().subject(), Seat.UNPROVED);
    return seat.index >= change.index() || isAllowed(change, stored);
  }

  private boolean isAllowed(RosterChange change, LongFunction<Optional<RosterChange>> stored) {
    UserId sender = change.entry().sender().subject();
    Seat seat = seats.getOrDefault(sender, Seat.UNPROVED);
    if (seat.removed) {
      return false;
    }
    Control.Members members = change.change();
    if (members.warrant().isPresent()) {
      return seat.index >= 0 && isWarranted(members, members.warrant().get(), stored);
    }
    return members.isLeavingOf(sender) || isAdmin(sender, stored);
  }

  private boolean isAdmin(UserId user, LongFunction<Optional<RosterChange>> stored) {
    return seatedBy(user, stored).filter(by -> by.makesAdmin(user)).isPresent();
  }

  private Optional<RosterChange> seatedBy(
      UserId user, LongFunction<Optional<RosterChange>> stored) {
    Seat seat = seats.getOrDefault(user, Seat.UNPROVED);
    return seat.removed || seat.index < 0 ? Optional.empty() : stored.apply(seat.index);
  }

  private boolean removesOnlyKeepers(
      Control.Members change, LongFunction<Optional<RosterChange>> stored) {
    return change.removed().stream()
        .allMatch(user -> seatedBy(user, stored).filter(by -> by.seatsAsKeeper(user)).isPresent());
  }

  /** As far as seats can show. The signatures in the warrant were checked with the entry's. */
  private boolean isWarranted(
      Control.Members change, Warrant warrant, LongFunction<Optional<RosterChange>> stored) {
    List<UserId> added = change.added().stream().map(Control.Seat::user).toList();
    return switch (warrant) {
      case Warrant.Departures departures ->
          added.isEmpty()
              && change.removed().equals(departures.change().removed())
              && departures.departures().stream().allMatch(Revocation::isDeparture);
      case Warrant.Vacancy _ ->
          change.removed().isEmpty()
              && added.size() == 1
              && seatedBy(added.getFirst(), stored).isPresent()
              && seats.keySet().stream().noneMatch(user -> isAdmin(user, stored));
      case RecordsPolicy policy ->
          change.added().stream()
                  .allMatch(
                      seat -> !seat.admin() && policy.keeper().equals(Optional.of(seat.user())))
              && removesOnlyKeepers(change, stored);
      // It changes no seat, so it must not give one either.
      case Confirmation _, Split _ -> false;
      case Warrant.Exemption _ -> added.isEmpty() && removesOnlyKeepers(change, stored);
      case Rota rota ->
          change.added().stream()
                  .allMatch(
                      seat ->
                          !seat.admin()
                              && rota.people().contains(seat.user())
                              && !isAdmin(seat.user(), stored))
              && seatedBy(rota.role(), stored).isPresent()
              && change.removed().stream()
                  .noneMatch(user -> rota.people().contains(user) || isAdmin(user, stored));
      case Warrant.LostRemoval lost -> {
        UserId signer = lost.removal().sender().subject();
        yield added.isEmpty()
            && lost.removed().containsAll(change.removed())
            && (change.isLeavingOf(signer) || isAdmin(signer, stored));
      }
    };
  }

  void seat(UserId user, Seat seat, Consumer<UserId> onNewUser) {
    Seat present = seats.get(user);
    if (present == null && seats.size() < SEATS) {
      seats.put(user, seat);
      onChange();
      onNewUser.accept(user);
    } else if (present != null && seat.index >= present.index && seat.index >= 0) {
      seats.put(user, seat);
      onChange();
    }
  }

  Set<UserId> untold() {
    return untold;
  }

  Set<UserId> takeUntold() {
    Set<UserId> taken = untold;
    untold = Set.of();
    return taken;
  }

  /** Lets any entry that members post again outrank what is held now. */
  void distrustEntries() {
    entries.clear();
    seats.replaceAll((_, seat) -> new Seat(-1, seat.removed));
    onChange();
  }

  private void onChange() {
    audience = null;
    encoded = null;
  }

  byte[] encode() {
    if (encoded == null) {
      encoded =
          new Encoder(32 * (1 + seats.size()))
              .list(
                  seats.entrySet(),
                  (e, o) ->
                      o.name(e.getKey().name())
                          .u64(e.getValue().index + 1)
                          .bool(e.getValue().removed))
              .list(entries, (index, o) -> o.u64(index))
              .toBytes();
    }
    return encoded;
  }

  void read(Decoder in) {
    for (int left = in.u32(); left > 0; left--) {
      seats.put(UserId.read(in), new Seat(in.u64() - 1, in.bool()));
    }
    entries.addAll(in.list(Decoder::u64));
  }
}
