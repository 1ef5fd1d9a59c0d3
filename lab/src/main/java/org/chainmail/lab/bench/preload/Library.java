package org.chainmail.lab.bench.preload;

import com.google.common.collect.ImmutableListMultimap;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.chainmail.lab.bench.control.RunPlan;
import org.chainmail.lab.workload.Population;
import org.chainmail.lab.workload.Workload;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Statement;

/** The preloaded conversations that have a member in this process. Thread-safe. */
public final class Library {

  /** One user's conversations, in the order of {@code keys}: the first word of each id's hash. */
  record Shelf(long[] keys, SharedChain[] chains) {
    static long keyOf(ConversationId id) {
      return id.founding().a();
    }

    /** -1 if the user did not start in that conversation. */
    int find(long key) {
      if (keys.length == 0) {
        return -1;
      }
      // Keys are uniform, so a guess lands within a cache line or two.
      int position = (int) Math.unsignedMultiplyHigh(key - Long.MIN_VALUE, keys.length);
      while (position > 0 && keys[position] > key) {
        position--;
      }
      while (position < keys.length - 1 && keys[position] < key) {
        position++;
      }
      return keys[position] == key ? position : -1;
    }
  }

  private final RunPlan run;
  private final Genesis genesis;
  private final Signer node;
  private final int[] numbers;
  private final SharedChain[] chains;
  private final Map<Integer, Shelf> shelves = new HashMap<>();
  private final Map<Certificate, Certificate> nodes = new ConcurrentHashMap<>();

  /** {@code node} signs the receipts that devices hold at time 0. */
  public Library(RunPlan run, Genesis genesis, Signer node) {
    this.run = run;
    this.node = node;
    this.genesis = genesis;
    Population population = run.population();
    numbers =
        IntStream.range(0, population.conversations())
            .parallel()
            .filter(number -> Arrays.stream(population.members(number)).anyMatch(run::isHere))
            .toArray();
    chains = new SharedChain[numbers.length];
    Arrays.parallelSetAll(chains, i -> new SharedChain(this, numbers[i], genesis.id(numbers[i])));
    ImmutableListMultimap.Builder<Integer, SharedChain> byUser = ImmutableListMultimap.builder();
    for (SharedChain chain : chains) {
      Arrays.stream(population.members(chain.number()))
          .filter(run::isHere)
          .forEach(user -> byUser.put(user, chain));
    }
    byUser.build().asMap().forEach((user, own) -> shelves.put(user, shelve(own)));
  }

  private static Shelf shelve(Collection<SharedChain> chains) {
    SharedChain[] sorted = chains.toArray(SharedChain[]::new);
    Arrays.sort(sorted, Comparator.comparingLong(chain -> Shelf.keyOf(chain.id())));
    return new Shelf(
        Arrays.stream(sorted).mapToLong(chain -> Shelf.keyOf(chain.id())).toArray(), sorted);
  }

  /** Derives every conversation now, since each device compares them all with the witness's. */
  public void prepare() {
    Arrays.stream(chains).parallel().forEach(SharedChain::seed);
  }

  /** The store of a device that exists at time 0. */
  public SeededStore storeFor(int device) {
    return new SeededStore(
        this, shelf(run.population().owner(device)), run.population().startsOnline(device));
  }

  public Optional<SharedChain> chain(int conversation) {
    int position = Arrays.binarySearch(numbers, conversation);
    return position < 0 ? Optional.empty() : Optional.of(chains[position]);
  }

  public ConversationId id(int conversation) {
    return chain(conversation).map(SharedChain::id).orElseGet(() -> genesis.id(conversation));
  }

  /** The conversations in which a user starts. */
  public IntStream conversationsOf(int user) {
    return Arrays.stream(shelf(user).chains).mapToInt(SharedChain::number);
  }

  /** How many of a conversation's messages a device that starts offline lacks. */
  public int unreadMessages(int conversation) {
    Workload workload = run.workload();
    return workload.onlineShare() == 1
        ? 0
        : Math.min(workload.unread(), run.population().history(conversation));
  }

  /** How many entries a conversation has at time 0. */
  public long preloadedEntries(int conversation) {
    return genesis.entries(conversation);
  }

  int readMessages(int conversation) {
    return run.population().history(conversation) - unreadMessages(conversation);
  }

  /** An equal receipt, which holds no copies of its node's certificate or its chain's head. */
  Receipt compact(Receipt receipt, ChainState chain) {
    Statement said = receipt.statement();
    Statement statement =
        said.head().equals(chain.head())
            ? new Statement(
                chain.conversation(),
                chain.head(),
                said.root(),
                said.checkpoint().equals(chain.checkpoint())
                    ? chain.checkpoint()
                    : said.checkpoint())
            : said;
    Certificate node = nodes.computeIfAbsent(receipt.node(), first -> first);
    return new Receipt(
        statement,
        receipt.position(),
        receipt.batchSize(),
        receipt.path(),
        node,
        receipt.signature());
  }

  /** The conversations that a user here founded. */
  List<SharedChain> foundedBy(int user) {
    return Arrays.stream(shelf(user).chains)
        .filter(chain -> run.population().members(chain.number())[0] == user)
        .toList();
  }

  Signer node() {
    return node;
  }

  Genesis genesis() {
    return genesis;
  }

  private Shelf shelf(int user) {
    return shelves.getOrDefault(user, new Shelf(new long[0], new SharedChain[0]));
  }
}
