package org.chainmail.device.receiving;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.MembershipChange;
import org.chainmail.client.MembershipChange.Cause;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.Seats;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.Confirmation;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.Split;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Warrant;
import org.jspecify.annotations.Nullable;

/** What readers see of an entry that is no message. */
public final class MembershipChanges {
  private MembershipChanges() {}

  /** Empty for one that only concerns devices. */
  public static Optional<MembershipChange> of(StoredEntry stored, View view) {
    return of(
        stored.head(),
        stored.entry(),
        view.keyring().keys(),
        view.access().role().isPresent(),
        view.roster().steps());
  }

  /** For a reader who has no key, and nothing but the entry. */
  public static Optional<MembershipChange> of(Head head, Entry entry) {
    return of(head, entry, Map.of(), false, List.of());
  }

  private static Optional<MembershipChange> of(
      Head head, Entry entry, Map<Hash, EpochKey> keys, boolean withRole, List<RosterStep> steps) {
    Control control = Seats.controlOf(entry);
    List<UserId> removed = control instanceof Control.Members change ? change.removed() : List.of();
    List<Control.Seat> added =
        Seats.addedBy(control).stream().filter(seat -> !seat.user().isRole()).toList();
    return Optional.ofNullable(
            withRole && seatsOnlyPlainNewcomers(control) ? Cause.ROTA : causeOf(control))
        .filter(cause -> cause != Cause.CHOSEN || !removed.isEmpty() || !added.isEmpty())
        .filter(cause -> cause != Cause.VACANCY || !added.isEmpty())
        .map(
            cause ->
                new MembershipChange(
                    entry.header().conversation(),
                    head.index(),
                    head.hash(),
                    entry.sender(),
                    removed,
                    added,
                    control instanceof Control.Members change ? change.present() : List.of(),
                    alreadyOut(removed, head.index(), steps),
                    removed.stream().filter(user -> wasAdmin(user, head.index(), steps)).toList(),
                    cause,
                    detailOf(control, keys).orElse("")));
  }

  /** Two admins may race to remove one person, and both entries land. */
  private static List<UserId> alreadyOut(List<UserId> removed, long index, List<RosterStep> steps) {
    Set<UserId> undecided = new HashSet<>(removed);
    Set<UserId> out = new HashSet<>();
    for (int i = steps.size() - 1; i >= 0 && !undecided.isEmpty(); i--) {
      RosterStep step = steps.get(i);
      if (step.index() == index) {
        step.deposed().forEach(undecided::remove);
      } else if (step.index() < index && step.control() instanceof Control.Members change) {
        change.added().forEach(seat -> undecided.remove(seat.user()));
        change.removed().stream().filter(undecided::remove).forEach(out::add);
      }
    }
    return removed.stream().filter(out::contains).toList();
  }

  /** By their last seat, or by a change that only an admin can make. A founding is no step. */
  private static boolean wasAdmin(UserId user, long index, List<RosterStep> steps) {
    for (RosterStep step : steps.reversed()) {
      for (Control.Seat seat : Seats.addedBy(step.control())) {
        if (step.index() < index && seat.user().equals(user)) {
          return seat.admin();
        }
      }
      if (step.index() <= index && step.needsAdmin() && step.sender().equals(user)) {
        return true;
      }
    }
    return false;
  }

  /** In a conversation with a role, only the rota gives such seats. */
  private static boolean seatsOnlyPlainNewcomers(Control control) {
    return control instanceof Control.Members change
        && change.warrant().isEmpty()
        && change.removed().isEmpty()
        && change.present().isEmpty()
        && !change.added().isEmpty()
        && change.added().stream().noneMatch(Control.Seat::admin);
  }

  private static @Nullable Cause causeOf(Control control) {
    return switch (control) {
      case Control.Found found -> found.notice().isPresent() ? Cause.RESTORE : Cause.CHOSEN;
      case Control.Members change ->
          switch (change.warrant().orElse(null)) {
            case null -> change.settlesAReturn() ? null : Cause.CHOSEN;
            case Warrant.Departures _ -> Cause.DEPARTURE;
            case Confirmation _, Split _ -> null;
            case Warrant.Vacancy _ -> Cause.VACANCY;
            case RecordsPolicy _ -> Cause.RECORDS_POLICY;
            case Warrant.Exemption _ -> Cause.EXEMPTION;
            case Rota _ -> Cause.ROTA;
            case Warrant.LostRemoval _ -> Cause.RESTORE;
          };
      case Control.Rename _ -> Cause.RENAMED;
      case Control.Hold(boolean held) -> held ? Cause.HELD : Cause.RELEASED;
      case Control.Erase _ -> Cause.ERASURE;
      case Control.EraseEarlier _ -> Cause.EARLIER_ERASURE;
      case Control.Epoch _, Control.Revoke _, Control.Voided _ -> null;
    };
  }

  private static Optional<String> detailOf(Control control, Map<Hash, EpochKey> keys) {
    if (control instanceof Control.Members change
        && change.warrant().orElse(null) instanceof RecordsPolicy policy) {
      return policy.keeper().map(UserId::name);
    }
    return switch (control) {
      case Control.Rename rename -> Sealing.openTitle(keys, rename);
      case Control.Erase order -> Optional.of(Long.toString(order.before()));
      case Control.EraseEarlier order -> Optional.of(Long.toString(order.before()));
      default -> Optional.empty();
    };
  }
}
