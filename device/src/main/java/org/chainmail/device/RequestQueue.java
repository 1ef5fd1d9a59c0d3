package org.chainmail.device;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.store.Outgoing;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.queue.Address;
import org.chainmail.device.queue.Attempt;
import org.chainmail.device.queue.Deed;
import org.chainmail.device.queue.FileSource;
import org.chainmail.device.queue.Givers;
import org.chainmail.device.queue.Request;
import org.chainmail.device.queue.StoredQueue;
import org.chainmail.device.queue.Waiting;
import org.chainmail.device.sending.Outbox;
import org.chainmail.device.sending.Repeats;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.MalformedException;

/**
 * The front of the outbox, under the rules of {@link DeviceCore}. A request that lacks something,
 * such as its role's conversation or its file, is stored here as it is given. All that is given
 * later for the same conversation waits behind it, from whichever process.
 */
public final class RequestQueue {
  private static final long POLL_MILLIS = 100;

  /** After this much silence from the process that gave a request, another carries it out. */
  private static final long TAKE_OVER_MILLIS = 3000;

  /** After this much, a request that only its giver could finish is given up. */
  private static final long GIVE_UP_MILLIS = 10_000;

  /** For how long a file that is still being read may hold up another process. */
  private static final long READING_MILLIS = 5000;

  private final DeviceCore device;
  private final DeviceParts parts;
  private final Steps steps;
  private final StoredQueue stored;
  private final Givers givers;
  private final Addresses addresses;
  private final Task task;
  private final Map<SendId, Attempt> attempts = new HashMap<>(0);

  /** They change nothing, so they need no place. */
  private final List<Attempt> repeats = new ArrayList<>(0);

  RequestQueue(DeviceCore device, DeviceParts parts) {
    this.device = device;
    this.parts = parts;
    steps = parts.steps;
    stored = new StoredQueue(parts.store);
    givers = new Givers(steps, parts.store);
    addresses = new Addresses(device, parts);
    task = steps.task(this::advance);
  }

  public Addresses addresses() {
    return addresses;
  }

  public Optional<Request> find(SendId id) {
    return stored.find(id).map(Waiting::request);
  }

  public void submit(Request request, SendWatcher watcher) {
    submit(request, Optional.empty(), FileSource.NONE, watcher);
  }

  /** In a {@linkplain #keepPlace place}, it counts as given when that was taken. */
  public void submit(Request given, Optional<SendId> place, FileSource file, SendWatcher watcher) {
    Optional<Waiting> first = stored.find(given.id());
    Optional<Attempt> kept = place.map(attempts::get);
    Duration age = kept.map(Attempt::waited).orElse(given.options().age());
    Request request =
        known().fixedIn(given.with(given.options().withAge(age)), kept.map(Attempt::request));
    Attempt attempt = new Attempt(Waiting.givenNow(request, givers.self(), steps), steps, task);
    attempt.watchedBy(watcher, file);
    if (first.isPresent()) {
      join(first.get(), request, file, watcher);
    } else if (parts.store.outgoing(request.id()) != null) {
      if (!hasEnded(attempt, new Overtaking(parts))) {
        repeats.add(attempt);
        task.in(POLL_MILLIS);
      }
    } else {
      unsent().withdrawNotice(request.id());
      if (place.isPresent() || holdsUp(request.to()) || !hasEnded(attempt, new Overtaking(parts))) {
        stored.put(place.orElse(request.id()), attempt.waiting());
        attempts.put(request.id(), attempt);
        onWaiting(request, watcher);
        askWhatCameEarlier(attempt);
      }
    }
    place.ifPresent(this::release);
  }

  /** For a command that has yet to look a name up. It ends with this process. */
  public void keepPlace(SendId place, String name) {
    submit(placeFor(place, name), SendWatcher.NONE);
  }

  /** The same for a tag or a change of members, which must undo none that is made meanwhile. */
  public void keepPlaceForChange(SendId place, String name) {
    submit(placeFor(place, name).requiring(known().headsUnder(name)), SendWatcher.NONE);
  }

  private static Request placeFor(SendId place, String name) {
    SendOptions options = SendOptions.DEFAULT.withId(place).withExpiry(Duration.ofDays(365));
    return new Request(new Address.Typed(name), new Deed.KeepPlace(), options);
  }

  public void release(SendId place) {
    stored.remove(place);
    attempts.remove(place);
    task.soon();
  }

  boolean isOwn(Attempt attempt) {
    return attempt.waiting().giver() == givers.self();
  }

  /** Whether a request that is given now must wait for an earlier one. */
  public boolean holdsUp(Address address) {
    Collection<Waiting> all = stored.all();
    return !all.isEmpty()
        && all.stream()
            .map(it -> it.request().to())
            .distinct()
            .anyMatch(it -> addresses.mayMeet(it, address));
  }

  /** Those that may be for a conversation, in order. */
  List<Waiting> waitingFor(ConversationId id, Predicate<Deed> which) {
    Map<Address, Boolean> meets = new HashMap<>(0);
    Address part = new Address.Part(id);
    return stored.all().stream()
        .filter(it -> which.test(it.request().deed()))
        .filter(it -> meets.computeIfAbsent(it.request().to(), to -> addresses.mayMeet(to, part)))
        .toList();
  }

  List<Outgoing> standIns(ConversationId id) {
    return waitingFor(id, _ -> true).stream()
        .flatMap(it -> unsent().standIn(it, id).stream())
        .toList();
  }

  /** False if it is not waiting here. */
  public boolean cancel(SendId id) {
    Optional<Waiting> found = stored.find(id);
    found.ifPresent(it -> refuse(attemptAt(it), Refusal.CANCELLED));
    task.soon();
    return found.isPresent();
  }

  public void cancelAll() {
    List.copyOf(stored.all()).forEach(it -> cancel(it.id()));
  }

  /** What to tell the user if the store goes no further, as when a shared PC locks. */
  public List<String> asNotSent(String why) {
    return stored.all().stream().map(it -> UnsentRequests.notSent(it.request(), why)).toList();
  }

  /** A copy of the store cannot know what its original went on to do with them. */
  void start(boolean isCopy) {
    stored.takeOverFormerCalls();
    for (Waiting waiting : isCopy ? List.copyOf(stored.all()) : List.<Waiting>of()) {
      stored.remove(waiting.id());
      unsent().onCopied(waiting.request());
    }
    advance();
  }

  void beforeClosing() {
    givers.leave();
  }

  /** Carries out each request that nothing is ahead of, as far as it can go. */
  void advance() {
    Overtaking overtaking = new Overtaking(parts);
    repeats.removeIf(it -> hasEnded(it, overtaking));
    List.copyOf(attempts.values()).forEach(this::concludeIfGone);
    Set<Address> held = new LinkedHashSet<>();
    for (Waiting waiting : List.copyOf(stored.all())) {
      Address to = waiting.request().to();
      boolean isNext =
          !held.contains(to) && held.stream().noneMatch(it -> addresses.mayMeet(it, to));
      if (stored.find(waiting.id()).isPresent() && !serve(waiting, isNext, overtaking)) {
        held.add(to);
      }
    }
    if (stored.all().stream().anyMatch(it -> it.giver() == givers.self())) {
      givers.beat();
    }
    if (!held.isEmpty() || !repeats.isEmpty()) {
      task.in(POLL_MILLIS);
    }
  }

  /** True if it has left the queue. */
  private boolean serve(Waiting waiting, boolean isNext, Overtaking overtaking) {
    if (waiting.giver() != givers.self()) {
      boolean needsGiver = waiting.request().deed().needsItsCaller();
      if (!givers.isSilent(waiting.giver(), needsGiver ? GIVE_UP_MILLIS : TAKE_OVER_MILLIS)) {
        return false;
      }
      if (needsGiver) {
        abandon(waiting);
        return true;
      }
    }
    Attempt attempt = attemptAt(waiting);
    if (attempt.readingMillis() > READING_MILLIS
        && behind(waiting).anyMatch(it -> it.giver() != waiting.giver())) {
      fail(attempt, new ChainmailException(UnsentRequests.SLOW_FILE));
      return true;
    }
    return (isNext || attempt.hasExpired()) && hasEnded(attempt, overtaking);
  }

  private boolean hasEnded(Attempt attempt, Overtaking overtaking) {
    boolean isRepeat = parts.store.outgoing(attempt.request().id()) != null;
    try {
      if (attempt.hasExpired() && !isRepeat) {
        refuse(attempt, Refusal.EXPIRED);
      } else {
        Turn.take(attempt, isRepeat, device, parts, overtaking);
        remove(attempt);
      }
    } catch (Attempt.NotYet _) {
      if (!attempt.hasExpired()) {
        return false;
      }
      fail(attempt, new ChainmailException(Repeats.CANNOT_COMPARE));
    } catch (ChainmailException e) {
      fail(attempt, e);
    } catch (MalformedException e) {
      fail(attempt, new ChainmailException(String.valueOf(e.getMessage()), e));
    }
    return true;
  }

  /** Its giver will repeat it, so what that gave next must not get ahead. */
  private void abandon(Waiting first) {
    List<Waiting> rest = behind(first).filter(it -> it.giver() == first.giver()).toList();
    for (Waiting waiting : Iterables.concat(List.of(first), rest)) {
      Attempt attempt = attemptAt(waiting);
      stored.remove(waiting.id());
      if (!(waiting.request().deed() instanceof Deed.KeepPlace)) {
        unsent().fail(attempt, new ChainmailException(UnsentRequests.GIVER_ENDED));
      }
      remove(attempt);
    }
  }

  private Stream<Waiting> behind(Waiting first) {
    return stored.all().stream()
        .dropWhile(it -> !it.id().equals(first.id()))
        .skip(1)
        .filter(it -> addresses.mayMeet(first.request().to(), it.request().to()));
  }

  /** Another process has taken this one for dead. A place is still good for its date. */
  private void concludeIfGone(Attempt attempt) {
    SendId id = attempt.request().id();
    if (stored.find(id).isPresent() || attempt.request().deed() instanceof Deed.KeepPlace) {
      return;
    }
    remove(attempt);
    Outgoing send = parts.store.outgoing(id);
    if (send == null) {
      steps.afterCommit(() -> attempt.onFailed(new ChainmailException(UnsentRequests.ELSEWHERE)));
    } else if (attempt.isWatched()) {
      Outbox outbox = parts.conversations.get(send.conversation()).outbox();
      outbox.enqueue(id, send.intent(), SendOptions.DEFAULT.expiry(), attempt);
    }
  }

  /** A repeat of a request that still waits takes that over, since it can supply its file. */
  private void join(Waiting first, Request repeat, FileSource file, SendWatcher watcher) {
    if (!first.request().deed().equals(repeat.deed())
        || !addresses.mayMeet(first.request().to(), repeat.to())) {
      steps.afterCommit(() -> watcher.onFailed(new ChainmailException(Repeats.ID_USED)));
      return;
    }
    Waiting own = first.with(first.request(), givers.self());
    stored.put(own.id(), own);
    attemptAt(own).watchedBy(watcher, file);
    onWaiting(repeat, watcher);
  }

  private void onWaiting(Request request, SendWatcher watcher) {
    task.soon();
    if (!request.deed().needsItsCaller()) {
      Optional<ConversationId> part = unsent().partOf(request);
      steps.afterCommit(() -> watcher.onWaiting(part));
    }
  }

  private Attempt attemptAt(Waiting waiting) {
    return attempts
        .computeIfAbsent(waiting.id(), _ -> new Attempt(waiting, steps, task))
        .of(waiting);
  }

  private void refuse(Attempt attempt, Refusal why) {
    remove(attempt);
    unsent().refuse(attempt, why);
  }

  private void fail(Attempt attempt, ChainmailException why) {
    // Its caller has been told that it is queued, and was promised an outcome.
    boolean isPromised =
        stored.find(attempt.request().id()).isPresent()
            && switch (attempt.request().deed()) {
              case Deed.Post _, Deed.Change _, Deed.Retitle _ -> true;
              default -> false;
            };
    remove(attempt);
    if (isPromised && parts.store.outgoing(attempt.request().id()) == null) {
      unsent().refuse(attempt, Refusal.BREAKS_RULES);
    } else {
      unsent().fail(attempt, why);
    }
  }

  private void remove(Attempt attempt) {
    attempt.end();
    if (attempts.remove(attempt.request().id(), attempt)) {
      stored.remove(attempt.request().id());
    }
  }

  private void askWhatCameEarlier(Attempt attempt) {
    ConversationId part =
        KnownNow.mayUndo(attempt.request())
            ? unsent().partOf(attempt.request()).orElse(null)
            : null;
    if (part != null) {
      Task ask = steps.task(new EarlierChanges(parts, attempt, part)::askAhead);
      device.conversation(part).catchUp(Callback.of(_ -> ask.soon(), _ -> {}));
    }
  }

  private KnownNow known() {
    return new KnownNow(device, parts, addresses);
  }

  private UnsentRequests unsent() {
    return new UnsentRequests(device, parts);
  }
}
