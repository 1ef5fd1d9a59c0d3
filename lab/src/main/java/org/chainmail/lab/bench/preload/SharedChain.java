package org.chainmail.lab.bench.preload;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Frontier;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Link;
import org.chainmail.protocol.Receipt;
import org.jspecify.annotations.Nullable;

/**
 * What one process's devices hold in common of a preloaded conversation: whatever they have found
 * to be equal is kept once. Until it is needed, this is no more than an id. Thread-safe.
 */
public final class SharedChain {
  private static final List<Long> FOUNDING_ONLY = List.of(0L);

  private final Library library;
  private final int number;
  private final ConversationId id;
  private @Nullable Seed seed;
  private @Nullable View newest;
  private List<Long> rosterIndexes = FOUNDING_ONLY;
  private long firstLink;
  private List<Link> links = List.of();
  private @Nullable NavigableMap<Long, StoredEntry> controls;

  SharedChain(Library library, int number, ConversationId id) {
    this.library = library;
    this.number = number;
    this.id = id;
  }

  public ConversationId id() {
    return id;
  }

  int number() {
    return number;
  }

  synchronized Seed seed() {
    if (seed == null) {
      seed = Seed.derive(library.genesis(), number, library.readMessages(number), library.node());
      links = seed.links();
      firstLink = seed.unread().origin().oldest();
      seed.changes().forEach(this::keepControl);
    }
    return seed;
  }

  /** The furthest view that a device here has verified. */
  public synchronized View newest() {
    return newest != null ? newest : seed().upToDate();
  }

  /** An equal view, made of parts that other devices already hold where it can be. */
  synchronized View share(View view) {
    View known = newest();
    Receipt receipt = view.receipt();
    if (receipt == null || view.head().index() < known.head().index()) {
      return view;
    }
    View shared;
    if (view.head().index() > known.head().index()) {
      shared = view.withChain(view.chain(), library.compact(receipt, view.chain()));
    } else if (view.head().equals(known.head())) {
      shared =
          view.shown() == known.shown() && hasSameRest(view, known)
              ? known
              : view.withChain(known.chain(), Objects.requireNonNull(known.receipt()));
    } else {
      return view;
    }
    if (!isSame(shared, known)) {
      newest = shared; // Even an idle write would cost the collector a look at this object.
    }
    return shared;
  }

  static boolean hasSameRest(View one, View other) {
    return isSame(one.keyring(), other.keyring())
        && isSame(one.standing(), other.standing())
        && isSame(one.roster(), other.roster())
        && isSame(one.origin(), other.origin());
  }

  @SuppressWarnings("ReferenceEquality") // Only a saving, which comparing contents would undo.
  private static boolean isSame(Object one, Object other) {
    return one == other;
  }

  /** False if the entries neither continue nor match what is here, so their device keeps them. */
  synchronized boolean add(List<StoredEntry> consecutive) {
    long next = firstLink() + links.size();
    StoredEntry first = consecutive.getFirst();
    if (first.index() <= firstLink || first.index() > next) {
      return false;
    }
    // A hash commits to all before it, so comparing the last that both have compares them all.
    int known = (int) Math.min(consecutive.size(), next - first.index());
    Hash lastInCommon = known == 0 ? first.previous() : consecutive.get(known - 1).hash();
    if (!links.get((int) (first.index() + known - 1 - firstLink)).hash().equals(lastInCommon)) {
      return false;
    }
    for (StoredEntry stored : consecutive.subList(known, consecutive.size())) {
      links.add(stored.link());
      if (stored.entry().header().kind() != Kind.MESSAGE) {
        keepControl(stored);
      }
    }
    return true;
  }

  private void keepControl(StoredEntry stored) {
    controls = Objects.requireNonNullElseGet(controls, TreeMap::new);
    controls.put(stored.index(), stored);
    if (stored.changesRoster()) {
      rosterIndexes =
          ImmutableList.<Long>builder().addAll(rosterIndexes).add(stored.index()).build();
    }
  }

  synchronized @Nullable Link link(long index) {
    long position = index - firstLink();
    return position >= 0 && position < links.size() ? links.get((int) position) : null;
  }

  /** The entries that set or change the members, and the epochs of the run. */
  synchronized List<StoredEntry> controls(long from, long through) {
    List<StoredEntry> found = new ArrayList<>(0);
    var _ = seed();
    if (from == 0) {
      Entry founding = library.genesis().founding(number);
      Link link = Frontier.EMPTY.linkFor(founding.headAfter(Head.NONE).hash());
      found.add(new StoredEntry(0, Hash.ZERO, link, founding));
    }
    if (controls != null) {
      found.addAll(controls.subMap(from, true, through, true).values());
    }
    return found;
  }

  synchronized List<Long> rosterIndexes(long through) {
    var _ = seed();
    return rosterIndexes.getLast() <= through
        ? rosterIndexes
        : rosterIndexes.stream().filter(index -> index <= through).toList();
  }

  private long firstLink() {
    var _ = seed();
    return firstLink;
  }
}
