package org.chainmail.authority.push;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.chainmail.authority.notes.Notes;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Wake;
import org.chainmail.wire.directory.Decrees;

/**
 * Wakes whoever a call on a role is for, so that no member's device need be running: its holder,
 * its backup once it is overdue, and those who take their places. Each call is a note until it is
 * answered or a shift has passed, and outlasts a restart. It belongs to a {@link Summoner}, whose
 * lock guards it.
 */
final class BackupCalls {

  /** One for each summons, which without it would call nobody, and one for its send. */
  private static final int OPEN_PER_USER = 2 * Summoner.OPEN_PER_CALLER;

  /** Two statements of one age differ by a little, which is not worth a write. */
  private static final long JITTER_MILLIS = 5000;

  private record Call(UserId role, Hash message) {
    Encoder encode() {
      return new Encoder().name(role.name()).hash(message);
    }
  }

  private record Woken(List<UserId> first, List<UserId> next) {
    static final Woken NOBODY = new Woken(List.of(), List.of());

    /** One who was woken among many, or as the backup, is woken again as the holder. */
    List<UserId> beyond(Woken before) {
      boolean hasNewHolder = first.size() == 1 && !first.equals(before.first);
      return Stream.concat(
              first.stream().filter(user -> hasNewHolder || !before.first.contains(user)),
              next.stream().filter(user -> !before.next.contains(user)))
          .toList();
    }
  }

  /** {@code reporter} is a reader on whose word it was opened. */
  private record Open(
      Call call, UserId caller, long dueMillis, Woken woken, Optional<UserId> reporter) {
    Open(Call call, UserId caller, long dueMillis) {
      this(call, caller, dueMillis, Woken.NOBODY, Optional.empty());
    }

    static Open read(Decoder in) {
      return new Open(
          new Call(UserId.read(in), in.hash()),
          UserId.read(in),
          in.u64(),
          in.hasMore() ? new Woken(in.list(UserId::read), in.list(UserId::read)) : Woken.NOBODY,
          in.hasMore() ? Optional.of(UserId.read(in)) : Optional.empty());
    }

    byte[] encode(CallClock clock) {
      Encoder out = call.encode().name(caller.name()).u64(clock.inNotes(dueMillis));
      out.list(woken.first, UserId::write).list(woken.next, UserId::write);
      reporter.ifPresent(it -> it.write(out));
      return out.toBytes();
    }

    Open with(Woken others) {
      return new Open(call, caller, dueMillis, others, reporter);
    }

    Open dueBy(long millis) {
      return new Open(call, caller, Math.min(dueMillis, millis), woken, reporter);
    }

    /** A reader could name anyone as the caller, so that spares nobody. */
    UserId spared() {
      return reporter.isEmpty() ? caller : call.role;
    }
  }

  private final Notes notes;
  private final Decrees decrees;
  private final CallClock clock;
  private final BiConsumer<UserId, List<UserId>> wake;
  private final BiPredicate<UserId, Hash> callsOnlyItsRole;
  private final Map<Call, Open> calls = new LinkedHashMap<>();
  private final Set<Call> misdated = new LinkedHashSet<>();

  /** An answer can overtake its call, and a call can be repeated after its answer. */
  private final Cache<Call, Boolean> ended =
      Caffeine.newBuilder().maximumSize(100_000).expireAfterWrite(Duration.ofHours(1)).build();

  /** {@code wake} is given the caller, who is spared, and whom to wake. */
  BackupCalls(
      Notes notes,
      Decrees decrees,
      CallClock clock,
      BiConsumer<UserId, List<UserId>> wake,
      BiPredicate<UserId, Hash> callsOnlyItsRole)
      throws IOException {
    this.notes = notes;
    this.decrees = decrees;
    this.clock = clock;
    this.wake = wake;
    this.callsOnlyItsRole = callsOnlyItsRole;
    SoundNotes.Reader<Open> reader =
        note -> Decoder.whole(note.toByteArray(), "open call", Open::read);
    for (Open open : new SoundNotes<>("calls", notes, reader).all()) {
      // The clock may be behind the one that dated it.
      long patience = decrees.rota(open.call.role).map(Rota::patienceSeconds).orElse(0);
      calls.put(open.call, open.dueBy(clock.millis() + 1000 * patience));
    }
  }

  /** Only its caller, or someone on the rota, can end a call or hasten it. */
  void take(UserId asker, Wake.Call told, long ageMillis) throws IOException {
    Call call = new Call(new UserId(told.getRole()), Protos.hash(told.getMessage()));
    Duty duty = dutyOf(call).orElse(null);
    if (duty == null) {
      return;
    }
    Open open = calls.get(call);
    boolean isCaller = open != null && open.caller.equals(asker);
    boolean hasSay = isCaller || duty.lists(asker);
    switch (told.getStage()) {
      case OPENED -> open(asker, call.role, call.message, ageMillis);
      case PASSED_ON -> {
        // The asker may be the backup's own desktop, with nobody at it.
        wake.accept(open == null ? call.role : open.spared(), duty.nextCalled());
        if (open != null && hasSay) {
          Woken woken = new Woken(open.woken.first, duty.nextCalled());
          keep(open.dueBy(clock.millis()).with(woken));
        }
      }
      case CORRECTED -> {
        Call replacement = new Call(call.role, Protos.hash(told.getReplacement()));
        if (open != null && isCaller && !replacement.equals(call)) {
          carryOn(open, replacement);
          end(call);
        }
      }
      case ANSWERED -> {
        if (hasSay) {
          end(call);
        }
      }
      case UNRECOGNIZED -> throw new MalformedException("a call is at an unknown stage");
    }
  }

  private void carryOn(Open corrected, Call replacement) throws IOException {
    Open known = calls.get(replacement);
    if (ended.getIfPresent(replacement) == null
        && (known == null
            || (known.caller.equals(corrected.caller) && known.dueMillis > corrected.dueMillis))) {
      keep(new Open(replacement, corrected.caller, corrected.dueMillis));
    }
  }

  void open(UserId caller, UserId role, Hash message, long ageMillis) throws IOException {
    Call call = new Call(role, message);
    Duty duty = dutyOf(call).orElse(null);
    if (duty == null || ended.getIfPresent(call) != null) {
      return;
    }
    long dueMillis = clock.millis() + 1000L * duty.rota().patienceSeconds() - ageMillis;
    Open open = calls.getOrDefault(call, new Open(call, caller, dueMillis));
    Woken called = calledFor(open, duty);
    wake.accept(caller, called.beyond(Woken.NOBODY));
    if (calls.containsKey(call) || makeRoomFor(caller)) {
      keep(open.with(called));
    }
  }

  /** For someone who says that it is still open. Only those who have yet to be woken will be. */
  void keepOpen(
      UserId asker, UserId caller, UserId role, Hash message, long ageMillis, boolean overdue)
      throws IOException {
    Call call = new Call(role, message);
    Duty duty = dutyOf(call).orElse(null);
    Open open = calls.get(call);
    long now = clock.millis();
    if (duty == null || ended.getIfPresent(call) != null) {
      return;
    }
    long due = overdue ? now : now + 1000L * duty.rota().patienceSeconds() - ageMillis;
    Optional<UserId> reporter = Optional.of(asker).filter(it -> !it.equals(caller));
    if (open == null) {
      if ((reporter.isEmpty() ? madeBy(caller) : reportedBy(asker)).size() < OPEN_PER_USER) {
        keep(new Open(call, caller, due, Woken.NOBODY, reporter));
      }
    } else if ((open.caller.equals(asker) || duty.lists(asker))
        && open.dueMillis > Math.max(now, due + (overdue ? 0 : JITTER_MILLIS))) {
      keep(open.dueBy(due));
    }
    review(call);
  }

  private List<Open> madeBy(UserId caller) {
    return calls.values().stream()
        .filter(it -> it.caller.equals(caller) && it.reporter.isEmpty())
        .toList();
  }

  private List<Open> reportedBy(UserId reader) {
    return calls.values().stream().filter(it -> it.reporter.equals(Optional.of(reader))).toList();
  }

  /** A call that has gone on to the backup gives way to one that has not. */
  private boolean makeRoomFor(UserId caller) throws IOException {
    List<Open> own = madeBy(caller);
    if (own.size() < OPEN_PER_USER) {
      return true;
    }
    Open oldest = Collections.min(own, Comparator.comparingLong(Open::dueMillis));
    if (oldest.dueMillis > clock.millis()) {
      return false;
    }
    drop(oldest.call);
    return true;
  }

  /** Ends those of a caller's open calls that go by one of these names, whatever their roles. */
  void withdraw(UserId caller, Set<Hash> names) throws IOException {
    for (Open open : List.copyOf(calls.values())) {
      if (names.contains(open.call.message) && caller.equals(open.caller)) {
        end(open.call);
      }
    }
  }

  /** Empty unless the call is open. */
  Optional<List<UserId>> calledFor(UserId role, Hash message) {
    return Optional.ofNullable(calls.get(new Call(role, message)))
        .map(open -> open.woken.beyond(Woken.NOBODY));
  }

  boolean isOverdue(UserId role, Hash message) {
    Open open = calls.get(new Call(role, message));
    return open != null && clock.millis() >= open.dueMillis;
  }

  private Optional<Duty> dutyOf(Call call) {
    return decrees.rota(call.role).map(rota -> new Duty(rota, decrees.newestHandover(call.role)));
  }

  private Woken calledFor(Open open, Duty duty) {
    boolean goesOn =
        clock.millis() >= open.dueMillis
            || (duty.firstCalled().equals(List.of(open.caller))
                && callsOnlyItsRole.test(open.caller, open.call.message));
    return new Woken(duty.firstCalled(), goesOn ? duty.nextCalled() : List.of());
  }

  private void keep(Open open) throws IOException {
    calls.put(open.call, open);
    notes.put(keyOf(open.call), Protos.bytes(open.encode(clock)));
    misdated.remove(open.call);
  }

  void onClockSet() {
    misdated.addAll(calls.keySet());
  }

  void redateNotes() throws IOException {
    for (Open open : misdated.stream().limit(CallClock.REDATED_AT_ONCE).map(calls::get).toList()) {
      keep(open);
    }
  }

  void review() throws IOException {
    for (Call call : List.copyOf(calls.keySet())) {
      review(call);
    }
  }

  private void review(Call call) throws IOException {
    Open open = calls.get(call);
    if (open == null) {
      return;
    }
    if (clock.millis() - open.dueMillis > Summoner.SHIFT.toMillis()) {
      drop(call); // The clock may be wrong, so its caller can open it again.
      return;
    }
    Woken called = dutyOf(call).map(duty -> calledFor(open, duty)).orElse(open.woken);
    if (!called.equals(open.woken)) {
      wake.accept(open.spared(), called.beyond(open.woken));
      keep(open.with(called));
    }
  }

  private void end(Call call) throws IOException {
    ended.put(call, true);
    drop(call);
  }

  private void drop(Call call) throws IOException {
    calls.remove(call);
    misdated.remove(call);
    notes.remove(keyOf(call));
  }

  private static Hash keyOf(Call call) {
    return Hash.digest(call.encode().toBytes());
  }
}
