package org.chainmail.relay.waking;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SequencedSet;
import java.util.Set;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.peer.Presence;
import org.chainmail.relay.store.Landed;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.waking.Phones;

/**
 * Which closed phones have something new in this node's shards, and when to ask for each to be
 * woken. Not thread-safe.
 */
final class Sleepers {
  private static final int MOST_QUIET = 100_000;

  /** How long a dead connection can go unnoticed. */
  private static final Duration LONGEST_SILENCE = Duration.ofMinutes(3);

  private static final Duration TIME_TO_RECONNECT = Duration.ofSeconds(30);

  /** A host judges the age of news when a request reaches it, which may be this much later. */
  private static final Duration LONGEST_PASSAGE = Duration.ofSeconds(10);

  /** A phone's turn to be asked for. */
  static final class Due {
    final long phone;
    private final long atNanos;
    long newsNanos;

    /** Whether a host may be keeping a push for it. */
    private boolean wasAsked;

    private Due(long phone, long atNanos, long newsNanos) {
      this.phone = phone;
      this.atNanos = atNanos;
      this.newsNanos = newsNanos;
    }
  }

  private final DirectoryState directory;
  private final Map<String, Map<Long, Long>> watchesByGateway = new HashMap<>();
  private final Multiset<Long> watching = HashMultiset.create();

  /** When a phone last got no push only because it was watching. Its connection may be dead. */
  private final Map<Long, Long> sparedAtNanos = new HashMap<>();

  private final Map<Long, Long> watchedUntilNanos = new HashMap<>();
  private final Set<Long> opened = new LinkedHashSet<>();

  /** For each phone that is owed a push, its turn. Any other in {@link #turns} is void. */
  private final Map<Long, Due> owed = new HashMap<>();

  private final PriorityQueue<Due> turns =
      new PriorityQueue<>((a, b) -> Long.signum(a.atNanos - b.atNanos));

  /** The digests of entries that are to wake nobody, the oldest first. */
  private final SequencedSet<Hash> quiet = new LinkedHashSet<>();

  Sleepers(DirectoryState directory) {
    this.directory = directory;
  }

  void onWatch(String gateway, Presence.Watch watch, long nowNanos) {
    Map<Long, Long> bySession = watchesByGateway.computeIfAbsent(gateway, _ -> new HashMap<>());
    Long before = bySession.remove(watch.getSession());
    if (before != null) {
      watching.remove(before);
    }
    if (watch.getOn()) {
      bySession.put(watch.getSession(), watch.getPhone());
      watching.add(watch.getPhone());
      Due due = owed.remove(watch.getPhone());
      if (due != null && due.wasAsked) {
        opened.add(due.phone);
      }
      sparedAtNanos.remove(watch.getPhone());
    } else if (before != null) {
      long heardAtNanos = nowNanos - Duration.ofMillis(watch.getSilentMs()).toNanos();
      watchedUntilNanos.put(before, heardAtNanos);
      oweIfMissed(before, heardAtNanos, nowNanos);
    }
  }

  void onLinkDown(String gateway, long nowNanos) {
    for (long phone : watchesByGateway.getOrDefault(gateway, Map.of()).values()) {
      watching.remove(phone);
      oweIfMissed(
          phone, nowNanos - LONGEST_SILENCE.toNanos(), nowNanos + TIME_TO_RECONNECT.toNanos());
    }
    watchesByGateway.remove(gateway);
  }

  /** What landed after a phone last said that it was watching may never have reached it. */
  private void oweIfMissed(long phone, long heardAtNanos, long dueNanos) {
    Long spared = watching.contains(phone) ? null : sparedAtNanos.remove(phone);
    if (spared != null && spared - heardAtNanos > 0) {
      owe(phone, dueNanos, spared);
    }
  }

  void onQuiet(Append run) {
    run.getEntriesList().forEach(entry -> quiet.add(Hash.digest(entry.toByteArray())));
    while (quiet.size() > MOST_QUIET) {
      quiet.removeFirst();
    }
  }

  /** For runs of one conversation. The members are gone through once, however many there are. */
  void onLanded(List<Landed> runs, long newsNanos, long wallMillis) {
    ChainState state = runs.getLast().state();
    Access access = state.access();
    Phones phones = directory.phones();
    Set<UserId> authors = null;
    for (UserId member : access.members().keySet()) {
      for (Hash device : phones.of(member)) {
        Long phone = Phones.tagOf(device);
        if (watchedUntilNanos.getOrDefault(phone, newsNanos) - newsNanos > 0) {
          continue;
        }
        authors = authors == null ? authorsOf(runs) : authors;
        if (authors.size() > (authors.contains(member) ? 1 : 0)
            && access.calls(member, access.role().flatMap(directory.decrees()::duty))
            && !directory
                .attentions()
                .spares(member, state.conversation(), access.charter(), wallMillis)) {
          if (watching.contains(phone)) {
            sparedAtNanos.merge(phone, newsNanos, Sleepers::later);
          } else {
            owe(phone, newsNanos, newsNanos);
          }
        }
      }
    }
  }

  /** Two at most, which is enough to show that everyone has news from someone else. */
  private Set<UserId> authorsOf(List<Landed> runs) {
    Set<UserId> authors = new HashSet<>();
    for (Landed run : runs) {
      for (ByteString encoded : run.entries()) {
        byte[] bytes = encoded.toByteArray();
        Entry entry = Entry.decode(run.state().conversation(), bytes);
        if (entry.header().kind() == Kind.MESSAGE
            && (quiet.isEmpty() || !quiet.contains(Hash.digest(bytes)))
            && authors.add(entry.sender().subject())
            && authors.size() == 2) {
          return authors;
        }
      }
    }
    return authors;
  }

  private void owe(long phone, long atNanos, long newsNanos) {
    Due due = owed.get(phone);
    if (due == null) {
      due = new Due(phone, atNanos, newsNanos);
      owed.put(phone, due);
      turns.add(due);
    }
    due.newsNanos = later(due.newsNanos, newsNanos);
  }

  private static long later(long oneNanos, long otherNanos) {
    return oneNanos - otherNanos > 0 ? oneNanos : otherNanos;
  }

  /** Those for which a host may still keep a push. */
  List<Long> takeOpened() {
    List<Long> all = List.copyOf(opened);
    opened.clear();
    return all;
  }

  /** They are owed nothing more, unless they are {@linkplain #putBack put back}. */
  List<Due> takeDue(long nowNanos, int most) {
    List<Due> phones = new ArrayList<>();
    while (phones.size() < most && !turns.isEmpty() && turns.element().atNanos - nowNanos <= 0) {
      Due due = turns.remove();
      if (owed.remove(due.phone, due)) {
        phones.add(due);
      }
    }
    return phones;
  }

  /** {@code isKept} says that a host has a push in hand for it. */
  void putBack(Due taken, long atNanos, boolean isKept) {
    if (watching.contains(taken.phone)) {
      opened.add(taken.phone);
      return;
    }
    owe(
        taken.phone,
        atNanos,
        taken.newsNanos - (isKept && !taken.wasAsked ? LONGEST_PASSAGE.toNanos() : 0));
    Objects.requireNonNull(owed.get(taken.phone)).wasAsked = taken.wasAsked || isKept;
  }
}
