package org.chainmail.authority.staff;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.frames.Protos;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Suspension;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.People;
import org.chainmail.wire.authority.PersonRecord;
import org.chainmail.wire.authority.Profile;
import org.chainmail.wire.authority.Suspend;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.directory.Staff;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Suspends people, lifts that, holds a provider's mass disabling, and revokes in the end. */
public record Disablings(Books books) {
  private static final Logger LOG = LoggerFactory.getLogger(Disablings.class);
  private static final Duration AT_ONCE = Duration.ofDays(1);
  private static final int FEW = 5;
  private static final int PEOPLE_PER_STEP = 256;

  /** As the provider sees it, so an operator's own suspension does not show. */
  boolean isActive(Profile profile) {
    UserId user = new UserId(profile.getUser());
    return !profile.getHeld()
        && !books.directory().suspensionOf(user).isByProvider()
        && !books.directory().hasLeft(user);
  }

  /** Whether a leaver is one only on the provider's word, which it may then take back. */
  boolean mayBringBack(UserId user) {
    Suspension last = books.directory().suspensionOf(user);
    return last.isByProvider() && !last.isByOperator();
  }

  void enable(Profile.Builder profile, Books.Step step) {
    UserId user = new UserId(profile.getUser());
    Suspension now = books.directory().suspensionOf(user);
    if (books.directory().isSuspended(user) && now.isByProvider()) {
      set(user, now.isByOperator(), false, step);
      step.deeds().add("enabled");
    } else if (profile.getHeld()) {
      step.deeds().add("no longer held");
    }
    profile.clearHeld().clearDisabledMs();
  }

  /** Also dismisses them, if the profile is deleted. */
  void disable(Profile.Builder profile, Books.Step step) {
    UserId user = new UserId(profile.getUser());
    DirectoryState directory = books.directory();
    boolean shutsOut =
        directory.staff().find(user.name()).filter(it -> !it.left()).isPresent()
            && !directory.isSuspended(user);
    if (shutsOut && (profile.getHeld() || isOneTooMany())) {
      if (books.profiles().heldCount() == 0) {
        LOG.warn("The provider disables many at once. See 'chainmail authority suspend --held'");
      }
      if (!profile.getHeld()) {
        step.deeds().add("held for an operator");
      }
      profile.setHeld(true);
      return;
    }
    if (shutsOut) {
      profile.setDisabledMs(books.nowMillis());
    }
    carryOut(profile, step);
  }

  private boolean isOneTooMany() {
    long lately = books.profiles().unreviewedSince(books.nowMillis() - AT_ONCE.toMillis());
    return MassLeaving.is(lately + 1, books.directory().staff().people(), FEW);
  }

  private void carryOut(Profile.Builder profile, Books.Step step) {
    UserId user = new UserId(profile.clearHeld().getUser());
    Suspension now = books.directory().suspensionOf(user);
    boolean isHere = !books.directory().hasLeft(user);
    if (isHere && !now.isByProvider()) {
      set(user, now.isByOperator(), true, step);
      step.deeds().add("suspended");
    }
    if (profile.getDeleted()) {
      books.groups().removing(user.name()).forEach(it -> step.newRecord().setGroup(it));
      if (isHere && mayDismiss(user)) {
        step.orders().add(leaving(user));
        step.deeds().add("leaver");
      }
    }
  }

  /** Or whoever may suspend could also take away the hospital's operators, or its records. */
  private boolean mayDismiss(UserId user) {
    return books.directory().certificates(user).stream().noneMatch(it -> it.role() == Role.OPERATOR)
        && books.called(user.name()).filter(PersonRecord::getKeeper).isEmpty();
  }

  private static Order leaving(UserId user) {
    return Order.newBuilder().setUser(user.name()).setLeaves(true).build();
  }

  private void set(UserId user, boolean byOperator, boolean byProvider, Books.Step step) {
    Suspension next =
        books.directory().suspensionOf(user).next(byOperator, byProvider, books.nowMillis());
    step.newRecord().addRevocations(Protos.bytes(books.sign(user, next).encode()));
  }

  /** An operator's order. Gives those whom it changed. */
  public People take(Suspend order) throws IOException {
    List<String> changed = order.hasHeld() ? ruleOnHeld(order) : suspendOrLift(order);
    People.Builder people = People.newBuilder();
    changed.forEach(
        user ->
            books.called(user).ifPresent(it -> people.addPeople(it.toBuilder().clearDevices())));
    return people.build();
  }

  private List<String> suspendOrLift(Suspend order) throws IOException {
    Books.Step step = new Books.Step();
    for (String login : order.getUsersList()) {
      PersonRecord person =
          books.called(login).filter(it -> it.getUser().equals(login)).orElse(null);
      if (person == null || person.getLeft()) {
        throw new AuthorityRefusal(
            "nothing was changed, because %s is not in the directory, or has left"
                .formatted(login));
      }
      UserId user = new UserId(person.getUser());
      Suspension now = books.directory().suspensionOf(user);
      if ((order.getUndo() ? now.isInForce() : !now.isByOperator())
          && !step.deeds().contains(user.name())) {
        set(user, !order.getUndo(), !order.getUndo() && now.isByProvider(), step);
        step.deeds().add(user.name());
      }
    }
    books.commit(step, order.getUndo() ? "unsuspend" : "suspend");
    return step.deeds();
  }

  private List<String> ruleOnHeld(Suspend order) throws IOException {
    List<Profile> held = books.profiles().held();
    if (held.size() != order.getHeld()) {
      throw new AuthorityRefusal(
          "nothing was changed, because %d are held, and not %d"
              .formatted(held.size(), order.getHeld()));
    }
    for (List<Profile> some : Lists.partition(held, PEOPLE_PER_STEP)) {
      Books.Step step = new Books.Step();
      for (Profile before : some) {
        Profile.Builder profile = before.toBuilder().setVersion(before.getVersion() + 1);
        if (order.getUndo()) {
          profile.clearHeld().clearDeleted();
        } else {
          carryOut(profile, new Books.Step(step.orders(), step.records(), new ArrayList<>()));
        }
        step.newRecord().setProfile(profile);
        step.deeds().add(before.getUser() + (before.getDeleted() ? ", deleted" : ""));
      }
      // After a refusal the provider is still at fault, and the next must be held too.
      step.records().getLast().setReviewed(!order.getUndo());
      books.commit(step, order.getUndo() ? "drop-held" : "confirm-held");
    }
    return held.stream().map(Profile::getUser).toList();
  }

  /**
   * Revokes nobody while a mass disabling awaits an operator, since its first part went through.
   */
  public void revokeThoseSuspendedFor(Duration longest) throws IOException {
    if (books.profiles().heldCount() > 0) {
      return;
    }
    long latest = books.nowMillis() - longest.toMillis();
    Books.Step step = new Books.Step();
    for (Staff.Member member : books.directory().staff().after("")) {
      UserId user = member.user();
      Suspension now = books.directory().suspensionOf(user);
      if (!member.left() && now.isInForce() && now.sinceMillis() <= latest && mayDismiss(user)) {
        step.orders().add(leaving(user));
        step.deeds().add("%s, leaver, suspended for %d days".formatted(user, longest.toDays()));
      }
    }
    books.commit(step, "revoke");
  }
}
