package org.chainmail.device.keys;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.client.store.Keyring;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.Seats;
import org.chainmail.device.roster.Cutoffs;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Header;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/** Keeps a keyring in step with the epochs on a chain. */
public final class Epochs {
  /** In one epoch's entry. */
  public static final int MOST_EARLIER_KEYS = 32;

  private Epochs() {}

  public static Keyring afterNewest(Keyring keyring, Control control, long index, long nowMillis) {
    Hash epoch = opened(control);
    return epoch == null ? keyring : keyring.withNewest(epoch, index, nowMillis);
  }

  public static Keyring afterJoining(
      Keyring keyring, Access access, Control.Found founding, long nowMillis) {
    for (Map.Entry<Hash, Long> open : newest(access.openEpochs(), Integer.MAX_VALUE).reversed()) {
      keyring = keyring.withNewest(open.getKey(), open.getValue(), nowMillis);
    }
    return keyring.withFounding(new Keyring.Founding(founding.commitment(), founding.sealed()));
  }

  public static Keyring afterOlder(Keyring keyring, List<StoredEntry> entries) {
    for (StoredEntry stored : entries) {
      Header header = stored.entry().header();
      if (header.kind() != Kind.MESSAGE) {
        Hash epoch = opened(Seats.controlOf(stored.entry()));
        keyring = epoch == null ? keyring : keyring.withUnopened(epoch, stored.index());
      } else if (!keyring.has(header.epoch()) && !keyring.unopened().containsKey(header.epoch())) {
        // Its epoch opened further back. Until that entry is loaded, the message stands in for it.
        keyring = keyring.withUnopened(header.epoch(), stored.index());
      }
    }
    return keyring;
  }

  /** Takes what the entry that opened an epoch says, given that epoch's key. */
  static Keyring afterOpening(View view, EpochKey key, Entry entry) {
    Hash epoch = key.commitment();
    Keyring keyring = view.keyring().afterOpening(epoch);
    Control control = Seats.controlOf(entry);
    Sealing.EpochSecrets secrets = secretsOf(key, control).orElse(null);
    if (secrets == null) {
      return keyring;
    }
    keyring = withEarlierKeys(keyring, key, secrets.earlierKeys());
    boolean founds = entry.isFounding(); // No rule was run on an entry from before a checkpoint.
    boolean madeBySender = secrets.maker().equals(Optional.of(entry.header().device()));
    if (founds || (madeBySender && KeyProof.sharesHistory(view, entry))) {
      keyring = keyring.with(key);
    }
    long closings = control instanceof Control.Epoch later ? later.closings() : 0;
    if (madeBySender && closings == view.access().closings()) {
      Keyring.Opener opener =
          new Keyring.Opener(
              entry.sender().subject(), entry.header().device(), entry.header().base().index());
      keyring = keyring.withOpener(epoch, opener, view.access().openEpochs().keySet());
    }
    return founds ? keyring.withTitle(secrets.title()) : keyring;
  }

  private static Optional<Sealing.EpochSecrets> secretsOf(EpochKey key, Control control) {
    return key.commitment().equals(opened(control))
        ? Sealing.openEpoch(key, secretsIn(control))
        : Optional.empty();
  }

  /** For an entry that an earlier release has read, without noting which keys it passes on. */
  static Keyring afterTracing(Keyring keyring, Entry entry) {
    EpochKey key =
        entry.header().kind() == Kind.EPOCH ? of(entry).map(keyring::proved).orElse(null) : null;
    return key == null
        ? keyring
        : secretsOf(key, Seats.controlOf(entry))
            .map(secrets -> withEarlierKeys(keyring, key, secrets.earlierKeys()))
            .orElse(keyring);
  }

  private static Keyring withEarlierKeys(Keyring keyring, EpochKey key, List<EpochKey> listed) {
    List<EpochKey> earlier = listed.stream().limit(MOST_EARLIER_KEYS).toList();
    Keyring.Unproved doubt = keyring.unproved().get(key.commitment());
    for (EpochKey each : earlier) {
      if (doubt == null) {
        keyring = keyring.with(each);
      } else if (!keyring.has(each.commitment())) {
        keyring = KeyProof.withUnproved(keyring, each);
      }
    }
    List<Hash> leadsTo = earlier.stream().map(EpochKey::commitment).toList();
    return doubt == null
        ? keyring.afterPassingOn(key.commitment(), leadsTo)
        : keyring.withUnproved(key, new Keyring.Unproved(doubt.searchFrom(), leadsTo));
  }

  /** Only the founding record gives the title, since any member can open a later epoch. */
  static Keyring afterFoundingKey(Keyring keyring, Keyring.Founding founding, EpochKey key) {
    Optional<Sealing.EpochSecrets> secrets = Sealing.openEpoch(key, founding.sealed());
    List<EpochKey> earlier = secrets.map(Sealing.EpochSecrets::earlierKeys).orElse(List.of());
    return withEarlierKeys(keyring.with(key), key, earlier)
        .withTitle(secrets.map(Sealing.EpochSecrets::title).orElse(""));
  }

  /** Whether this device has taken all that it can from the keys that it holds. */
  static boolean isFullyRead(Keyring keyring) {
    return keyring.roots().isTraced()
        && keyring.unopened().keySet().stream().noneMatch(keyring::has);
  }

  /**
   * Whether the chain has gone on without passing on a key that this device holds, so that a new
   * epoch must. Keys that are still open are left, or two that opened at once would call for more.
   */
  public static boolean needMending(View view) {
    Keyring keyring = view.keyring();
    if (keyring.roots().epochs().size() < 2 || keyring.recent().isEmpty()) {
      return false;
    }
    Hash newest = keyring.recent().getLast();
    return keyring.has(newest)
        && isFullyRead(keyring)
        && keyring.roots().epochs().stream()
            .filter(root -> !root.equals(newest) && keyring.proved(root) != null)
            .anyMatch(root -> !view.access().openEpochs().containsKey(root));
  }

  /** The newest key that only confirmed members can hold, if the device has one. */
  public static @Nullable EpochKey forSealing(View view, Cutoffs cutoffs, Set<UserId> presumed) {
    Access access = view.access();
    return newestProved(
        view,
        epoch -> {
          Keyring.Opener opener = view.keyring().openers().get(epoch);
          return opener != null
              && access.isMember(opener.user())
              && !access.revoked().contains(opener.device())
              && !cutoffs.isUnconfirmed(opener.user())
              && !presumed.contains(opener.user())
              && opener.base() >= cutoffs.firstSafeBase();
        });
  }

  /** As {@link #forSealing}, but a key from version 1 will do, since reading opens no epoch. */
  public static @Nullable EpochKey forMarks(View view, Cutoffs cutoffs) {
    EpochKey key = forSealing(view, cutoffs, Set.of());
    return key != null || !cutoffs.unconfirmed().isEmpty() ? key : newestProved(view, _ -> true);
  }

  private static @Nullable EpochKey newestProved(View view, Predicate<Hash> fits) {
    EpochKey best = null;
    long bestIndex = -1;
    for (Map.Entry<Hash, Long> open : view.access().openEpochs().entrySet()) {
      EpochKey key = open.getValue() > bestIndex ? view.keyring().proved(open.getKey()) : null;
      if (key != null && fits.test(open.getKey())) {
        best = key;
        bestIndex = open.getValue();
      }
    }
    return best;
  }

  /** Of epochs and the indexes at which they opened, newest first. */
  static List<Map.Entry<Hash, Long>> newest(Map<Hash, Long> epochs, int limit) {
    return epochs.entrySet().stream()
        .sorted(Map.Entry.<Hash, Long>comparingByValue().reversed())
        .limit(limit)
        .toList();
  }

  /** The epoch that an entry is encrypted under, or opens. */
  public static Optional<Hash> of(Entry entry) {
    Header header = entry.header();
    return Optional.ofNullable(
        header.kind() == Kind.MESSAGE ? header.epoch() : opened(Seats.controlOf(entry)));
  }

  private static byte[] secretsIn(Control control) {
    return switch (control) {
      case Control.Found found -> found.sealed();
      case Control.Epoch epoch -> epoch.sealed();
      default -> new byte[0];
    };
  }

  private static @Nullable Hash opened(Control control) {
    return switch (control) {
      case Control.Found found -> found.commitment();
      case Control.Epoch epoch -> epoch.commitment();
      default -> null;
    };
  }
}
