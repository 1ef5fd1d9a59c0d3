package org.chainmail.device;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.chainmail.client.Message;
import org.chainmail.client.content.Acknowledgements;
import org.chainmail.client.people.Person;
import org.chainmail.client.people.Reached;
import org.chainmail.device.content.RecentMessages;
import org.chainmail.device.host.Callback;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;

/**
 * Which of those whom a call awaits have not been woken, for a screen that asks again and again.
 */
final class Unwoken {
  private static final long SOONEST_MILLIS = 4000;
  private static final long LATEST_MILLIS = 60_000;

  private static final int AT_ONCE = 3;

  private record Look(long atMillis, List<UserId> called, List<UserId> unwoken) {}

  private final DeviceParts parts;
  private final Map<Hash, Look> looks = new HashMap<>(0);

  /** They take turns, since the authority takes few questions at once from a device. */
  private final Map<Hash, Runnable> waiting = new LinkedHashMap<>(0);

  private final Set<Hash> underWay = new HashSet<>(0);

  Unwoken(DeviceParts parts) {
    this.parts = parts;
  }

  /** As last heard. They are asked about again when that is due. */
  List<UserId> of(Message call, Acknowledgements answers) {
    List<UserId> called = answers.outstanding();
    Look last = looks.get(call.hash());
    if (!called.isEmpty()
        && !underWay.contains(call.hash())
        && (last == null || isStale(last, call, called))) {
      waiting.put(call.hash(), () -> look(call, answers));
      startNext();
    }
    return parts.loadedColleagues().of(called).stream()
        .filter(
            it ->
                it.reach() != Person.Reach.DEVICE
                    || (last != null && last.unwoken.contains(it.user())))
        .map(Person::user)
        .toList();
  }

  private boolean isStale(Look last, Message call, List<UserId> called) {
    long age = parts.clock.now().hospitalMillis() - call.newsSinceMillis();
    return !last.called.equals(called)
        || parts.steps.nowMillis() - last.atMillis
            >= Math.clamp(age / 6, SOONEST_MILLIS, LATEST_MILLIS);
  }

  private void look(Message call, Acknowledgements answers) {
    List<UserId> called = answers.outstanding();

    Callback<List<Reached>> result =
        Callback.of(
            all ->
                onLooked(
                    call,
                    called,
                    all.stream()
                        .filter(it -> it.stage() == Reached.Stage.NOT_WOKEN)
                        .map(Reached::user)
                        .toList()),
            _ -> onLooked(call, called, called));
    parts
        .loadedColleagues()
        .lookUp(called, result.after(_ -> new Reaching(parts).of(call, answers, result)));
  }

  private void onLooked(Message call, List<UserId> called, List<UserId> unwoken) {
    long now = parts.steps.nowMillis();
    underWay.remove(call.hash());
    looks.values().removeIf(it -> now - it.atMillis > RecentMessages.SHIFT.toMillis());
    looks.put(call.hash(), new Look(now, called, unwoken));
    startNext();
  }

  private void startNext() {
    if (underWay.size() < AT_ONCE && !waiting.isEmpty()) {
      Hash next = waiting.keySet().iterator().next();
      underWay.add(next);
      Objects.requireNonNull(waiting.remove(next)).run();
    }
  }
}
