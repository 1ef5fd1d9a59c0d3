package org.chainmail.device.sending;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.chainmail.client.Notice;
import org.chainmail.client.store.View;
import org.chainmail.client.text.Legible;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.KnownSuccessor;
import org.chainmail.device.chain.RivalWards;
import org.chainmail.device.chain.WantedRoster;
import org.chainmail.device.directory.AuthorityClock;
import org.chainmail.device.directory.DirectoryLookups;
import org.chainmail.device.directory.KnownDecrees;
import org.chainmail.device.directory.Revocations;
import org.chainmail.device.keys.Safekeeping;
import org.chainmail.device.link.RelayNodes;
import org.chainmail.device.roster.Cutoffs;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Confirmation;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.Split;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Warrant;
import org.jspecify.annotations.Nullable;

/**
 * The changes of members that the authority's word calls for, and that any member's device makes
 * before it sends anything else.
 */
public record Warrants(
    Revocations revocations,
    KnownDecrees decrees,
    AuthorityClock clock,
    RelayNodes nodes,
    DirectoryLookups directory)
    implements Safekeeping.Policies {
  /** Gives users' devices, or null until the directory has answered. */
  interface Devices {
    @Nullable List<Certificate> of(Set<UserId> users);
  }

  /**
   * Whether this device could post one now, or once it has fetched the newest revocations. It costs
   * a pass over the members.
   */
  public boolean areDue(ConversationState state) {
    return state.isMember()
        && state.view().isTrusted()
        && !state.view().standing().isForked()
        && !nodes.isClosed(state.id().shard())
        && !state.isRestored()
        && (due(state, _ -> List.of()).flatMap(Supplier::get).isPresent()
            || (!revocations.isCurrent(clock.nowMillis()) && changeOfKeeper(state).isPresent()));
  }

  /** Whether a restored conversation needs a successor now, because its keeper has to change. */
  public boolean needSuccessor(ConversationState state) {
    return state.isRestored()
        && state.isMember()
        && state.view().isTrusted()
        && !state.roster().cutoffs().isUnconfirmed(state.user())
        && KnownSuccessor.of(state.id(), state.store()).isOpen()
        && keeper(state).isPresent();
  }

  /** The first that is due. It gives no entry while it waits for the directory, or for an admin. */
  Optional<Supplier<Optional<Control>>> due(ConversationState state, Devices devices) {
    if (state.roster().cutoffs().isUnconfirmed(state.user())) {
      return Optional.empty();
    }
    CatchUps catchUps = catchUps(state);
    // The admin for whom a lost removal waits may be a leaver, whose heir must then make it.
    return catchUps
        .repeat()
        .or(() -> departures(state))
        .map(Warrants::atOnce)
        .or(() -> vacancy(state, devices, catchUps.wanted))
        .or(() -> confirmation(state).map(Warrants::atOnce))
        .or(() -> catchUps.awaitsAdmin() ? Optional.of(Optional::empty) : Optional.empty())
        .or(() -> catchUps.cut().or(catchUps::restatement).map(Warrants::atOnce))
        .or(() -> keeper(state).or(() -> rota(state)).map(Warrants::atOnce))
        .or(() -> split(state).map(Warrants::atOnce))
        .or(() -> catchUps.title().filter(_ -> !awaitDecree(state)));
  }

  /**
   * Whether a member sits here under a policy or a rota that the authority has revoked, and the
   * device cannot yet act on the next. A relay could otherwise keep them reading by holding it
   * back.
   */
  public boolean awaitDecree(ConversationState state) {
    Access access = state.view().access();
    if (access.charter().guest().isPresent()
        && revocations.isPolicyReplaced(access.charter().policy())) {
      return true;
    }
    return state
        .roster()
        .cutoffs()
        .roleIn(access)
        .filter(role -> revocations.countOf(role) > 0)
        .filter(role -> decrees.rota(role).map(it -> !it.unlistedIn(access).isEmpty()).orElse(true))
        .isPresent();
  }

  /** Whether a message to a role might go to people who are no longer on its rota. */
  boolean awaitsRota(ConversationState state) {
    return state
        .roster()
        .cutoffs()
        .roleIn(state.view().access())
        .filter(decrees::awaitsRota)
        .isPresent();
  }

  private static Supplier<Optional<Control>> atOnce(Control control) {
    return () -> Optional.of(control);
  }

  private CatchUps catchUps(ConversationState state) {
    return new CatchUps(state, revocations, clock);
  }

  /**
   * Tells an admin of the seats that a restore has left in doubt, once nothing else will settle
   * them.
   */
  public void tellConflicts(ConversationState state) {
    Access access = state.view().access();
    if (access.charter().restored().isPresent()
        && access.isAdmin(state.user())
        && !state.isRestored()
        && state.view().isTrusted()
        && revocations.isCurrent(clock.nowMillis())) {
      CatchUps catchUps = catchUps(state);
      if (catchUps.repeat().isEmpty()) {
        ConflictNotices.update(catchUps.wanted.conflicts(catchUps), state);
      }
    }
  }

  /** Whether someone who was removed before a restore is still a member, until an admin acts. */
  public boolean awaitAdmin(ConversationState state) {
    if (!state.isMember() || state.view().access().charter().restored().isEmpty()) {
      return false;
    }
    CatchUps catchUps = catchUps(state);
    return catchUps.awaitsAdmin() && catchUps.repeat().isEmpty();
  }

  private Optional<Control> departures(ConversationState state) {
    return Optional.of(departuresDue(state, revocations))
        .filter(due -> !due.isEmpty())
        .map(due -> new Warrant.Departures(due).change());
  }

  /** A chat keeps a partner who has left, so that it keeps its name and its sender is told. */
  public static List<Revocation> departuresDue(ConversationState state, Revocations revocations) {
    View view = state.view();
    ConversationPast past = new ConversationPast(view, state.store());
    List<Revocation> departures =
        revocations.departuresIn(view.access()).stream()
            .filter(departure -> !past.hasSettled(departure))
            .toList();
    return departures.isEmpty() || (view.isChat() && !past.wasAWard()) ? List.of() : departures;
  }

  /** Looking the heirs up shows which are services, and it is then asked again about the next. */
  private Optional<Supplier<Optional<Control>>> vacancy(
      ConversationState state, Devices devices, WantedRoster wanted) {
    Cutoffs cutoffs = state.roster().cutoffs();
    Access access = state.view().access();
    if (Iterables.any(access.members().values(), Access.Member::admin)) {
      return Optional.empty();
    }
    Warrant.Vacancy vacancy =
        new Warrant.Vacancy(
            directory.services().stream()
                .filter(service -> access.isMember(service.user()))
                .limit(Limits.CARRIED_REVOCATIONS)
                .toList());
    List<UserId> heirs =
        vacancy.heirsIn(access).stream()
            .filter(user -> !cutoffs.isUnconfirmed(user))
            .filter(user -> !wanted.intruders().contains(user))
            .toList();
    if (heirs.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        () ->
            Optional.ofNullable(devices.of(ImmutableSet.copyOf(heirs)))
                .map(found -> vacancy.change(firstWithDevice(heirs, found))));
  }

  private Optional<Control> split(ConversationState state) {
    return new RivalWards(state).untold().map(Split::change);
  }

  private Optional<Control> confirmation(ConversationState state) {
    Access access = state.view().access();
    return revocations.confirmations().stream()
        .flatMap(
            word ->
                access.members().keySet().stream()
                    .filter(access::isAdmin)
                    .map(admin -> new Confirmation(state.id(), admin, word)))
        .filter(it -> it.matches() && !isPosted(it, state))
        .findFirst()
        .map(Confirmation::change);
  }

  private static boolean isPosted(Confirmation due, ConversationState state) {
    return state.roster().steps().stream()
        .flatMap(step -> step.warrant().stream())
        .anyMatch(
            it ->
                it instanceof Confirmation posted
                    && posted.word().certificate().equals(due.word().certificate()));
  }

  private static UserId firstWithDevice(List<UserId> heirs, List<Certificate> devices) {
    return heirs.stream()
        .filter(heir -> devices.stream().anyMatch(device -> device.subject().equals(heir)))
        .findFirst()
        .orElse(heirs.getFirst());
  }

  @Override
  public Optional<RecordsPolicy> policyOver(ConversationState state) {
    return decrees.policy().filter(policy -> Coverage.covers(policy, state));
  }

  @Override
  public boolean awaitNextKeeper(ConversationState state) {
    return state.isMember()
        && isLeftToItsKeeper(state)
        && (!state.isRestored() || KnownSuccessor.of(state.id(), state.store()).isOpen())
        && changeOfKeeper(state).isPresent();
  }

  /** A last member who gave way to someone without a device would leave nobody to seat the next. */
  private Optional<Control> keeper(ConversationState state) {
    return changeOfKeeper(state)
        .filter(_ -> revocations.isCurrent(clock.nowMillis()))
        .filter(_ -> !isLeftToItsKeeper(state) || directory.keeperHasDevice());
  }

  private boolean isLeftToItsKeeper(ConversationState state) {
    Access access = state.view().access();
    return access.members().size() == 1
        && access.charter().guest().isPresent()
        && !access.charter().guest().equals(decrees.policy().flatMap(RecordsPolicy::keeper));
  }

  /** Whether these members leave no seat for the records keeper. */
  boolean shutOutKeeper(Access access) {
    return access.members().size() >= Limits.MEMBERS
        && access.charter().guest().isEmpty()
        && decrees
            .policy()
            .flatMap(RecordsPolicy::keeper)
            .filter(keeper -> !access.isMember(keeper))
            .isPresent();
  }

  /** For a ward that was full before the hospital named a keeper. */
  public void tellIfKeeperIsShutOut(ConversationState state) {
    if (shutOutKeeper(state.view().access()) && state.view().access().isAdmin(state.user())) {
      String text =
          "“%s” is full, so the records keeper cannot keep it. Remove one member."
              .formatted(Legible.line(state.view().title()));
      state
          .listeners()
          .notice(
              new Notice(
                  "full-" + state.id(), Notice.Kind.MEMBERS, text, state.steps().wallMillis()));
    }
  }

  private Optional<Control> changeOfKeeper(ConversationState state) {
    Access access = state.view().access();
    return decrees
        .policy()
        .filter(policy -> policy.serial() > access.charter().policy())
        .flatMap(policy -> Coverage.changeUnder(policy, state))
        .filter(
            change ->
                access.members().size() + change.added().size() - change.removed().size()
                    <= Limits.MEMBERS)
        .map(change -> carrying(change, access));
  }

  /** The plain members of a conversation with a role are those on its rota. */
  private Optional<Control> rota(ConversationState state) {
    Access access = state.view().access();
    Cutoffs cutoffs = state.roster().cutoffs();
    Rota rota = cutoffs.roleIn(access).flatMap(role -> newestRota(role, state)).orElse(null);
    if (rota == null || !revocations.isCurrent(clock.nowMillis())) {
      return Optional.empty();
    }
    if (!rota.unlistedIn(access).isEmpty()) {
      return Optional.of(rota.change(access));
    }
    if (cutoffs.isUnconfirmedAdmin(state.user())) {
      return Optional.empty();
    }
    // The warrant spares admins, even those whom only a revoked device promoted.
    List<UserId> removed =
        access.members().keySet().stream()
            .filter(user -> access.isAdmin(user) && cutoffs.isUnconfirmedAdmin(user))
            .filter(user -> !rota.people().contains(user) && !access.charter().isKeeper(user))
            .toList();
    if (!removed.isEmpty() && access.isAdmin(state.user())) {
      return Optional.of(new Control.Members(removed, List.of()));
    }
    return Optional.of(rota.seating(access))
        .filter(change -> !change.added().isEmpty())
        .filter(change -> access.members().size() + change.added().size() <= Limits.MEMBERS)
        .map(change -> carrying(change, access));
  }

  /** A colleague may have acted on a later one than this device has been told of. */
  private Optional<Rota> newestRota(UserId role, ConversationState state) {
    Stream<Rota> applied =
        state.roster().steps().stream()
            .flatMap(step -> step.warrant().stream())
            .flatMap(warrant -> warrant instanceof Rota rota ? Stream.of(rota) : Stream.empty())
            .filter(rota -> rota.role().equals(role));
    return Stream.concat(decrees.rota(role).stream(), applied)
        .max(Comparator.comparingLong(Rota::serial))
        .filter(revocations::stands)
        .or(() -> decrees.rota(role));
  }

  private Control carrying(Control.Members change, Access access) {
    return change.with(revocations.ofNewcomers(change.added(), access));
  }
}
