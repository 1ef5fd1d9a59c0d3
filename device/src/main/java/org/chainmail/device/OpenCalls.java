package org.chainmail.device;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.chainmail.client.Item;
import org.chainmail.client.MembershipChange;
import org.chainmail.client.Message;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Place;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.View;
import org.chainmail.device.content.ConversationReading;
import org.chainmail.device.content.RecentMessages;
import org.chainmail.device.sending.Wakes;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Summons;
import org.chainmail.wire.authority.Wake;

/**
 * Decides when the authority is told the state of this shift's open calls. The user's own are
 * stated after each change, and now and then in case the authority has lost them. Other people's
 * authors may be offline, so theirs are stated when more may owe an answer, and now and then by a
 * few of their readers.
 */
final class OpenCalls implements Wakes.Statements {
  private static final String NOTE = "open-calls";
  private static final int MOST_OWN = 1000;
  private static final int MOST_OF_OTHERS = 200;
  private static final int ENTRIES_SEARCHED = 1000;

  /** So that a ward's answers are stated together. */
  private static final long GATHERING_MILLIS = 2000;

  private static final long SOONEST_AGAIN_MILLIS = 30_000;
  private static final long LATEST_AGAIN_MILLIS = 300_000;

  /** For someone else's call that is over. It stays listed, since the authority may yet name it. */
  private static final long NEVER = 1L << 61;

  /** About so many members state another's call in each round, however large the ward. */
  private static final int READERS_IN_A_ROUND = 8;

  private static final int MOST_AT_ONCE = 100;
  private static final int MOST_BYTES_AT_ONCE = 128 << 10;

  /**
   * @param pressing whether this device has changed it, and so says that at once and before closing
   */
  private record Watched(
      Place place, long sinceMillis, boolean own, boolean pressing, long dueMillis) {
    static Watched read(Decoder in) {
      return new Watched(
          new Place(ConversationId.read(in), in.u64()),
          in.u64(),
          in.u8() == 1,
          in.u8() == 1,
          in.u64());
    }

    void write(Encoder out) {
      place.part().write(out).u64(place.index()).u64(sinceMillis);
      out.u8(own ? 1 : 0).u8(pressing ? 1 : 0).u64(dueMillis);
    }

    Watched due(boolean pressing, long atMillis) {
      return new Watched(place, sinceMillis, own, pressing, atMillis);
    }

    boolean isAtRest() {
      return !pressing && dueMillis == NEVER;
    }

    /** A longer wait than any that is set means that the clock has been put back. */
    long waitMillis(long now) {
      return pressing || dueMillis - now > LATEST_AGAIN_MILLIS ? 0 : Math.max(0, dueMillis - now);
    }
  }

  private final DeviceParts parts;
  private final CallStatements statements;
  private final Task task;
  private final Map<ConversationId, ConversationReading> readings = new HashMap<>();

  /** For those that have not changed since, so that saying it again reads and asks nothing. */
  private final Map<Place, Wake> lastStated = new HashMap<>();

  /** Those that are being stated and have not changed since, and whether each is over. */
  private final Map<Place, Boolean> beingStated = new HashMap<>();

  OpenCalls(DeviceParts parts, Runnable onDue) {
    this.parts = parts;
    statements = new CallStatements(parts);
    task = parts.steps.task(onDue);
  }

  static boolean areWatched(DeviceStore store) {
    return stored(store).stream().anyMatch(it -> !it.isAtRest());
  }

  /** The conversations in which others have lately called. */
  static List<ConversationId> ofOthers(DeviceStore store) {
    return stored(store).stream()
        .filter(it -> !it.own)
        .map(it -> it.place.part())
        .distinct()
        .toList();
  }

  /** Someone else's call, which the authority knows only by its send. */
  Optional<Message> sentAs(Hash name, UserId author) {
    return stored(parts.store).stream()
        .filter(it -> !it.own)
        .flatMap(
            it ->
                new ConversationHistory(it.place.part(), parts)
                    .messageAt(it.place.index()).stream())
        .filter(it -> it.author().equals(author) && Wakes.namesOf(it).contains(name))
        .findAny();
  }

  /** Costs nothing for plain text. */
  static boolean concern(Item item) {
    return !(item instanceof Message message)
        || mayCall(message)
        || message
            .payload()
            .flatMap(Content::citationIn)
            .filter(it -> it.kind() != Citation.Kind.REPLY)
            .isPresent();
  }

  /** A correction may keep the urgency of a version that it did not know of. */
  private static boolean mayCall(Message message) {
    return message
        .payload()
        .filter(it -> Content.isUrgent(it) || Content.versionIn(it).isPresent())
        .isPresent();
  }

  /** {@code alert} is one that the item has taken or given back, and that must be stated anew. */
  void onTold(Item item, Optional<Message> alert) {
    boolean isOwnAct = item.sender().id().equals(parts.setup.signer().certificate().id());
    boolean adds =
        item instanceof MembershipChange change
            && !change.newcomers().isEmpty()
            && change.cause() == MembershipChange.Cause.CHOSEN;
    List<ConversationId> ward = new ConversationHistory(item.conversation(), parts).parts();
    boolean isWithRole =
        parts.conversations.get(item.conversation()).state.view().access().role().isPresent();
    if (isOwnAct && adds && item.index() > 0) {
      lookBehind((MembershipChange) item);
    }
    if (!isNewCall(item)) {
      lastStated.keySet().removeIf(place -> ward.contains(place.part()));
      // With a role, an answer to one version binds its author to the next.
      change(
          it ->
              ward.contains(it.place.part()) && (it.own || adds || (isWithRole && !it.isAtRest()))
                  ? changed(it, isOwnAct)
                  : it);
    }
    if (item instanceof Message message && mayCall(message)) {
      watch(message, isOwnAct);
    }
    alert.ifPresent(it -> watch(it, isOwnAct));
  }

  /** For calls that are not listed: they lie further back, or the store is of 0.5.0. */
  private void lookBehind(MembershipChange addition) {
    var part = parts.conversations.get(addition.conversation());
    long from = Math.max(part.state.view().origin().oldest(), addition.index() - ENTRIES_SEARCHED);
    List<Message> before =
        part.timeline().stored(from, addition.index() - 1).map(Item::messagesIn).orElse(List.of());
    Set<Place> listed = new HashSet<>(stored(parts.store).stream().map(Watched::place).toList());
    before.stream()
        .filter(it -> mayCall(it) && !listed.contains(Place.of(it)))
        .forEach(it -> watch(it, /* pressing= */ true));
    boolean seesTheStart =
        from == 0 && new ConversationHistory(addition.conversation(), parts).parts().size() == 1;
    if (!seesTheStart && before.stream().noneMatch(it -> isOld(it.newsSinceMillis()))) {
      onSeatedUnread(part.state.view(), addition.index(), addition.added());
    }
  }

  /** This device has added people where there may be calls that it has not read. */
  void onSeatedUnread(View view, long index, List<Control.Seat> seats) {
    List<UserId> called =
        seats.stream()
            .filter(seat -> seat.admin() || view.access().role().isEmpty())
            .map(Control.Seat::user)
            .toList();
    if (!called.isEmpty()) {
      parts.background.wakes().add(statements.joined(view.id(), index, called));
    }
  }

  private static boolean isNewCall(Item item) {
    return item instanceof Message message
        && message.content().filter(it -> it.urgent() && it.corrects().isEmpty()).isPresent();
  }

  /** Also for one of the user's own, if the authority is not calling all who owe it an answer. */
  void watch(Message message, boolean pressing) {
    long now = now();
    boolean own = message.author().equals(parts.user());
    long since = Math.min(message.newsSinceMillis(), now);
    Watched fresh =
        new Watched(
            Place.of(message), since, own, pressing, (own ? now : since) + SOONEST_AGAIN_MILLIS);
    if (isOld(fresh)) {
      return;
    }
    List<Watched> all = new ArrayList<>(stored(parts.store));
    boolean wasPressing = all.stream().anyMatch(it -> it.place.equals(fresh.place) && it.pressing);
    all.removeIf(it -> it.place.equals(fresh.place) || isOld(it));
    List<Watched> alike = all.stream().filter(it -> it.own == own).toList();
    if (alike.size() >= (own ? MOST_OWN : MOST_OF_OTHERS)) {
      all.remove(alike.getFirst());
    }
    all.add(fresh.due(pressing || wasPressing, fresh.dueMillis));
    lastStated.remove(fresh.place);
    beingStated.remove(fresh.place);
    save(all);
    if (own || pressing) {
      task.inNextStep();
    } else {
      task.in(fresh.waitMillis(now));
    }
  }

  private Watched changed(Watched watched, boolean byThisDevice) {
    beingStated.remove(watched.place);
    lastStated.remove(watched.place);
    task.inNextStep();
    return watched.due(
        watched.pressing || byThisDevice, Math.min(watched.dueMillis, now() + GATHERING_MILLIS));
  }

  @Override
  public boolean arePressing() {
    return stored(parts.store).stream().anyMatch(Watched::pressing);
  }

  @Override
  public Wake due() {
    long now = now();
    Wake.Builder all = Wake.newBuilder();
    Set<Watched> needless = new HashSet<>();
    Map<Watched, Watched> passed = new HashMap<>();
    int bytes = 0;
    beingStated.clear();
    for (Watched watched : mostPressingFirst()) {
      if (isOld(watched)) {
        needless.add(watched);
      } else if (watched.waitMillis(now) > 0) {
        task.in(watched.waitMillis(now));
      } else if (!watched.pressing && !parts.readiness.isUpToDate()) {
        task.in(GATHERING_MILLIS); // It may have been answered meanwhile.
      } else if (!watched.own && !watched.pressing && !hasTurnAt(watched)) {
        passed.put(watched, rested(watched));
        task.in(rested(watched).waitMillis(now));
      } else if (beingStated.size() < MOST_AT_ONCE && bytes < MOST_BYTES_AT_ONCE) {
        // The authority knows who holds a role, so a reader need not look that up for it.
        Wake statement =
            watched.own ? state(watched) : parts.decrees.asLastHeard(() -> state(watched));
        all.mergeFrom(statement);
        bytes += statement.getSerializedSize();
        if (!beingStated.containsKey(watched.place)) {
          ended(watched)
              .ifPresentOrElse(it -> passed.put(watched, it), () -> needless.add(watched));
        }
      }
    }
    if (!needless.isEmpty() || !passed.isEmpty()) {
      save(
          stored(parts.store).stream()
              .filter(it -> !needless.contains(it))
              .map(it -> passed.getOrDefault(it, it))
              .toList());
    }
    return all.build();
  }

  /** By lot, and the same for each try within a round. */
  private boolean hasTurnAt(Watched watched) {
    Encoder lot = new Encoder().hash(parts.setup.signer().certificate().id());
    watched.write(lot);
    View view = parts.store.view(watched.place.part());
    int members = view == null ? 1 : Math.max(1, view.access().members().size());
    return (Hash.digest(lot.toBytes()).a() >>> 1) % members < READERS_IN_A_ROUND;
  }

  private static Optional<Watched> ended(Watched watched) {
    return watched.own ? Optional.empty() : Optional.of(watched.due(false, NEVER));
  }

  private List<Watched> mostPressingFirst() {
    return stored(parts.store).stream()
        .filter(it -> it.own || it.pressing || !it.isAtRest())
        .sorted(Comparator.comparingLong(it -> it.pressing ? 0 : it.dueMillis))
        .toList();
  }

  /** Empty if this device has nothing to say of it, now or later. */
  private Wake state(Watched watched) {
    long ageMillis = parts.clock.ageMillis(watched.sinceMillis);
    Wake last = lastStated.get(watched.place);
    // An alert has ages of its own.
    if (last != null && last.getSummonsesList().stream().noneMatch(Summons::hasAlert)) {
      beingStated.put(watched.place, last.getSummonsesCount() == 0);
      return last.getSummonsesCount() == 0
          ? last
          : last.toBuilder()
              .setSummonses(0, last.getSummonses(0).toBuilder().setAgeMs(ageMillis))
              .build();
    }
    ConversationId id = watched.place.part();
    ConversationHistory part = new ConversationHistory(id, parts);
    Message message = part.messageAt(watched.place.index()).orElse(null);
    if (message == null
        || !(watched.pressing || statements.newest(id).members().containsKey(parts.user()))) {
      return Wake.getDefaultInstance();
    }
    Annotations annotations =
        readings
            .computeIfAbsent(id, _ -> new ConversationReading(parts.user(), part))
            .annotationsSince(message.index(), part.summary());
    if (message.payload().filter(it -> !Content.isUrgent(it)).isPresent()
        && annotations.asRecorded(message).content().filter(Content::urgent).isEmpty()) {
      return Wake.getDefaultInstance();
    }

    Wake statement = statements.of(message, annotations, ageMillis);
    if (!watched.own && statement.getSummonsesCount() + statement.getCallsCount() == 0) {
      return Wake.getDefaultInstance();
    }
    beingStated.put(watched.place, CallStatements.isLast(statement));
    lastStated.put(watched.place, statement);
    return statement;
  }

  @Override
  public void onTaken() {
    if (!beingStated.isEmpty()) {
      save(
          stored(parts.store).stream()
              .map(it -> beingStated.containsKey(it.place) ? rested(it) : it)
              .flatMap(
                  it ->
                      beingStated.getOrDefault(it.place, false)
                          ? ended(it).stream()
                          : Stream.of(it))
              .toList());
      beingStated.clear();
    }
  }

  private Watched rested(Watched stated) {
    return stated.due(
        false,
        now()
            + Math.clamp(
                parts.clock.ageMillis(stated.sinceMillis) / 10,
                SOONEST_AGAIN_MILLIS,
                LATEST_AGAIN_MILLIS));
  }

  private boolean isOld(Watched watched) {
    return isOld(watched.sinceMillis);
  }

  private boolean isOld(long sinceMillis) {
    return parts.clock.now().earliestMillis() - sinceMillis > RecentMessages.SHIFT.toMillis();
  }

  private long now() {
    return parts.clock.now().hospitalMillis();
  }

  private void change(UnaryOperator<Watched> change) {
    List<Watched> before = stored(parts.store);
    List<Watched> after = before.stream().map(change).toList();
    if (!after.equals(before)) {
      save(after);
    }
  }

  private static List<Watched> stored(DeviceStore store) {
    return store.note(NOTE, in -> in.list(Watched::read)).orElse(List.of());
  }

  private void save(List<Watched> all) {
    parts.store.putNote(NOTE, new Encoder().list(all, Watched::write).toBytes());
    lastStated.keySet().retainAll(new HashSet<>(all.stream().map(Watched::place).toList()));
    readings
        .keySet()
        .retainAll(
            new HashSet<>(all.stream().filter(Watched::own).map(it -> it.place.part()).toList()));
  }
}
