package org.chainmail.consensus.replica;

import static java.util.stream.Collectors.toUnmodifiableSet;
import static org.chainmail.consensus.replica.PledgeRule.SAFE;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.peer.HeldPledge;
import org.chainmail.consensus.peer.PeerRequest;
import org.chainmail.consensus.peer.Placement;
import org.chainmail.consensus.peer.Pledge;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.peer.ProbeReply;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out {@link PledgeRule} for one replica: the pledge that it makes, and those that it holds
 * for others. Only the replica's lane may use it.
 */
final class Pledges {
  /**
   * Taking a pledge back needs its holders, so a voter that was only cut off cannot stand in for
   * one that fails just as it returns. A short silence is not worth that.
   */
  private static final long SHUN_AFTER_NANOS = TimeUnit.SECONDS.toNanos(6);

  /** A holder may not have synced far enough yet, or may have lost the pledge with its disk. */
  private static final long REPEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final Logger log = LoggerFactory.getLogger(Pledges.class);

  private final ReplicaContext context;
  private final Map<String, Long> silentSinceNanos = new HashMap<>();

  /** Names no voter that is not shunned. One that it leaves out is being taken back. */
  private Pledge pledge;

  private boolean telling;
  private long nextTellNanos = System.nanoTime();

  Pledges(ReplicaContext context) {
    this.context = context;
    this.pledge = Pledge.newBuilder().addAllShunned(context.shunned()).build();
  }

  ProbeReply.Builder describeTo(String prober) {
    return ProbeReply.newBuilder()
        .addAllPledged(heldFor(prober))
        .addAllPledging(pledge.getShunnedList());
  }

  void hold(String maker, Pledge offered, Placement placement) throws IOException {
    Set<String> held = SAFE.hold(heldFor(maker), offered, context.term(), context.store().last());
    store(maker, held, placement.getVotersIndex());
  }

  /** Puts right whatever an old disk says, from the replies that confirmed this replica. */
  void onConfirmed(Map<String, ProbeReply> replies, Collection<String> inherited)
      throws IOException {
    for (var held : context.store().state().getPledgesMap().entrySet()) {
      ProbeReply maker = replies.getOrDefault(held.getKey(), ProbeReply.getDefaultInstance());
      store(
          held.getKey(),
          SAFE.heldAfterStart(held.getValue().getShunnedList(), maker.getPledgingList()),
          held.getValue().getVotersIndex());
    }
    Set<String> heldByOthers =
        replies.values().stream()
            .flatMap(reply -> reply.getPledgedList().stream())
            .collect(toUnmodifiableSet());
    Set<String> own =
        SAFE.notTakenBack(
            context.placement().getVotersCount(),
            Sets.union(shunned(), Set.copyOf(inherited)),
            Maps.filterValues(replies, it -> it.getServing() && it.getPledgedCount() > 0).keySet());
    shun(SAFE.shunnedAfterStart(own, heldByOthers));
    pledge = Pledge.getDefaultInstance();
  }

  /** Once confirmed. The supplier gives how far anybody may rely on this replica's log. */
  void tick(long nowNanos, Supplier<Position> promised) throws IOException {
    Placement placement = context.placement();
    Set<String> wanted = wanted(placement.getVotersList(), nowNanos);
    if (telling || (wanted.isEmpty() && shunned().isEmpty())) {
      return;
    }
    if (!pledge.getShunnedList().containsAll(wanted)) {
      shun(Sets.union(shunned(), wanted)); // First, so that what is read next covers all it said.
      pledge = Pledge.newBuilder().setPosition(promised.get()).setTerm(context.term()).build();
    }
    boolean changed = !wanted.equals(Set.copyOf(pledge.getShunnedList()));
    if (changed || nowNanos - nextTellNanos >= 0) {
      nextTellNanos = nowNanos + REPEAT_NANOS;
      pledge = pledge.toBuilder().clearShunned().addAllShunned(wanted).build();
      tell(placement);
    }
  }

  /** A voter that has started but is unconfirmed is still silent: it may never get further. */
  private Set<String> wanted(List<String> voters, long nowNanos) {
    Set<String> silent =
        voters.stream()
            .filter(voter -> voters.contains(context.self()) && !voter.equals(context.self()))
            .filter(voter -> !takesPart(context.services().reports().state(voter, context.group())))
            .collect(toUnmodifiableSet());
    silentSinceNanos.keySet().retainAll(silent);
    silent.forEach(voter -> silentSinceNanos.putIfAbsent(voter, nowNanos));
    boolean mayAdd = SAFE.mayShun(voters, Sets.union(silent, shunned()));
    return silent.stream()
        .filter(
            voter ->
                context.shuns(voter)
                    || (mayAdd
                        && nowNanos - silentSinceNanos.getOrDefault(voter, nowNanos)
                            >= SHUN_AFTER_NANOS))
        .collect(toUnmodifiableSet());
  }

  private static boolean takesPart(ReplicaStatus.State state) {
    return state != ReplicaStatus.State.DOWN && state != ReplicaStatus.State.UNCONFIRMED;
  }

  private void tell(Placement placement) {
    PeerRequest request =
        context.newRequest().setPlacementVersion(placement.getVersion()).setPledge(pledge).build();
    List<String> voters = placement.getVotersList();
    telling = true;
    var _ =
        context
            .services()
            .links()
            .callAll(voters, request)
            .thenAccept(replies -> context.inLane(() -> takeBack(voters, replies.keySet())));
  }

  private void takeBack(List<String> voters, Set<String> told) throws IOException {
    telling = false;
    Set<String> untold =
        voters.stream()
            .filter(voter -> !voter.equals(context.self()) && !told.contains(voter))
            .filter(voter -> !context.services().reports().isAbandoned(voter))
            .collect(toUnmodifiableSet());
    shun(
        Sets.filter(
            shunned(),
            voter ->
                pledge.getShunnedList().contains(voter)
                    || (voters.contains(voter) && !SAFE.mayTakeBack(voters, voter, untold))));
  }

  private Set<String> shunned() {
    return Set.copyOf(context.shunned());
  }

  private void shun(Set<String> voters) throws IOException {
    Set<String> sorted = ImmutableSortedSet.copyOf(voters);
    if (!sorted.equals(shunned())) {
      log.info("{} now shuns {}, in place of {}", context, sorted, context.shunned());
      context.store().update(state -> state.clearShunned().addAllShunned(sorted));
      context.services().onRoleChange().run();
    }
  }

  List<String> heldFor(String maker) {
    HeldPledge held =
        context.store().state().getPledgesOrDefault(maker, HeldPledge.getDefaultInstance());
    return held.getVotersIndex() == context.placement().getVotersIndex()
        ? held.getShunnedList()
        : List.of();
  }

  private void store(String maker, Set<String> shunned, long votersIndex) throws IOException {
    HeldPledge held =
        HeldPledge.newBuilder()
            .setVotersIndex(votersIndex)
            .addAllShunned(ImmutableSortedSet.copyOf(shunned))
            .build();
    context
        .store()
        .update(
            state ->
                shunned.isEmpty() ? state.removePledges(maker) : state.putPledges(maker, held));
  }
}
