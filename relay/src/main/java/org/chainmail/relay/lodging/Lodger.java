package org.chainmail.relay.lodging;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import com.google.protobuf.ByteString;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.chainmail.consensus.peer.Panel;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.storage.Positions;
import org.chainmail.frames.LodgementFrame;
import org.chainmail.frames.LodgementFrame.Care;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Signer;
import org.chainmail.wire.directory.DirectoryMirror;
import org.chainmail.wire.identity.Identity;
import org.jspecify.annotations.Nullable;

/**
 * Sends a node's words to as few witnesses as will do, the quickest first, and to the rest if those
 * are late. All its shards share each signed lodgement. For one event loop.
 */
final class Lodger {

  private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long ASK_ALL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Each word costs a sync, so many witnesses outside the node's panels get one a second. */
  private static final int TICKS_FOR_BYSTANDERS = 10;

  /**
   * Words that wait for an answer.
   *
   * @param changes go ahead of the words, so that one answer covers both
   * @param among the witnesses whose answer can count
   * @param keepers is given those that have them, or nothing if too few will
   */
  record Request(
      Map<Integer, Position> words,
      List<ByteString> changes,
      Predicate<String> among,
      Predicate<Set<String>> enough,
      CompletableFuture<Optional<Set<String>>> keepers) {}

  private record Open(Request request, long revision, long sinceNanos) {}

  private final Signer signer;

  private final EventLoop loop;
  private final Words words;
  private final WitnessLinks links;

  private final List<Open> open = new ArrayList<>();

  /** By key and witness. */
  private final Table<Integer, String, Position> lodgedByOthers = HashBasedTable.create();

  /** By key. */
  private final Map<Integer, Predicate<String>> lastAsked = new HashMap<>();

  private long revision;
  private byte @Nullable [] frame;
  private @Nullable Future<?> timer;

  private long waitedNanos;
  private long ticks;

  Lodger(Identity identity, DirectoryMirror mirror, EventLoop loop, Words words) {
    this.signer = identity.signer();

    this.loop = loop;
    this.words = words;
    links = new WitnessLinks(identity, mirror, loop, words, this::settle);
  }

  /** For any thread. */
  Reach reach() {
    return links.reach();
  }

  /** For any thread. */
  Reach reach(Panel panel) {
    return links.reach(panel);
  }

  /** For any thread. */
  List<String> silent() {
    return links.silent();
  }

  void lodge(List<Request> requests) {
    long nowNanos = System.nanoTime();
    revision++;
    frame = null;
    for (Request request : requests) {
      open.add(new Open(request, revision, waitedNanos));
      request.words.keySet().forEach(key -> lastAsked.put(key, request.among));
    }
    requests.forEach(request -> quickestFor(request, nowNanos).forEach(this::update));
    settle();
  }

  void onVouched() {
    links.onVouched();
  }

  void onLodgedByAnother(int key, Position committed, String witness) {
    lodgedByOthers.row(key).merge(witness, committed, Positions::max);
    settle();
  }

  /** The others get each word a little later, in case those that have it lose their disks. */
  void tick() {
    boolean everyones =
        links.all().size() <= PanelChoice.SIZE || ++ticks % TICKS_FOR_BYSTANDERS == 0;
    Predicate<WitnessLink> due =
        link ->
            everyones || lastAsked.values().stream().anyMatch(among -> among.test(link.address()));
    links.tick(due);
    links.all().stream().filter(due).forEach(this::update);
  }

  void close() {
    open.forEach(each -> each.request.keepers.complete(Optional.empty()));
    open.clear();
  }

  private List<WitnessLink> quickestFor(Request request, long nowNanos) {
    List<WitnessLink> sorted =
        links.all().stream()
            .filter(link -> link.isLive() && request.among.test(link.address()))
            .sorted(Comparator.comparingLong(link -> link.expectedNanos(nowNanos)))
            .toList();
    Set<String> chosen = new HashSet<>();
    while (chosen.size() < sorted.size() && !request.enough.test(chosen)) {
      chosen.add(sorted.get(chosen.size()).address());
    }
    return sorted.subList(0, chosen.size());
  }

  private void update(WitnessLink link) {
    if (!link.isHeard() || link.wasSent(revision)) {
      return;
    }
    // A new link may have told of a later word of this node, which an old frame would replace.
    if (frame == null || !link.wasSent(1)) {
      Lodgement word = words.lodgementWith(Lists.transform(open, each -> each.request.words));
      frame = new LodgementFrame(Care.SYNC, Protos.bytes(word.signedBy(signer))).encode();
    }
    List<ByteString> changes =
        open.stream()
            .filter(each -> !link.wasSent(each.revision) && each.request.among.test(link.address()))
            .flatMap(each -> each.request.changes.stream())
            .toList();
    link.send(revision, changes, frame);
  }

  private void settle() {
    for (Open each : List.copyOf(open)) {
      Request request = each.request;
      Set<String> keepers = keepersOf(each);
      boolean kept = request.enough.test(keepers);
      boolean hopeless = !kept && !request.enough.test(Sets.union(keepers, reach().live()));
      if (kept) {
        open.remove(each);
        words.onLodged(request.words);
        request.keepers.complete(Optional.of(keepers));
      } else if (hopeless) {
        open.remove(each);
        frame = null; // Sent later, it might replace a word that shows this node to have gone back.
        request.keepers.complete(Optional.empty());
      }
    }
    watchTheOldest();
  }

  private Set<String> keepersOf(Open each) {
    return links.all().stream()
        .filter(WitnessLink::isHeard) // Until then, its address may lead to another witness.
        .filter(
            link -> link.keeps(each.revision) || isLodgedByAnother(each.request, link.address()))
        .map(WitnessLink::address)
        .filter(each.request.among)
        .collect(toSet());
  }

  private boolean isLodgedByAnother(Request request, String witness) {
    for (var word : request.words.entrySet()) {
      Position there = lodgedByOthers.get(word.getKey(), witness);
      if (there == null
          || there.getTerm() != word.getValue().getTerm()
          || there.getIndex() < word.getValue().getIndex()) {
        return false;
      }
    }
    return request.changes.isEmpty();
  }

  private void watchTheOldest() {
    if (open.isEmpty() && timer != null) {
      timer.cancel(false);
      timer = null;
    } else if (!open.isEmpty() && timer == null) {
      timer = loop.schedule(this::onStillWaiting, REVIEW_NANOS, TimeUnit.NANOSECONDS);
    }
  }

  private void onStillWaiting() {
    timer = null;
    waitedNanos += REVIEW_NANOS;
    long nowNanos = System.nanoTime();
    for (Open each : List.copyOf(open)) {
      // A witness that is late has fallen behind the next in this order.
      boolean overdue = waitedNanos - each.sinceNanos >= ASK_ALL_NANOS;
      (overdue ? links.all() : quickestFor(each.request, nowNanos))
          .stream().filter(link -> !link.wasSent(each.revision)).forEach(this::update);
    }
    settle();
  }
}
