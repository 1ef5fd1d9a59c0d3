package org.chainmail.device.keys;

import java.util.Optional;
import java.util.function.IntPredicate;
import org.chainmail.client.content.Patient;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Keyring;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.KnownSuccessor;
import org.chainmail.device.chain.Seam;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.Control;

/** Tells a title that a device cannot read from none. */
public final class Titles {
  private Titles() {}

  /** Whether the founding gave a title whose key this device lacks. */
  public static boolean isFirstLocked(ConversationState state) {
    return isFirstLocked(state.view(), state.store());
  }

  private static boolean isFirstLocked(View view, DeviceStore store) {
    return view.awaitsEarlierTitle()
        || lockedBox(view, store).filter(box -> holdsTitle(box, view, store)).isPresent();
  }

  private static Optional<byte[]> lockedBox(View view, DeviceStore store) {
    return view.keyring()
        .founding()
        .or(() -> stored(view, store))
        .filter(first -> !view.keyring().has(first.epoch()))
        .map(Keyring.Founding::sealed);
  }

  /** A successor has its predecessor's, which decides where the length of the box does not. */
  private static boolean holdsTitle(byte[] sealed, View view, DeviceStore store) {
    return Sealing.holdsTitle(sealed)
        && Seam.before(view, store)
            .filter(_ -> Sealing.mayHoldOnlyKeys(sealed))
            .map(chain -> hasOne(chain.old(), store))
            .orElse(true);
  }

  /** Whether only an earlier part, which the device has yet to fetch, can say if there is one. */
  public static boolean isInDoubt(ConversationState state) {
    return isInDoubt(state.view(), state.store());
  }

  private static boolean isInDoubt(View view, DeviceStore store) {
    return !hasOne(view, store)
        && Seam.before(view, store)
            .filter(_ -> lockedBox(view, store).filter(Sealing::holdsTitle).isPresent())
            .filter(
                chain ->
                    chain.old().head().index() < chain.lastAgreed()
                        || !chain.old().roster().isVerified()
                        || isInDoubt(chain.old(), store))
            .isPresent();
  }

  /** What a restored part's successor is founded with. Empty while the device has no key at all. */
  public static Optional<String> toPassOn(View part, DeviceStore store) {
    if (!part.keyring().keys().isEmpty()) {
      return Optional.of(isLocked(part, store) ? View.UNREAD_TITLE : part.title());
    }
    // Whoever had the only key of a short-lived part may have left it.
    return Seam.before(part, store)
        .flatMap(chain -> toPassOn(chain.old(), store))
        .map(earlier -> part.rename().isPresent() ? View.UNREAD_TITLE : earlier);
  }

  /** Gives a successor the title that its founder could not read, once this device can. */
  public static void takeOver(ConversationState successor, View old) {
    View view = successor.view();
    if (view.awaitsEarlierTitle()
        && !old.title().isEmpty()
        && KnownSuccessor.isChosen(view, old, successor.store())) {
      successor.put(view.with(view.keyring().withTitle(old.title())));
    }
  }

  /** Whether the conversation has a title now, be it one that this device cannot read. */
  public static boolean hasOne(ConversationState state) {
    return hasOne(state.view(), state.store());
  }

  private static boolean hasOne(View view, DeviceStore store) {
    return !view.title().isEmpty() || isLocked(view, store);
  }

  /** Whether this device lacks the key to the title that it has now. */
  public static boolean isLocked(ConversationState state) {
    return isLocked(state.view(), state.store());
  }

  /**
   * Whether the title is a channel of notices', which needs no key. Empty if its box is not held.
   */
  public static Optional<Boolean> isMarkedAsChannel(ConversationState state) {
    View view = state.view();
    return view.rename()
        .map(Control.Rename::sealed)
        .or(
            () ->
                view.keyring()
                    .founding()
                    .or(() -> stored(view, state.store()))
                    .map(Keyring.Founding::sealed))
        .map(Sealing::marksChannel);
  }

  /**
   * The title that a user knows who has read through an index, with their own later changes. Empty
   * if they have read nothing, or the device cannot read that title.
   */
  public static Optional<String> asSeenAt(long seen, ConversationState state) {
    View view = state.view();
    if (seen == 0 && view.access().charter().restored().isEmpty()) {
      return Optional.empty();
    }
    if (view.rename().isPresent()) {
      for (RosterStep step : view.roster().steps().reversed()) {
        if (step.control() instanceof Control.Rename rename
            && (step.index() <= seen || isOwnTag(step, state))) {
          return opened(rename, state);
        }
      }
    }
    return atFounding(state);
  }

  /** Whether the user chose a patient there. A mere rename keeps one whom she may not know of. */
  public static boolean isOwnTag(RosterStep step, ConversationState state) {
    if (!step.isDecisionOf(state.user()) || !(step.control() instanceof Control.Rename own)) {
      return false;
    }
    Optional<Patient> before = before(step, state).flatMap(Patient::inTitle);
    return !opened(own, state).flatMap(Patient::inTitle).equals(before);
  }

  /** Whether the user set the title that was there already, which a tag and a rename both can. */
  public static boolean isOwnRepeat(RosterStep step, ConversationState state) {
    return step.isDecisionOf(state.user())
        && step.control() instanceof Control.Rename own
        && opened(own, state).equals(before(step, state));
  }

  private static Optional<String> before(RosterStep step, ConversationState state) {
    for (RosterStep earlier : state.view().roster().steps().reversed()) {
      if (earlier.index() < step.index() && earlier.control() instanceof Control.Rename rename) {
        return opened(rename, state);
      }
    }
    return atFounding(state);
  }

  public static Optional<String> opened(Control.Rename rename, ConversationState state) {
    return Sealing.openTitle(state.view().keyring().keys(), rename);
  }

  public static Optional<String> atFounding(ConversationState state) {
    View view = state.view();
    return Optional.of(view.keyring().title())
        .filter(it -> !it.isEmpty() && !view.awaitsEarlierTitle());
  }

  /** Whether the title is locked, and may have a length in bytes that passes the test. */
  public static boolean mayBeLockedWith(IntPredicate length, ConversationState state) {
    View view = state.view();
    return isLocked(state)
        && (view.rename().isPresent()
            || view.origin().predecessor().isPresent()
            || lockedBox(view, state.store())
                .map(Sealing::titleBytes)
                .map(length::test)
                .orElse(true));
  }

  private static boolean isLocked(View view, DeviceStore store) {
    return view.rename()
        .map(last -> !view.keyring().has(last.epoch()))
        .orElseGet(() -> view.title().isEmpty() && isFirstLocked(view, store));
  }

  private static Optional<Keyring.Founding> stored(View view, DeviceStore store) {
    return store.entries(view.id(), 0, 0).stream()
        .map(first -> (Control.Found) Control.of(first.entry()))
        .map(found -> new Keyring.Founding(found.commitment(), found.sealed()))
        .findFirst();
  }
}
