package org.chainmail.relay.waking;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Ints;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.relay.peer.Presence;
import org.chainmail.relay.shard.Happenings;
import org.chainmail.relay.shard.Scheduler;
import org.chainmail.relay.store.Landed;
import org.chainmail.relay.waking.Sleepers.Due;
import org.chainmail.wire.authority.AttentionNews;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.Ring;
import org.chainmail.wire.authority.UserAttention;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.waking.Attentions;
import org.chainmail.wire.waking.AuthorityHosts;

/**
 * Has the authority's hosts wake closed phones for what lands on this node, and keeps the node's
 * copy of mutes up to date. All of that is on a thread of its own, so a delivery pays only for
 * adding to a queue. Thread-safe.
 */
public final class PhoneWaking implements Happenings, AutoCloseable {
  private static final Duration ROUND = Duration.ofMillis(500);
  private static final Duration POLL = Duration.ofSeconds(1);
  private static final Duration AFTER_A_FAILURE = Duration.ofSeconds(5);
  private static final int PHONES_PER_ROUND = 100_000;

  /** A failed node's link goes down within this of its shards being taken over, before or after. */
  private static final Duration ONE_FAILURE = Duration.ofSeconds(30);

  /** Each may have muted 1,000 conversations, and together they must fit in a frame. */
  private static final int USERS_PER_REQUEST = 200;

  private final DirectoryState directory;
  private final AuthorityHosts hosts;
  private final Scheduler scheduler;
  private final Scheduler.Worker worker;
  private final Sleepers sleepers;

  /** For the worker, in the order in which they happened. */
  private final Queue<Runnable> happened = new ConcurrentLinkedQueue<>();

  private final ListMultimap<ConversationId, Landed> news =
      MultimapBuilder.linkedHashKeys().arrayListValues(1).build();

  private record Takeover(long atNanos, Legacy legacy) {}

  private final List<Takeover> takeovers = new ArrayList<>();
  private OptionalLong linkDownNanos = OptionalLong.empty();
  private boolean isLed;
  private boolean isHandingBack;

  /** By how much this node was ahead of the authority when it last handed its records back. */
  private long leadHandedBack;

  private PhoneWaking(DirectoryState directory, AuthorityHosts hosts, Scheduler scheduler) {
    this.directory = directory;
    this.hosts = hosts;
    this.scheduler = scheduler;
    worker = scheduler.newWorker("phone-waking");
    sleepers = new Sleepers(directory);
  }

  public static PhoneWaking start(
      DirectoryState directory, AuthorityHosts hosts, Scheduler scheduler) {
    PhoneWaking waking = new PhoneWaking(directory, hosts, scheduler);
    waking.worker.schedule(waking::round, ROUND.toNanos());
    waking.worker.schedule(waking::poll, 0);
    return waking;
  }

  @Override
  public void onLanded(List<Landed> landed) {
    if (!directory.phones().isEmpty() && isActive()) {
      happened.add(() -> landed.forEach(run -> news.put(run.state().conversation(), run)));
    }
  }

  @Override
  public void onQuiet(Append run) {
    happened.add(() -> sleepers.onQuiet(run));
  }

  @Override
  public void onWatches(String gateway, List<Presence.Watch> watches) {
    long now = scheduler.nanoTime();
    watches.forEach(watch -> happened.add(() -> sleepers.onWatch(gateway, watch, now)));
  }

  @Override
  public void onLinkDown(String gateway) {
    happened.add(
        () -> {
          linkDownNanos = OptionalLong.of(scheduler.nanoTime());
          sleepers.onLinkDown(gateway, scheduler.nanoTime());
        });
  }

  @Override
  public void onTookOver(Legacy legacy) {
    if (!directory.phones().isEmpty() && isActive()) {
      happened.add(() -> takeovers.add(new Takeover(scheduler.nanoTime(), legacy)));
    }
  }

  private boolean isActive() {
    return hosts.count() > 0;
  }

  private void round() {
    worker.schedule(this::round, ROUND.toNanos());
    for (int left = happened.size(); left > 0; left--) {
      happened.remove().run();
    }
    long now = scheduler.nanoTime();
    long wallMillis = scheduler.wallMillis();
    Multimaps.asMap(news).values().forEach(runs -> sleepers.onLanded(runs, now, wallMillis));
    news.clear();
    takeovers.removeIf(it -> now - it.atNanos > ONE_FAILURE.toNanos());
    if (linkDownNanos.stream().anyMatch(at -> now - at < ONE_FAILURE.toNanos())) {
      for (Takeover each : takeovers) {
        each.legacy.read((run, atNanos) -> sleepers.onLanded(List.of(run), atNanos, wallMillis));
      }
      takeovers.clear();
    }
    List<Due> due = sleepers.takeDue(now, PHONES_PER_ROUND);
    List<Long> opened = sleepers.takeOpened();
    for (int host = 0; host < hosts.count(); host++) {
      ringShareOf(host, due, opened);
    }
  }

  /** Every node takes a phone to the same host, which so can keep it to one push a minute. */
  private void ringShareOf(int host, List<Due> due, List<Long> opened) {
    Predicate<Long> isItsOwn = phone -> Math.floorMod(phone, hosts.count()) == host;
    List<Due> phones = due.stream().filter(it -> isItsOwn.test(it.phone)).toList();
    Ring.Builder ring = Ring.newBuilder().addAllOpened(opened.stream().filter(isItsOwn).toList());
    for (Due each : phones) {
      Duration age = Duration.ofNanos(scheduler.nanoTime() - each.newsNanos);
      ring.addPhones(each.phone).addAgeMs(Ints.saturatedCast(age.toMillis()));
    }
    if (phones.isEmpty() && ring.getOpenedCount() == 0) {
      return;
    }
    ask(
        host,
        AuthorityRequest.newBuilder().setRing(ring),
        reply -> {
          List<Integer> waits = reply.getRung().getWaitMsList();
          long now = scheduler.nanoTime();
          for (int i = 0; i < phones.size(); i++) {
            Duration wait = i < waits.size() ? Duration.ofMillis(waits.get(i)) : AFTER_A_FAILURE;
            if (!wait.isZero()) {
              sleepers.putBack(phones.get(i), now + wait.toNanos(), i < waits.size());
            }
          }
        });
  }

  private void poll() {
    if (!isActive()) {
      worker.schedule(this::poll, POLL.toNanos());
      return;
    }
    // Before the question, at which a host that finds no leader hangs up.
    for (int host = 0; isLed && hosts.count() > 1 && host < hosts.count(); host++) {
      ask(host, AuthorityRequest.newBuilder().setRing(Ring.newBuilder().setLed(true)), _ -> {});
    }
    Attentions copy = directory.attentions();
    ask(
        0,
        AuthorityRequest.newBuilder().setAttentionAfter(copy.serial()),
        reply -> {
          AttentionNews latest = reply.getAttentionNews();
          boolean hasMore =
              latest.getChangedCount() > 0
                  && latest.getChangedList().getLast().getSerial() < latest.getNewest();
          worker.schedule(this::poll, hasMore ? 0 : POLL.toNanos());
          isLed = reply.hasAttentionNews();
          if (isLed) {
            copy.apply(latest);
            handBackIfAhead(copy.lead(latest));
          }
        });
  }

  private void handBackIfAhead(long lead) {
    if (!isHandingBack && lead != leadHandedBack) {
      leadHandedBack = lead;
      List<UserAttention> all = lead == 0 ? List.of() : directory.attentions().all();
      handBack(Lists.partition(all, USERS_PER_REQUEST).iterator());
    }
  }

  private void handBack(Iterator<List<UserAttention>> left) {
    isHandingBack = left.hasNext();
    if (isHandingBack) {
      ask(
          0,
          AuthorityRequest.newBuilder()
              .setAttentionBack(AttentionNews.newBuilder().addAllChanged(left.next())),
          reply -> {
            if (reply.getDone()) {
              handBack(left);
            } else {
              isHandingBack = false;
              leadHandedBack = 0;
            }
          });
    }
  }

  /** The reply is empty if no host gave one. */
  private void ask(int host, AuthorityRequest.Builder request, Consumer<AuthorityReply> then) {
    var _ =
        hosts
            .ask(host, request.build())
            .exceptionally(_ -> AuthorityReply.getDefaultInstance())
            .thenAccept(reply -> worker.schedule(() -> then.accept(reply), 0));
  }

  @Override
  public void close() {
    worker.close();
  }
}
