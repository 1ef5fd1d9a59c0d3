package org.chainmail.lab.bench.preload;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.primitives.Ints;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.client.Letter;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.client.store.Keyring;
import org.chainmail.lab.bench.control.Assignment;
import org.chainmail.lab.bench.control.RunPlan;
import org.chainmail.lab.workload.Draws;
import org.chainmail.lab.workload.Population;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ChainRules;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Link;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Verdict;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * Derives the chain that each conversation has at time 0. Signatures are not hashed into a chain,
 * so only whoever loads it into the relay has to sign. Thread-safe.
 */
public final class Genesis {
  /** A history takes changes of members only if it has this many messages for each. */
  private static final int MESSAGES_PER_CHANGE = 10;

  /**
   * One entry, not yet signed, and all that a member knows once it is on the chain.
   *
   * @param messages how many the chain now holds
   */
  record Step(
      int conversation,
      Entry entry,
      int device,
      Head previous,
      ChainState state,
      Link link,
      Keyring keyring,
      int messages) {}

  private record Swap(int removed, int added) {}

  private final Population population;
  private final Assignment assignment;
  private final Cast cast;
  private final Interner<UserId> names = Interners.newStrongInterner();
  private final Interner<Access.Member> standings = Interners.newStrongInterner();
  private final long seed;

  public Genesis(RunPlan run, Cast cast) {
    this.population = run.population();
    this.assignment = run.assignment();
    this.cast = cast;
    this.seed = cast.historySeed();
  }

  public ConversationId id(int conversation) {
    return new Writer(conversation).id;
  }

  /** How many entries a conversation starts with. */
  long entries(int conversation) {
    return 1L + population.history(conversation) + 2L * changes(conversation);
  }

  /**
   * Derived again whenever it is wanted, which is seldom, since it would be a fifth of the heap.
   */
  Entry founding(int conversation) {
    return signed(new Writer(conversation).found());
  }

  /** An equal state, which shares its members' names and standing with all others. */
  ChainState compact(ChainState chain) {
    Access access = chain.access();
    TreePMap<UserId, Access.Member> members = TreePMap.empty();
    for (Map.Entry<UserId, Access.Member> each : access.members().entrySet()) {
      members = members.plus(names.intern(each.getKey()), standings.intern(each.getValue()));
    }
    Access shared =
        new Access(
            members,
            access.closings(),
            access.openEpochs(),
            access.revoked().isEmpty() ? TreePSet.empty() : access.revoked(),
            access.erasedBefore(),
            access.rosterHashes(),
            access.charter());
    return new ChainState(
        chain.conversation(),
        chain.head(),
        chain.frontier(),
        shared,
        chain.seqs(),
        chain.checkpoints());
  }

  Entry signed(Step step) {
    return step.entry.signedAfter(step.previous, cast.key(step.device));
  }

  void derive(int conversation, Consumer<Step> sink) {
    Writer writer = new Writer(conversation);
    sink.accept(writer.found());
    int history = population.history(conversation);
    int between = history / (writer.swaps.size() + 1);
    for (int message = 1; message <= history; message++) {
      sink.accept(writer.message());
      if (!writer.swaps.isEmpty() && message % between == 0) {
        writer.swapMembers(sink);
      }
    }
  }

  int changes(int conversation) {
    int changes = assignment.getHistoryChanges();
    if (changes == 0 || population.history(conversation) / MESSAGES_PER_CHANGE < changes) {
      return 0;
    }
    int size = population.members(conversation).length;
    return size > 1 && size < population.workload().users() ? changes : 0;
  }

  /** Writes one chain. The first of its members, who may be a hub, is never removed. */
  private final class Writer {
    final ConversationId id;
    final Deque<Swap> swaps = new ArrayDeque<>(0);
    private final int conversation;
    private final RandomGenerator random;
    private final String title;
    private final int[] members;
    private final byte[] foundingBody;
    private final Map<Integer, Certificate> senders = new HashMap<>();
    private int @Nullable [] devices;
    private final EpochKey firstKey;
    private EpochKey key;
    private Keyring keyring;
    private ChainState state;
    private int messages;

    Writer(int conversation) {
      this.conversation = conversation;
      random = Draws.HISTORY.of(seed, conversation);
      title = "Conversation " + conversation;
      members = population.members(conversation);
      undoSwaps();
      key = EpochKey.generate(random);
      firstKey = key;
      Certificate founder = cast.certificate(population.firstDevice(members[0]));
      keyring = Keyring.of(title, key, opener(founder, 0), assignment.getCreatedMillis());
      List<Control.Seat> seats = Arrays.stream(members).mapToObj(this::seat).toList();
      foundingBody =
          new Control.Found(
                  seats, key.commitment(), sealEpoch(founder, title, List.of()), Optional.empty())
              .encode();
      id = ConversationId.foundedBy(random.nextInt(assignment.getShards()), foundingBody);
      state = ChainState.empty(id);
    }

    /** Works back from the members of time 0, so that the history ends with them. */
    private void undoSwaps() {
      int left = changes(conversation);
      int[] outsiders = left == 0 ? new int[0] : formerMembers();
      while (left > 0) {
        int outsider = outsiders[random.nextInt(outsiders.length)];
        if (!Ints.contains(members, outsider)) {
          int seat = random.nextInt(1, members.length);
          swaps.push(new Swap(outsider, members[seat]));
          members[seat] = outsider;
          left--;
        }
      }
    }

    /**
     * Those who start offline, if they are enough. A former member's device holds no view of the
     * chain here, and would fetch all of its user's time in it before time 0.
     */
    private int[] formerMembers() {
      int users = population.workload().users();
      int[] offline =
          IntStream.range(0, users)
              .filter(user -> population.devicesOf(user).noneMatch(population::startsOnline))
              .toArray();
      return offline.length > members.length ? offline : IntStream.range(0, users).toArray();
    }

    Step found() {
      int device = population.firstDevice(members[0]);
      return append(device, cast.certificate(device), Kind.FOUND, foundingBody);
    }

    Step message() {
      int device = pickDevice();
      Certificate sender = senders.computeIfAbsent(device, cast::certificate);
      long index = state.head().index() + 1;
      Stamp stamp =
          Stamp.inHistory(conversation, index, population.workload().messageBytes().draw(random));
      Letter letter =
          new Letter(stamp.id(), assignment.getCreatedMillis(), index - 1, stamp.payload());
      messages++;
      return append(
          device, sender, Kind.MESSAGE, MessageBody.seal(key, id, sender.id(), letter, random));
    }

    void swapMembers(Consumer<Step> sink) {
      Swap swap = swaps.pop();
      int device = pickDevice();
      while (population.owner(device) == swap.removed) {
        device = pickDevice();
      }
      sink.accept(
          append(
              device,
              new Control.Members(List.of(cast.name(swap.removed)), List.of(seat(swap.added)))));
      members[Ints.indexOf(members, swap.removed)] = swap.added;
      devices = null;

      List<EpochKey> earlier =
          Stream.concat(Stream.of(firstKey), keyring.recent().stream().map(keyring.keys()::get))
              .distinct()
              .toList();
      Certificate opener = cast.certificate(device);
      key = EpochKey.generate(random);
      Hash epoch = key.commitment();
      keyring =
          keyring
              .with(key)
              .afterPassingOn(epoch, earlier.stream().map(EpochKey::commitment).toList())
              .withNewest(epoch, state.head().index() + 1, assignment.getCreatedMillis())
              .afterOpening(epoch)
              .withOpener(epoch, opener(opener, state.head().index()), Set.of());
      sink.accept(
          append(
              device,
              new Control.Epoch(epoch, state.access().closings(), sealEpoch(opener, "", earlier))));
    }

    private Step append(int device, Control control) {
      return append(device, cast.certificate(device), control.kind(), control.encode());
    }

    private Step append(int device, Certificate sender, Kind kind, byte[] body) {
      Hash epoch = kind == Kind.MESSAGE ? key.commitment() : Hash.ZERO;
      Entry entry =
          Entry.unsigned(state, sender, state.lastSeq(sender.id()) + 1, kind, epoch, body);
      Head previous = state.head();
      // Every base is the head itself, so no earlier hash is asked for.
      Verdict verdict = ChainRules.extendUnsigned(state, entry, _ -> Hash.ZERO);
      if (!(verdict instanceof Verdict.Extends(ChainState next, Link link))) {
        throw new IllegalStateException("the history of " + title + " is invalid: " + verdict);
      }
      state = next;
      return new Step(conversation, entry, device, previous, next, link, keyring, messages);
    }

    private int pickDevice() {
      if (devices == null) {
        devices = Arrays.stream(members).flatMap(population::devicesOf).toArray();
      }
      return devices[random.nextInt(devices.length)];
    }

    private static Keyring.Opener opener(Certificate device, long base) {
      return new Keyring.Opener(device.subject(), device.id(), base);
    }

    private byte[] sealEpoch(Certificate maker, String named, List<EpochKey> earlier) {
      return Sealing.sealEpoch(
          key, new Sealing.EpochSecrets(Optional.of(maker.id()), named, earlier), random);
    }

    private Control.Seat seat(int user) {
      return new Control.Seat(cast.name(user), true);
    }
  }
}
