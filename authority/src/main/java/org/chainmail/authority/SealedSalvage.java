package org.chainmail.authority;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.chainmail.authority.Seals.Matter;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Listing;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.GroupChange;
import org.chainmail.wire.directory.Staff;

/**
 * What the directory lacks of a record that bears the authority's seal. It changes nothing itself.
 * Invitations stay lost, since the record of their use may be too.
 */
record SealedSalvage(Ledger ledger) {
  /** Each part keeps the record's serial. */
  List<DirectoryChange.Builder> lackingOf(DirectoryChange lost) {
    DirectoryChange.Builder listed = DirectoryChange.newBuilder();
    lost.getListingsList().stream().filter(it -> isLater(it, lost)).forEach(listed::addListings);
    lost.getStaffNumbersList().stream()
        .filter(it -> settles(lost, Matter.STAFF_NUMBER, it.getUser()))
        .forEach(listed::addStaffNumbers);
    lost.getAccountsList().stream()
        .filter(it -> settles(lost, Matter.ACCOUNT, it.getUser()))
        .filter(it -> settles(lost, Matter.INVITATIONS, it.getUser()))
        .forEach(listed::addAccounts);
    lost.getActsList().stream().filter(it -> !ledger.acts.holds(it)).forEach(listed::addActs);
    if (lost.hasSubscription()
        && settles(lost, Matter.SUBSCRIPTION, lost.getSubscription().getDevice())) {
      listed.setSubscription(lost.getSubscription());
    }
    if (lost.hasTimetable() && settles(lost, Matter.TIMETABLE, lost.getTimetable().getRole())) {
      listed.setTimetable(lost.getTimetable());
    }
    lost.getLoginsList().stream()
        .filter(it -> settles(lost, Matter.LOGIN, it.getUser()))
        .forEach(listed::addLogins);
    if (lost.hasProfile() && settles(lost, Matter.PROFILE, lost.getProfile().getUser())) {
      listed.setProfile(lost.getProfile());
    }
    groupChangeIn(lost).ifPresent(listed::setGroup);
    if (!lost.getRedeemed().isEmpty()
        && !ledger.invitations.isUsed(Protos.hash(lost.getRedeemed()))) {
      listed.setRedeemed(lost.getRedeemed()).setRedeemedBy(lost.getRedeemedBy());
    }
    return List.of(listed, uninviting(lost)).stream()
        .filter(part -> part.build().getSerializedSize() > 0)
        .map(part -> part.setSerial(lost.getSerial()))
        .toList();
  }

  private Optional<GroupChange> groupChangeIn(DirectoryChange lost) {
    GroupChange group = lost.getGroup();
    GroupChange nothing = GroupChange.newBuilder().setId(group.getId()).build();
    Predicate<String> isLater = user -> settles(lost, Matter.SEAT, List.of(group.getId(), user));
    GroupChange later =
        (settles(lost, Matter.GROUP, group.getId()) ? group : nothing)
            .toBuilder()
                .clearAdded()
                .clearRemoved()
                .addAllAdded(group.getAddedList().stream().filter(isLater).toList())
                .addAllRemoved(group.getRemovedList().stream().filter(isLater).toList())
                .build();
    return Optional.of(later).filter(it -> !it.equals(nothing));
  }

  /** That also unties a login, so an account that it has been tied to since is named again. */
  private DirectoryChange.Builder uninviting(DirectoryChange lost) {
    DirectoryChange.Builder change = DirectoryChange.newBuilder();
    for (String user : lost.getUninvitedList()) {
      if (lost.getListingsCount() == 0 && settles(lost, Matter.INVITATIONS, user)) {
        change.addUninvited(user);
        ledger
            .invitations
            .accountOf(user)
            .filter(_ -> !settles(lost, Matter.ACCOUNT, user))
            .ifPresent(change::addAccounts);
      }
    }
    return change;
  }

  private boolean settles(DirectoryChange lost, Matter matter, Object whose) {
    return lost.getSerial() > ledger.seals.settledAt(matter, whose);
  }

  /** A departure makes a leaver, and only an order that they return unmakes one. */
  private boolean isLater(ByteString encoded, DirectoryChange lost) {
    Listing listing = Listing.decode(encoded.toByteArray());
    Staff.Member held = ledger.directory.staff().find(listing.user().name()).orElse(null);
    return held != null
        && !listing.left()
        && listing.serial() > held.serial()
        && (!held.left() || lost.getReturnedList().contains(held.user().name()));
  }
}
