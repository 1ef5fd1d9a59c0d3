package org.chainmail.authority.push;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.chainmail.authority.notes.Notebook;
import org.chainmail.authority.notes.Notes;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Summons;
import org.chainmail.wire.authority.SummonsReport;
import org.chainmail.wire.authority.Summonses;
import org.chainmail.wire.authority.Wake;
import org.chainmail.wire.directory.Decrees;

/**
 * Keeps calling those who have yet to acknowledge an urgent message, for as long as a shift, and
 * has them paged. It has no timer, and starts no I/O but on its notes. Thread-safe.
 */
public final class Summoner {
  static final Duration SHIFT = Duration.ofHours(12);
  private static final Duration PAGE_AGAIN = Duration.ofSeconds(10);
  private static final int QUICK_REPEATS = 10;
  private static final int THEN_SLOWER_BY = 5;
  static final int OPEN_PER_CALLER = 1000;
  private static final int EARLY_ANSWERS = 100_000;

  /** How people are reached. No call waits. */
  public interface Means {
    /** The first push, for those who are called by name. */
    void wake(UserId caller, List<UserId> users);

    /** The first push, for those whom a role's rota names. */
    void wakeOnCall(List<UserId> users);

    void wakeAgain(UserId caller, List<UserId> users);

    boolean canWake(UserId user);

    /** Those of an alert's people whom it leaves in peace. */
    List<UserId> sparedAmong(List<UserId> called);

    /** Unless it is {@linkplain Summoner#onPaged taken}, it is asked for again. */
    void page(UserId caller, UserId user, Hash id);
  }

  /** What is noted of one person and one message. */
  private enum Fact {
    ANSWERED,
    PAGED,
    /** Of an alert's send, which then need not call in its place. */
    STATED;

    Hash key(Hash message, UserId user) {
      return Hash.digest(new Encoder().name(name()).hash(message).name(user.name()).toBytes());
    }
  }

  private static final class Open {
    Summons summons;
    final Hash message;
    final UserId caller;

    long wokenMillis;
    long pagedMillis;
    boolean isMisdated;

    /** Those whom an alert has woken because nobody took it. */
    final Set<UserId> alarmed = new HashSet<>(0);

    Open(Summons summons) {
      this.summons = summons;
      message = Protos.hash(summons.getMessage());
      caller = new UserId(summons.getCaller());

      wokenMillis = summons.getOpenedMs();
    }

    static Open read(ByteString note) throws InvalidProtocolBufferException {
      Open open = new Open(Summons.parseFrom(note));
      // A damaged login would otherwise fail every review.
      var _ = Stream.concat(open.named(), open.role().stream()).toList();
      var _ = Restatements.logins(open.summons.getBoundList());
      var _ = List.of(open.voucher(), open.send());
      return open;
    }

    /** A later date shows that a clock was wrong, and not how old the call is. */
    void dateNoLaterThan(long millis) {
      wokenMillis = Math.min(summons.getOpenedMs(), millis);
      summons = summons.toBuilder().setOpenedMs(wokenMillis).build();
    }

    Stream<UserId> named() {
      return Stream.concat(summons.getUsersList().stream(), summons.getAddedMap().keySet().stream())
          .map(UserId::new);
    }

    Optional<UserId> role() {
      return Optional.of(summons.getRole()).filter(it -> !it.isEmpty()).map(UserId::new);
    }

    boolean isReported() {
      return !summons.getReporter().isEmpty();
    }

    /** Whose limits and turns it uses, so that nobody can use up another's. */
    UserId voucher() {
      return isReported() ? new UserId(summons.getReporter()) : caller;
    }

    Optional<Hash> send() {
      return Optional.of(summons.getSend()).filter(it -> !it.isEmpty()).map(Protos::hash);
    }

    /** An alert that is given back pages again, and a gateway acts on each id once. */
    Hash pageOf(UserId user) {
      long round = summons.getAlert().getRound();
      return Fact.PAGED.key(
          round == 0
              ? message
              : Hash.digest(new Encoder().hash(message).name(Long.toString(round)).toBytes()),
          user);
    }

    /** With the caller, so that nobody can take a message's place by opening it first. */
    Hash key() {
      return Hash.digest(new Encoder().hash(message).name(caller.name()).toBytes());
    }
  }

  private final PagingConfig config;
  private final Means means;
  private final Decrees decrees;
  private final CallClock clock;
  private final BackupCalls onRoles;
  private final Notes summonses;
  private final EndedCalls ended;

  /** Each holds its message's hash, so that it can go when that does. */
  private final Notes facts;

  private final SetMultimap<Hash, Hash> factsByMessage = LinkedHashMultimap.create();
  private final SetMultimap<Hash, Open> byMessage = LinkedHashMultimap.create();
  private final SetMultimap<UserId, Open> byVoucher = LinkedHashMultimap.create();
  private final Map<UserId, Long> wokenMillis = new HashMap<>();

  /** By id, the message of each page that has yet to be answered by the gateway. */
  private final Map<Hash, Hash> paging = new HashMap<>();

  /** An answer can overtake its message. */
  private final SequencedSet<Hash> earlyAnswers = new LinkedHashSet<>();

  public Summoner(
      PagingConfig config,
      Notebook notebook,
      Decrees decrees,
      Means means,
      InstantSource wall,
      LongSupplier steadyMillis)
      throws IOException {
    this.config = config;
    this.means = means;
    this.decrees = decrees;
    clock = new CallClock(wall, steadyMillis);
    onRoles =
        new BackupCalls(
            notebook.notes("calls"),
            decrees,
            clock,
            (caller, called) ->
                means.wakeOnCall(called.stream().filter(user -> !user.equals(caller)).toList()),
            this::callsOnlyItsRole);
    summonses = notebook.notes("summonses");
    ended = new EndedCalls(notebook.notes("ended-calls"), clock);
    facts = notebook.notes("summoned");
    for (Open open : new SoundNotes<>("summonses", summonses, Open::read).all()) {
      open.dateNoLaterThan(clock.millis());
      byMessage.put(open.message, open);
      byVoucher.put(open.voucher(), open);
    }
    var _ = new SoundNotes<>("summoned", facts, Protos::hash).all();
    facts.all().forEach((key, message) -> factsByMessage.put(Protos.hash(message), key));
  }

  /** Takes all that concerns saved urgent messages. May be repeated. */
  public synchronized void take(UserId asker, Wake asked) throws IOException {
    Set<UserId> toWake = firstToWake(asker, asked);
    means.wake(asker, List.copyOf(toWake));
    takeCallsOnRoles(asker, asked);
    onRoles.withdraw(asker, Set.copyOf(Protos.hashes(asked.getSettledList())));
    for (Hash message : Protos.hashes(asked.getAnsweredList())) {
      answer(asker, message);
    }
    for (Summons stated : asked.getSummonsesList()) {
      List<UserId> called = state(asker, Restatements.checked(asker, stated));
      means.wake(asker, called.stream().filter(toWake::add).toList());
    }
    for (Wake.Joined joined : asked.getJoinedList()) {
      means.wake(asker, add(asker, joined).stream().filter(toWake::add).toList());
    }
    // Last, since a message takes over the pages of its send.
    for (Hash send : Protos.hashes(asked.getSettledList())) {
      Optional<Open> unsettled = of(asker, send);
      if (unsettled.isPresent()) {
        end(unsettled.get());
      }
    }
  }

  /** Only for calls that the asker has a part in, or a stranger could add herself and see them. */
  private List<UserId> add(UserId asker, Wake.Joined joined) throws IOException {
    ByteString conversation = Protos.bytes(Protos.conversation(joined.getConversation()));
    List<UserId> called = new ArrayList<>();
    for (Open open : byMessage.values()) {
      if (open.summons.getConversation().equals(conversation)
          && open.summons.getIndex() < joined.getAsOf()
          && open.role().isEmpty()
          && (open.caller.equals(asker)
              || mayCall(open, asker)
              || hasAnswered(open.message, asker))) {
        Set<UserId> before = Set.copyOf(silentIn(open));
        if (!before.isEmpty()) {
          replace(open, Restatements.joined(open.summons, joined));
          silentIn(open).stream().filter(user -> !before.contains(user)).forEach(called::add);
        }
      }
    }
    return called;
  }

  /** A request can come late, so it spares whoever has answered all that it calls them for. */
  private Set<UserId> firstToWake(UserId asker, Wake asked) {
    Set<UserId> users = new LinkedHashSet<>();
    asked.getUsersList().forEach(user -> users.add(new UserId(user)));
    Map<UserId, Boolean> owes = new HashMap<>();
    for (Summons stated : asked.getSummonsesList()) {
      Hash message = Protos.hash(stated.getMessage());
      boolean isOver =
          asked.getAnsweredList().contains(stated.getMessage()) || hasAnswered(message, asker);
      stated.getUsersList().stream()
          .map(UserId::new)
          .filter(users::contains)
          .forEach(it -> owes.merge(it, !isOver && !hasAnswered(message, it), Boolean::logicalOr));
    }
    users.removeIf(user -> !owes.getOrDefault(user, true));
    return users;
  }

  /** One that comes late has used up some of its patience, and may have been answered. */
  private void takeCallsOnRoles(UserId asker, Wake asked) throws IOException {
    Map<ByteString, Long> ages = new HashMap<>();
    asked
        .getSummonsesList()
        .forEach(it -> ages.merge(it.getMessage(), patienceUsedBy(it), Math::max));
    Set<Wake.Call> told = new HashSet<>(asked.getCallsList());
    for (Wake.Call call : asked.getCallsList()) {
      if (call.getStage() != Wake.Call.Stage.OPENED
          || !told.contains(call.toBuilder().setStage(Wake.Call.Stage.ANSWERED).build())) {
        onRoles.take(asker, call, ages.getOrDefault(call.getMessage(), 0L));
      }
    }
  }

  private static long patienceUsedBy(Summons stated) {
    return Math.clamp(stated.getAgeMs() + stated.getEarlierMs(), 0, SHIFT.toMillis());
  }

  /** For a message whose hash is unknown. The call goes by its send, until that is settled. */
  synchronized void callRole(UserId caller, UserId role, Hash send) throws IOException {
    onRoles.open(caller, role, send, /* ageMillis= */ 0);
  }

  /** Keeps such a message calling after its first push. */
  public synchronized void repeatUnsettled(
      UserId caller, Hash send, List<UserId> users, Optional<UserId> role) throws IOException {

    Summons.Builder summons =
        Summons.newBuilder()
            .setMessage(Protos.bytes(send))
            .setCaller(caller.name())
            .setRole(role.map(UserId::name).orElse(""));
    users.forEach(user -> summons.addUsers(user.name()));
    var _ = state(caller, summons.build());
  }

  /** The same for an alert, with its first push. A reader may have stated it in full meanwhile. */
  public synchronized void callUnsettledAlert(UserId caller, Hash send, List<UserId> users)
      throws IOException {
    if (!earlyAnswers.contains(Fact.STATED.key(send, caller))) {
      Summons.Builder summons =
          Summons.newBuilder()
              .setMessage(Protos.bytes(send))
              .setCaller(caller.name())
              .setAlert(Summons.Alert.getDefaultInstance());
      users.forEach(user -> summons.addUsers(user.name()));
      means.wake(caller, state(caller, summons.build()));
    }
  }

  /** Gives those whom it begins to call by name. */
  private List<UserId> state(UserId asker, Summons stated) throws IOException {
    Open fresh =
        new Open(stated.toBuilder().setOpenedMs(clock.millis() - stated.getAgeMs()).build());
    boolean isCallers = fresh.caller.equals(asker) && !stated.getWithdrawn();
    Open open = of(fresh.caller, fresh.message).orElse(null);
    Set<UserId> before = open == null ? Set.of() : Set.copyOf(silentIn(open));
    if (open != null) {
      if (!stated.getWithdrawn() || mayCall(open, asker)) {
        replace(open, Restatements.merge(open.summons, asker, fresh.summons));
      }
    } else if (!stated.getWithdrawn()
        && (isCallers || fresh.isReported())
        && !hasAnswered(fresh.message, fresh.caller)
        && !ended.has(fresh.key())
        && makeRoomFor(fresh)) {
      open = fresh;
      open.summons = isCallers ? fresh.summons : Restatements.reported(fresh.summons);
      open.wokenMillis = clock.millis();
      store(open, open.summons);
      byMessage.put(open.message, open);
      byVoucher.put(asker, open);
    } else {
      return List.of();
    }
    if ((isCallers || (open.isReported() && fresh.isReported()))
        && fresh.role().isPresent()
        && stated.getAsOf() > 0) {
      onRoles.keepOpen(
          asker,
          open.caller,
          fresh.role().get(),
          open.message,
          patienceUsedBy(stated),
          stated.getOverdue());
    }
    for (UserId user : open.named().toList()) {
      if (hasAnswered(open.message, user)) {
        note(Fact.ANSWERED.key(open.message, user), open.message);
      }
    }
    Set<UserId> now = Set.copyOf(silentIn(open));
    if (open.summons.hasAlert() && open.send().isPresent()) {
      remember(Fact.STATED.key(open.send().get(), open.caller));
    }
    if (isCallers) {
      for (UserId user : silentIn(open)) {
        if (unsettledOf(open).filter(it -> isPaged(it, user)).isPresent()) {
          note(open.pageOf(user), open.message);
        }
      }
    }
    Optional<Open> unsettled = unsettledOf(open).filter(it -> it.summons.hasAlert());
    if (open.summons.hasAlert() && unsettled.isPresent()) {
      end(unsettled.get());
    }
    return open.named().filter(user -> now.contains(user) && !before.contains(user)).toList();
  }

  /** The call that still goes by this one's send. */
  private Optional<Open> unsettledOf(Open open) {
    return open.send()
        .flatMap(send -> of(open.caller, send))
        .filter(it -> it.summons.getConversation().isEmpty());
  }

  private boolean isPaged(Open open, UserId user) {
    return factsByMessage.containsEntry(open.message, open.pageOf(user));
  }

  private void replace(Open open, Summons next) throws IOException {
    if (!Restatements.callAlike(open.summons, next)) {
      store(open, next);
    }
    if (open.summons.getAlert().getRound() != next.getAlert().getRound()) {
      open.alarmed.clear();
      open.wokenMillis = clock.millis();
    }
    byVoucher.remove(open.voucher(), open);
    open.summons = next;
    byVoucher.put(open.voucher(), open);
  }

  private void store(Open open, Summons summons) throws IOException {
    long openedMillis = clock.inNotes(summons.getOpenedMs());
    summonses.put(open.key(), summons.toBuilder().setOpenedMs(openedMillis).build().toByteString());
    open.isMisdated = false;
  }

  /** One that calls nobody gives way, or else one that is older. */
  private boolean makeRoomFor(Open fresh) throws IOException {
    List<Open> own =
        byVoucher.get(fresh.voucher()).stream()
            .filter(it -> it.isReported() == fresh.isReported())
            .toList();
    if (own.size() < OPEN_PER_CALLER) {
      return true;
    }
    Optional<Open> spare =
        own.stream()
            .filter(it -> silentIn(it).isEmpty())
            .findFirst()
            .or(
                () ->
                    own.stream()
                        .filter(it -> it.summons.getOpenedMs() <= fresh.summons.getOpenedMs())
                        .min(Comparator.comparingLong(it -> it.summons.getOpenedMs())));
    if (spare.isPresent()) {
      end(spare.get());
    }
    return spare.isPresent();
  }

  private void answer(UserId user, Hash message) throws IOException {
    Hash key = Fact.ANSWERED.key(message, user);
    remember(key);
    for (Open open : List.copyOf(byMessage.get(message))) {
      if (open.caller.equals(user)) {
        ended.add(open.key());
        end(open);
      } else {
        note(key, message);
      }
    }
  }

  private void remember(Hash fact) {
    if (earlyAnswers.add(fact) && earlyAnswers.size() > EARLY_ANSWERS) {
      earlyAnswers.removeFirst();
    }
  }

  private void note(Hash fact, Hash message) throws IOException {
    if (!factsByMessage.containsEntry(message, fact)) {
      facts.put(fact, Protos.bytes(message));
      factsByMessage.put(message, fact);
    }
  }

  /** To be called every second or so. */
  public synchronized void review() throws IOException {
    onRoles.review();
    long now = clock.millis();
    wokenMillis.values().removeIf(at -> now - at >= config.repeat().toMillis() / 2);
    for (Open open : List.copyOf(byMessage.values())) {
      long age = now - open.summons.getOpenedMs();
      long gap = config.repeat().toMillis();
      boolean wakes =
          now - open.wokenMillis >= (age > QUICK_REPEATS * gap ? THEN_SLOWER_BY * gap : gap);
      boolean pages =
          config.webhook().filter(it -> age >= it.after().toMillis()).isPresent()
              && Math.abs(now - open.pagedMillis) >= PAGE_AGAIN.toMillis();
      if (AlertSummonses.mustPhone(open.summons, now) || !standInsFor(open).isEmpty()) {
        raiseAlarm(open, now);
      }
      if (wakes || pages) {
        List<UserId> silent = silentIn(open);
        // One that is restated is kept for whoever is added, until the caller ends it.
        boolean isDone =
            silent.isEmpty()
                && onCall(open).isEmpty()
                && open.summons.getAsOf() == 0
                && !open.isReported();
        long earlier = open.summons.hasAlert() ? open.summons.getEarlierMs() : 0;
        if (age + earlier > SHIFT.toMillis() || isDone) {
          end(open);
          continue;
        }
        if (wakes) {
          open.wokenMillis = now;
          means.wakeAgain(
              open.voucher(),
              silent.stream().filter(it -> wokenMillis.putIfAbsent(it, now) == null).toList());
        }
        if (pages) {
          open.pagedMillis = now;
          silent.forEach(user -> page(open, user));
        }
      }
    }
    redateNotes();
  }

  /** Wakes at once whoever an untaken alert has come to: those on call, and at last its caller. */
  private void raiseAlarm(Open alert, long now) {
    List<UserId> due = new ArrayList<>(standInsFor(alert));
    if (AlertSummonses.mustPhone(alert.summons, now)) {
      due.add(alert.caller);
    }
    due.removeIf(user -> !alert.alarmed.add(user) || hasAnswered(alert.message, user));
    means.wake(alert.voucher(), due);
  }

  private List<UserId> standInsFor(Open open) {
    return AlertSummonses.standIns(open.summons, clock.millis(), decrees);
  }

  private void redateNotes() throws IOException {
    if (clock.noticeSetting()) {
      byMessage.values().forEach(it -> it.isMisdated = true);
      onRoles.onClockSet();
    }
    Stream<Open> misdated = byMessage.values().stream().filter(it -> it.isMisdated);
    for (Open open : misdated.limit(CallClock.REDATED_AT_ONCE).toList()) {
      store(open, open.summons);
    }
    onRoles.redateNotes();
  }

  private void page(Open open, UserId user) {
    Hash id = open.pageOf(user);
    if (!isPaged(open, user)
        && unsettledOf(open)
            .filter(
                it -> isPaged(it, user) || (mayCall(it, user) && !hasAnswered(it.message, user)))
            .isEmpty()
        && paging.put(id, open.message) == null) {
      means.page(open.voucher(), user, id);
    }
  }

  public synchronized void onPaged(Hash id, boolean taken) throws IOException {
    Hash message = paging.remove(id);
    if (taken && message != null && byMessage.containsKey(message)) {
      note(id, message);
    }
  }

  /** It names nobody unless the asker wrote the message, and it is still open. */
  public synchronized SummonsReport report(UserId asker, Hash message) {
    SummonsReport.Builder report = SummonsReport.newBuilder();
    for (UserId user : of(asker, message).map(this::silentIn).orElse(List.of())) {
      if (means.canWake(user)) {
        report.addWoken(user.name());
      } else {
        report.addUnwoken(user.name());
      }
      if (isPaged(of(asker, message).orElseThrow(), user)) {
        report.addPaged(user.name());
      }
    }
    return report.build();
  }

  public synchronized Summonses calling(UserId user) {
    Summonses.Builder found = Summonses.newBuilder();
    for (Open open : byMessage.values()) {
      if (!mayCall(open, user)
          && standInsFor(open).contains(user)
          && silentIn(open).contains(user)) {
        found.addOpen(
            Summons.newBuilder()
                .setMessage(open.summons.getMessage())
                .setCaller(open.caller.name())
                .setReporter(open.summons.getReporter())
                .setAlert(Summons.Alert.newBuilder().setRole(open.summons.getAlert().getRole())));
      } else if (mayCall(open, user) && silentIn(open).contains(user)) {
        found.addOpen(
            Summons.newBuilder()
                .setMessage(open.summons.getMessage())
                .setConversation(open.summons.getConversation())
                .setIndex(open.summons.getIndex())
                .setCaller(open.caller.name())
                .setReporter(open.summons.getReporter())
                .setOverdue(
                    open.role().filter(role -> onRoles.isOverdue(role, open.message)).isPresent()));
      }
    }
    return found.build();
  }

  private Optional<Open> of(UserId caller, Hash message) {
    return byMessage.get(message).stream().filter(it -> it.caller.equals(caller)).findAny();
  }

  /** Empty unless it is a call on a role that nobody has answered. */
  private Optional<List<UserId>> onCall(Open open) {
    return open.role().flatMap(role -> onRoles.calledFor(role, open.message));
  }

  private boolean callsOnlyItsRole(UserId caller, Hash message) {
    return of(caller, message)
        .filter(it -> it.summons.getBoundList().containsAll(it.summons.getUsersList()))
        .isPresent();
  }

  private boolean mayCall(Open open, UserId user) {
    return open.summons.getUsersList().contains(user.name())
        || open.summons.containsAdded(user.name())
        || onCall(open).orElse(List.of()).contains(user);
  }

  private List<UserId> silentIn(Open open) {
    Optional<List<UserId>> onCall = onCall(open);
    Stream<UserId> called =
        open.role().isPresent() && onCall.isEmpty()
            ? open.summons.getBoundList().stream().map(UserId::new)
            : Stream.concat(open.named(), onCall.orElse(List.of()).stream());
    List<UserId> silent =
        called
            .distinct()
            .filter(
                user -> !user.equals(open.caller) && !open.summons.containsReleased(user.name()))
            .filter(user -> !hasAnswered(open.message, user))
            .toList();
    return open.summons.hasAlert() ? calledByAlert(open, silent) : silent;
  }

  private List<UserId> calledByAlert(Open alert, List<UserId> silent) {
    List<UserId> free =
        silent.stream().filter(it -> !alert.summons.getBoundList().contains(it.name())).toList();
    Set<UserId> called = new LinkedHashSet<>(silent);
    means.sparedAmong(free).forEach(called::remove);
    standInsFor(alert).stream().filter(it -> !hasAnswered(alert.message, it)).forEach(called::add);
    return List.copyOf(called);
  }

  private boolean hasAnswered(Hash message, UserId user) {
    Hash key = Fact.ANSWERED.key(message, user);
    return factsByMessage.containsEntry(message, key) || earlyAnswers.contains(key);
  }

  private void end(Open open) throws IOException {
    summonses.remove(open.key());
    byMessage.remove(open.message, open);
    byVoucher.remove(open.voucher(), open);
    if (!byMessage.containsKey(open.message)) {
      for (Hash fact : factsByMessage.removeAll(open.message)) {
        facts.remove(fact);
      }
    }
  }
}
