package org.chainmail.client.store;

import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * A conversation's secrets on one device.
 *
 * @param founding what a device that lacks entry 0 keeps of it
 * @param keys by commitment
 * @param unopened epochs whose entry is yet to be decrypted, with the index of that entry
 * @param unproved keys that may be newer than this device's chain, and so serve only for reading
 * @param openers who made each epoch that this device has checked well enough to seal under
 * @param recent the newest epochs, oldest first, whose keys the next epoch will pass on
 * @param newestSinceMillis when this device saw the newest epoch open
 */
public record Keyring(
    String title,
    Optional<Founding> founding,
    TreePMap<Hash, EpochKey> keys,
    TreePMap<Hash, Long> unopened,
    TreePMap<Hash, Unproved> unproved,
    TreePMap<Hash, Opener> openers,
    List<Hash> recent,
    long newestSinceMillis,
    Roots roots) {

  public static final Keyring EMPTY =
      new Keyring(
          "",
          Optional.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          List.of(),
          0,
          Roots.NONE);

  private static final int RECENT_EPOCHS = 8;

  /** The first epoch, and the box that holds the title, which is empty once it has been opened. */
  public record Founding(Hash epoch, byte[] sealed) {}

  /**
   * What might still prove a key.
   *
   * @param searchFrom the index from which to look for a message that proves the key
   * @param leadsTo the earlier keys that its epoch's entry gave, which that would prove as well
   */
  public record Unproved(long searchFrom, List<Hash> leadsTo) {
    /** Nothing is left to search. */
    public static final long NOWHERE = (1L << 62) - 1;
  }

  /** {@code base} is how much of the chain that device had verified when it wrapped the key. */
  public record Opener(UserId user, Hash device, long base) {}

  /** The keyring of a conversation that has had one epoch. */
  public static Keyring of(String title, EpochKey key, Opener founder, long nowMillis) {
    Hash epoch = key.commitment();
    return EMPTY
        .with(key)
        .withNewest(epoch, 0, nowMillis)
        .afterOpening(epoch)
        .withOpener(epoch, founder, Set.of())
        .withTitle(title);
  }

  public boolean has(Hash epoch) {
    return keys.containsKey(epoch);
  }

  /** The key, if it may be sealed under or passed on. */
  public @Nullable EpochKey proved(Hash epoch) {
    return unproved.containsKey(epoch) ? null : keys.get(epoch);
  }

  /** With a key that is known to belong to this chain, as then are all that it led to. */
  public Keyring with(EpochKey key) {
    TreePMap<Hash, Unproved> left = unproved;
    Keyring next = this;
    Deque<Hash> proved = new ArrayDeque<>(List.of(key.commitment()));
    for (Hash epoch = proved.poll(); epoch != null; epoch = proved.poll()) {
      Unproved doubt = left.get(epoch);
      if (doubt != null) {
        proved.addAll(doubt.leadsTo);
        next = next.afterPassingOn(epoch, doubt.leadsTo);
      }
      left = left.minus(epoch);
    }
    return next.withKey(key, left);
  }

  /** The entry of a proved epoch holds the keys of these. */
  public Keyring afterPassingOn(Hash epoch, List<Hash> earlier) {
    return with(roots.minus(earlier.stream().filter(each -> !each.equals(epoch)).toList()));
  }

  /** The roots without those that an unproved key leads to, for whoever may be given any key. */
  public Set<Hash> unledRoots() {
    TreePSet<Hash> left = roots.epochs();
    for (Unproved doubt : unproved.values()) {
      left = left.minusAll(doubt.leadsTo);
    }
    return left;
  }

  /** Whether it holds the key of every epoch that it knows of. */
  public boolean lacksNone() {
    return unopened.keySet().stream().allMatch(this::has);
  }

  public Keyring with(Roots next) {
    return new Keyring(
        title, founding, keys, unopened, unproved, openers, recent, newestSinceMillis, next);
  }

  /** With a key that came from anywhere. One that is proved already stays so. */
  public Keyring withUnproved(EpochKey key, Unproved doubt) {
    Hash epoch = key.commitment();
    return proved(epoch) != null ? this : withKey(key, unproved.plus(epoch, doubt));
  }

  private Keyring withKey(EpochKey key, TreePMap<Hash, Unproved> doubts) {
    Hash epoch = key.commitment();
    Roots next = has(epoch) ? roots : roots.plus(epoch);
    return new Keyring(
        title,
        founding,
        keys.plus(epoch, key),
        unopened,
        doubts,
        openers,
        recent,
        newestSinceMillis,
        next);
  }

  /** After an epoch opens at the head. */
  public Keyring withNewest(Hash epoch, long index, long nowMillis) {
    List<Hash> newest = new ArrayList<>(recent);
    newest.remove(epoch);
    newest.add(epoch);
    if (newest.size() > RECENT_EPOCHS) {
      newest.removeFirst();
    }
    return new Keyring(
        title,
        founding,
        keys,
        unopened.plus(epoch, index),
        unproved,
        openers.minus(epoch),
        List.copyOf(newest),
        nowMillis,
        roots);
  }

  public Keyring withUnopened(Hash epoch, long index) {
    return withUnopened(unopened.plus(epoch, index));
  }

  public Keyring afterOpening(Hash epoch) {
    return withUnopened(unopened.minus(epoch));
  }

  private Keyring withUnopened(TreePMap<Hash, Long> epochs) {
    return new Keyring(
        title, founding, keys, epochs, unproved, openers, recent, newestSinceMillis, roots);
  }

  /** Also forgets the openers of epochs that are no longer open. */
  public Keyring withOpener(Hash epoch, Opener opener, Set<Hash> open) {
    List<Hash> closed = openers.keySet().stream().filter(each -> !open.contains(each)).toList();
    TreePMap<Hash, Opener> known = openers.minusAll(closed).plus(epoch, opener);
    return new Keyring(
        title, founding, keys, unopened, unproved, known, recent, newestSinceMillis, roots);
  }

  public Keyring withFounding(Founding first) {
    return new Keyring(
        title,
        Optional.of(first),
        keys,
        unopened,
        unproved,
        openers,
        recent,
        newestSinceMillis,
        roots);
  }

  public Keyring withTitle(String founded) {
    Optional<Founding> opened = founding.map(first -> new Founding(first.epoch, new byte[0]));
    return new Keyring(
        founded, opened, keys, unopened, unproved, openers, recent, newestSinceMillis, roots);
  }

  public Encoder write(Encoder out) {
    out.blob(title.getBytes(StandardCharsets.UTF_8)).list(keys.values(), EpochKey::write);
    out.counts(unopened).hashes(recent).u64(newestSinceMillis);
    out.list(founding.stream().toList(), (first, o) -> o.hash(first.epoch).blob(first.sealed));
    out.list(
        unproved.entrySet(),
        (e, o) -> o.hash(e.getKey()).u64(e.getValue().searchFrom).hashes(e.getValue().leadsTo));
    out.list(
        openers.entrySet(),
        (e, o) ->
            o.hash(e.getKey())
                .name(e.getValue().user.name())
                .hash(e.getValue().device)
                .u64(e.getValue().base));
    return roots.write(out);
  }

  /** Version 1 ends before the founding. Having no openers, its keys seal nothing more. */
  public static Keyring read(Decoder in) {
    String title = new String(in.blob(), StandardCharsets.UTF_8);
    TreePMap<Hash, EpochKey> keys = TreePMap.empty();
    for (EpochKey key : in.list(EpochKey::read)) {
      keys = keys.plus(key.commitment(), key);
    }
    TreePMap<Hash, Long> unopened = in.map(Decoder::hash, Decoder::u64);
    List<Hash> recent = in.hashes();
    long since = in.u64();
    if (!in.hasMore()) {
      return new Keyring(
          title,
          EMPTY.founding,
          keys,
          unopened,
          EMPTY.unproved,
          EMPTY.openers,
          recent,
          since,
          Roots.untraced(keys.keySet()));
    }
    return new Keyring(
        title,
        in.list(d -> new Founding(d.hash(), d.blob())).stream().findFirst(),
        keys,
        unopened,
        in.map(Decoder::hash, d -> new Unproved(d.u64(), d.hashes())),
        in.map(Decoder::hash, d -> new Opener(UserId.read(d), d.hash(), d.u64())),
        recent,
        since,
        in.hasMore() ? Roots.read(in) : Roots.untraced(keys.keySet()));
  }
}
