package org.chainmail.lab.checker;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.chainmail.lab.checker.Observation.Held;
import org.chainmail.lab.checker.Observation.Opened;
import org.chainmail.lab.checker.Observation.Refused;
import org.chainmail.lab.checker.Observation.Restored;
import org.chainmail.lab.checker.Observation.Saved;
import org.chainmail.lab.checker.Observation.Sending;
import org.chainmail.lab.checker.Observation.Shown;

/** A record's events, indexed for the rules. */
public final class EventIndex {
  /** One device's copy of one conversation. */
  public record DeviceView(String device, String conversation) {}

  private final List<Observation> events;
  private final Map<Class<?>, List<Observation>> byType = new HashMap<>();
  private final Map<String, NavigableMap<Long, Long>> newestSince = new HashMap<>();
  private final Map<String, String> userOfDevice = new HashMap<>();
  private final Map<String, FinalChain> chains = new HashMap<>();
  private final Map<String, Sending> sends = new LinkedHashMap<>();
  private final Map<String, Observation.Claim> firstLanding = new HashMap<>();
  private final Map<String, Long> decidedAt = new HashMap<>();
  private final Map<String, Observation.Undecided> lastAnswers = new HashMap<>();
  private final List<Restored> restores = new ArrayList<>();
  private final Set<String> revoked = new HashSet<>();
  private final Map<String, String> predecessors = new HashMap<>();
  private final Map<String, Long> lastAgreed = new HashMap<>();
  private final Map<String, Long> shardsRestoredAt = new HashMap<>();
  private final SetMultimap<String, String> departures = HashMultimap.create();
  private final SetMultimap<String, String> doubted = HashMultimap.create();

  public EventIndex(List<Observation> events) {
    this.events = List.copyOf(events);
    this.events.forEach(this::index);
    all(Observation.Remarked.class)
        .forEach(it -> chain(it.conversation()).markRemark(it.index(), it.hash()));
  }

  private void index(Observation event) {
    switch (event) {
      case Opened opened -> userOfDevice.put(opened.device(), opened.user());
      case Observation.Undecided answer -> lastAnswers.put(answer.device(), answer);
      case Restored restored -> restores.add(restored);
      case Observation.Revoked revocation -> revoked.add(revocation.device());
      case Observation.Changed changed -> decidedAt.putIfAbsent(changed.id(), changed.at());
      case Observation.Abandoned given -> decidedAt.putIfAbsent(given.id(), given.at());
      case Observation.Continues next -> {
        predecessors.put(next.conversation(), next.predecessor());
        lastAgreed.merge(next.predecessor(), next.cited(), Math::min);
      }
      case Observation.ShardRestored it -> shardsRestoredAt.putIfAbsent(it.shard(), it.at());
      case Observation.Left it -> departures.put(it.id(), it.conversation());
      case Observation.Doubted it -> doubted.put(it.conversation(), it.user());
      case Sending sending -> sends.put(sending.send(), sending);
      case Refused refused -> decidedAt.putIfAbsent(refused.send(), refused.at());
      case Saved saved -> {
        decidedAt.putIfAbsent(saved.send(), saved.at());
        firstLanding.putIfAbsent(saved.send(), saved);
      }
      case Shown shown -> firstLanding.putIfAbsent(shown.send(), shown);
      case Observation.Erased erased -> chain(erased.conversation()).erase(erased.index());
      case Held held -> {
        if (held.index() == 0) {
          chains.remove(held.conversation());
        }
        chains.computeIfAbsent(held.conversation(), _ -> new FinalChain()).add(held);
      }
      default -> {}
    }
  }

  public List<Observation> events() {
    return events;
  }

  public <T extends Observation> Stream<T> all(Class<T> type) {
    return byType
        .computeIfAbsent(type, _ -> events.stream().filter(type::isInstance).toList())
        .stream()
        .map(type::cast);
  }

  /** Empty, rather than absent, for a conversation that the relay did not supply. */
  public FinalChain chain(String conversation) {
    return chains.getOrDefault(conversation, new FinalChain());
  }

  /** The parts of its ward up to this one, oldest first. */
  public List<String> partsThrough(String conversation) {
    return Stream.iterate(conversation, Objects::nonNull, predecessors::get).toList().reversed();
  }

  /** A ward goes by the name of its first part. */
  String wardOf(String conversation) {
    return partsThrough(conversation).getFirst();
  }

  List<String> partsOfWard(String conversation) {
    String ward = wardOf(conversation);
    return Stream.concat(
            Stream.of(ward), predecessors.keySet().stream().filter(it -> wardOf(it).equals(ward)))
        .toList();
  }

  /** This part, and all that continue it. */
  Stream<String> partsFrom(String first) {
    return partsOfWard(first).stream().filter(part -> partsThrough(part).contains(first));
  }

  Optional<String> predecessorOf(String part) {
    return Optional.ofNullable(predecessors.get(part));
  }

  /** The changes of members that a restore cut, and that nobody handed back. */
  Stream<Observation.Cut> lostChanges(String part) {
    return all(Observation.Cut.class)
        .filter(it -> it.conversation().equals(part) && it.index() > chain(part).headIndex());
  }

  /** Whether some part of its ward has been continued twice. */
  boolean hasRivalSuccessors(String conversation) {
    return partsOfWard(conversation).stream()
        .anyMatch(part -> Collections.frequency(predecessors.values(), part) > 1);
  }

  /** The closed parts that list a user who has no way into their successors. */
  Stream<String> partsThatLeaveOut(String user) {
    return Streams.concat(
        all(Observation.Keyless.class)
            .map(Observation.Keyless::conversation)
            .filter(part -> !predecessors.containsKey(part)),
        doubted.keySet().stream()
            .filter(part -> doubted.containsEntry(part, user) && !predecessors.containsValue(part)),
        predecessors.entrySet().stream()
            .filter(
                it -> chain(it.getKey()).headIndex() >= 0 && !chain(it.getKey()).mayRead(user, 0))
            .map(Map.Entry::getValue)
            .filter(part -> chain(part).isMember(user, Long.MAX_VALUE)));
  }

  /** The conversations for which a send has left its device. */
  Set<String> leftFor(String send) {
    return departures.get(send);
  }

  /** When a restore closed the conversation's shard, if one did. */
  public Optional<Long> closedAt(String conversation) {
    return shardsRestoredAt.entrySet().stream()
        .filter(shard -> conversation.startsWith(shard.getKey()))
        .map(Map.Entry::getValue)
        .findAny();
  }

  /** The events since the devices last began to read their conversations from the start. */
  Stream<Observation> lastReading() {
    return events.reversed().stream().takeWhile(event -> !(event instanceof Observation.Rereading));
  }

  /** Every send, in the order in which each device was given them. */
  public Collection<Sending> sends() {
    return sends.values();
  }

  Optional<Sending> send(String name) {
    return Optional.ofNullable(sends.get(name));
  }

  /** Where anybody first saw the send on a chain. */
  public Optional<Observation.Claim> landing(String send) {
    return Optional.ofNullable(firstLanding.get(send));
  }

  /** For each conversation, an index that its chain cannot have reached by some time. */
  Map<String, Long> firstIndexSentAfter(long at) {
    Map<String, Long> first = new HashMap<>();
    sends().stream()
        .filter(sending -> sending.at() > at)
        .flatMap(sending -> landing(sending.send()).stream())
        .forEach(landing -> first.merge(landing.conversation(), landing.index(), Math::min));
    return first;
  }

  /** The sends that are on a device's disk, and that it has called neither saved nor refused. */
  public List<Sending> pending() {
    return all(Observation.Queued.class)
        .filter(queued -> !decidedAt.containsKey(queued.send()))
        .flatMap(queued -> send(queued.send()).stream())
        .filter(sending -> !isForgotten(sending) && !isRevoked(sending.device()))
        .toList();
  }

  /** What each device last said that it still had to decide. */
  public Collection<Observation.Undecided> undecided() {
    return lastAnswers.values();
  }

  /** The views of all devices whose users belong to a conversation at its final head. */
  public List<DeviceView> finalViews() {
    List<DeviceView> views = new ArrayList<>();
    chains.forEach(
        (conversation, chain) ->
            userOfDevice.forEach(
                (device, user) -> {
                  if (chain.isMember(user, chain.headIndex())
                      && !isRevoked(device)
                      && !doubted.containsEntry(conversation, user)
                      && !isReplacedKeeper(user, conversation)
                      && !isOutThoughListed(user, conversation)) {
                    views.add(new DeviceView(device, conversation));
                  }
                }));
    return views;
  }

  /** An open chain would have removed them. */
  private boolean isReplacedKeeper(String user, String conversation) {
    return closedAt(conversation).isPresent()
        && all(Observation.Replaced.class)
            .anyMatch(it -> it.conversation().equals(conversation) && it.user().equals(user));
  }

  /**
   * A successor that a second restore has closed can no longer repeat a removal, whether that was
   * lost from an earlier part or made in a rival.
   */
  private boolean isOutThoughListed(String user, String conversation) {
    List<String> line = partsThrough(conversation);
    return closedAt(conversation).isPresent()
        && chain(conversation).isAlwaysMember(user)
        && partsOfWard(conversation).stream()
            .filter(part -> !partsThrough(part).contains(conversation))
            .anyMatch(
                part ->
                    chain(part).lastingRemovalsOf(user).stream()
                        .anyMatch(
                            index ->
                                !line.contains(part) || index > lastAgreed.getOrDefault(part, 0L)));
  }

  boolean has(Class<? extends Observation> type) {
    return all(type).findAny().isPresent();
  }

  boolean isComplete() {
    return has(Observation.Ended.class);
  }

  String userOf(String device) {
    return userOfDevice.getOrDefault(device, "an unknown user");
  }

  boolean wasDecidedBefore(String send, long at) {
    return decidedAt(send) < at;
  }

  /** The end of time, if it never was. */
  long decidedAt(String send) {
    return decidedAt.getOrDefault(send, Long.MAX_VALUE);
  }

  boolean isRevoked(String device) {
    return revoked.contains(device);
  }

  /** At any moment until some time. */
  boolean wasMisled(DeviceView view, long by) {
    return lastMisled(view, by).isPresent();
  }

  /** By a lie that has not ended. */
  boolean isMisled(DeviceView view, long at) {
    return lastMisled(view, at)
        .filter(
            since ->
                all(Observation.LieEnded.class)
                    .filter(it -> it.device().equals(view.device))
                    .noneMatch(it -> since < it.at() && it.at() < at))
        .isPresent();
  }

  private Optional<Long> lastMisled(DeviceView view, long by) {
    return all(Observation.Misled.class)
        .filter(it -> it.at() <= by && view.equals(new DeviceView(it.device(), it.conversation())))
        .map(Observation::at)
        .max(Long::compare);
  }

  /** At any moment between two times. */
  boolean wasLiedTo(String device, long from, long until) {
    long began =
        all(Observation.LiedTo.class)
            .filter(it -> it.device().equals(device) && it.at() <= until)
            .count();
    return began
        > all(Observation.LieEnded.class)
            .filter(it -> it.device().equals(device) && it.at() < from)
            .count();
  }

  /** The newest index of which anybody had heard by some time, or -1. */
  long newestBy(String conversation, long at) {
    Map.Entry<Long, Long> newest = newestSince(conversation).floorEntry(at);
    return newest == null ? -1 : newest.getValue();
  }

  /** When anybody first heard of this index or a later one. */
  Optional<Long> firstHeardOf(String conversation, long index) {
    return newestSince(conversation).entrySet().stream()
        .filter(it -> it.getValue() >= index)
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private NavigableMap<Long, Long> newestSince(String conversation) {
    return newestSince.computeIfAbsent(
        conversation,
        _ -> {
          NavigableMap<Long, Long> newest = new TreeMap<>();
          all(Observation.Claim.class)
              .filter(it -> it.conversation().equals(conversation))
              .forEach(it -> newest.merge(it.at(), it.index(), Math::max));
          long soFar = -1;
          for (Map.Entry<Long, Long> each : newest.entrySet()) {
            soFar = Math.max(soFar, each.getValue());
            each.setValue(soFar);
          }
          return newest;
        });
  }

  boolean wasRestored(String device) {
    return restores.stream().anyMatch(restored -> restored.device().equals(device));
  }

  /**
   * Whether, by some time, the device had reason to think that another copy of it held the send: it
   * was restored from one, or it was opened anew before it had caught up with a restore.
   */
  boolean mayBeCopied(String device, long queuedAt, long by) {
    boolean reopened =
        all(Opened.class)
            .anyMatch(it -> it.device().equals(device) && it.at() >= queuedAt && it.at() <= by);
    return restores.stream()
        .filter(restored -> restored.device().equals(device) && restored.at() <= by)
        .anyMatch(
            restored -> queuedAt <= restored.copiedAt() || (restored.at() <= queuedAt && reopened));
  }

  /** Whether the device went back to a copy of its folder that may not have held the send. */
  boolean isForgotten(Sending sending) {
    return isForgotten(sending.device(), sending.at());
  }

  boolean isForgotten(String device, long at) {
    return restores.stream()
        .filter(restored -> restored.device().equals(device))
        .anyMatch(restored -> restored.copiedAt() <= at && at <= restored.at());
  }
}
