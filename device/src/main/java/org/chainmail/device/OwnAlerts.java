package org.chainmail.device;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.content.AlertState;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Place;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.content.ConversationReading;
import org.chainmail.device.content.RecentMessages;
import org.chainmail.device.events.EventLog;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;

/**
 * Follows the user's own alerts until they are settled: says how each stands, and has one that
 * nobody takes {@linkplain PassingOn passed on}. The list outlasts the process.
 */
final class OwnAlerts {
  private static final String NOTE = "own-alerts";
  private static final int MOST = 1000;
  private static final long AGAIN_MILLIS = 1000;

  /** For how long a device that is behind waits to hear of a taker, before it acts without. */
  private static final long CATCHING_UP_MILLIS = 10_000;

  /** Clocks can be set, and a call on a role that failed may yet succeed. */
  private static final long LATEST_MILLIS = 30_000;

  private final DeviceParts parts;
  private final Task task;
  private final PassingOn passingOn;
  private final AlertTakers takers;
  private final Map<ConversationId, ConversationReading> readings = new HashMap<>();
  private final Map<Place, String> told = new HashMap<>();
  private final List<BiConsumer<Message, AlertState>> followers = new ArrayList<>();
  private long behindSinceMillis = Long.MAX_VALUE;

  OwnAlerts(DeviceParts parts) {
    this.parts = parts;
    takers = new AlertTakers(parts);
    task = parts.steps.task(this::review);
    passingOn = new PassingOn(parts, this::annotationsOf, this::reviewSoon);
  }

  static boolean areWatched(DeviceStore store) {
    return !stored(store).isEmpty() || AlertTakers.areWatched(store);
  }

  void resume() {
    reviewSoon();
    takers.resume();
  }

  static boolean isOld(Message alert, DeviceParts parts) {
    return parts.clock.now().earliestMillis() - alert.newsSinceMillis()
        > RecentMessages.SHIFT.toMillis();
  }

  /** Also for a correction, which may be an alert or withdraw one. */
  void watch(Message own) {
    if (!isOld(own, parts)) {
      Set<Place> all = new LinkedHashSet<>(stored(parts.store));
      all.add(Place.of(own));
      save(all.stream().skip(Math.max(0, all.size() - MOST)).toList());
      reviewSoon();
    }
  }

  void reviewSoon() {
    task.inNextStep();
  }

  /** All followers then hear again of those that are open. */
  void follow(BiConsumer<Message, AlertState> follower) {
    followers.add(follower);
    told.clear();
    reviewSoon();
  }

  boolean isTellingRoles() {
    review();
    return passingOn.isSending();
  }

  private void review() {
    List<Place> all = stored(parts.store);
    boolean isInformed = isInformed();
    List<Place> open = all.stream().filter(it -> review(it, isInformed)).toList();
    if (!open.equals(all)) {
      save(open);
    }
    told.keySet().retainAll(new HashSet<>(open));
    if (open.isEmpty()) {
      readings.clear();
      behindSinceMillis = Long.MAX_VALUE;
    } else {
      task.in(parts.readiness.isUpToDate() ? LATEST_MILLIS : AGAIN_MILLIS);
    }
  }

  private boolean isInformed() {
    long now = parts.steps.nowMillis();
    behindSinceMillis =
        parts.readiness.isUpToDate() ? Long.MAX_VALUE : Math.min(behindSinceMillis, now);
    return behindSinceMillis == Long.MAX_VALUE || now - behindSinceMillis >= CATCHING_UP_MILLIS;
  }

  /** False once nothing more can be due, unless it is given back. */
  private boolean review(Place place, boolean isInformed) {
    Message message =
        new ConversationHistory(place.part(), parts)
            .tryBetween(place.index(), place.index())
            .flatMap(items -> Item.messagesIn(items).stream().findAny())
            .orElse(null);
    if (message == null || isOld(message, parts)) {
      return false;
    }
    AlertState state = annotationsOf(message).alertOf(message).orElse(null);
    if (state == null) {
      return false;
    }
    if (state.stage() == AlertState.Stage.PHONE && !isInformed) {
      return true;
    }
    String news = state.describe() + state.round();
    if (!news.equals(told.put(place, news))) {
      followers.forEach(it -> parts.steps.afterCommit(() -> it.accept(message, state)));
      if (new EventLog(parts.store).isKept()) {
        parts.events.get().onOwnAlert(place);
      }
      if (state.taker().isPresent()) {
        takers.watch(message, state.taking().orElseThrow());
      }
    }
    long now = parts.clock.now().hospitalMillis();
    for (long due : List.of(passingOn.dueMillis(message, state), state.phoneAtMillis())) {
      if (state.isOpen() && due > now) {
        task.in(due - now);
      }
    }
    boolean concernsRole = passingOn.advance(message, state, isInformed && parts.relay.isOnline());
    return concernsRole || state.isOpen() || state.stage() == AlertState.Stage.UNDECIDED;
  }

  private Annotations annotationsOf(Message message) {
    ConversationHistory part = new ConversationHistory(message.conversation(), parts);
    return readings
        .computeIfAbsent(message.conversation(), _ -> new ConversationReading(parts.user(), part))
        .annotationsSince(message.index(), part.summary());
  }

  private static List<Place> stored(DeviceStore store) {
    return store
        .note(NOTE, in -> in.list(it -> new Place(ConversationId.read(it), it.u64())))
        .orElse(List.of());
  }

  private void save(List<Place> all) {
    parts.store.putNote(
        NOTE, new Encoder().list(all, (it, out) -> it.part().write(out).u64(it.index())).toBytes());
  }
}
