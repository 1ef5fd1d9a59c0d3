package org.chainmail.lab.bench.worker;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.chainmail.lab.bench.control.Duds;
import org.chainmail.lab.bench.control.Fates;
import org.chainmail.lab.bench.control.Figures;
import org.chainmail.lab.bench.control.Landing;
import org.chainmail.lab.bench.control.Latencies;
import org.chainmail.lab.bench.control.Outcomes;
import org.chainmail.lab.bench.control.Progress;
import org.chainmail.lab.bench.control.Tally;
import org.chainmail.lab.link.Ticker;
import org.chainmail.lab.workload.Event;

/** The timed part of one worker's run, from time 0 to its tally. */
final class Performance {
  private final WorkerContext stage;
  private final Fleet fleet;
  private final Joins joins;
  private final Replacements replacements;
  private final Readers readers;
  private final Map<Ticker, Player> players = new HashMap<>();
  private final Figures figures = new Figures();
  private final Tally.Builder tally = Tally.newBuilder();
  private final BitSet dudSends = new BitSet();
  private final BitSet decidedChanges = new BitSet();
  private int deliveredBefore;

  Performance(WorkerContext stage, Fleet fleet, Joins joins) {
    this.stage = stage;
    this.fleet = fleet;
    this.joins = joins;
    this.replacements = new Replacements(stage, fleet);
    this.readers = new Readers(stage, fleet);
    for (Event event : stage.script.own()) {
      players
          .computeIfAbsent(
              fleet.actor(event.device()).ticker, ticker -> new Player(ticker, stage, this::play))
          .add(event);
    }
  }

  void start() {
    players.values().forEach(Player::start);
    readers.start();
    fleet.countFrames();
    fleet.watchLoops();
  }

  private void play(Event event) {
    Actor actor = fleet.actor(event.device());
    switch (event) {
      case Event.Send send -> actor.send(send);
      case Event.Replace change -> replacements.begin(change);
      case Event.Join join -> joins.begin(join);
      case Event.Drop _ -> actor.drop();
      case Event.Return back -> actor.comeBack(back.atMicros());
    }
  }

  synchronized void writeTo(Progress.Builder progress) {
    fleet.collectSightings();
    stage.sends.writeTo(progress);
    progress
        .setDelivered(fleet.actors().stream().mapToLong(Actor::shown).sum())
        .setFinished(isFinished());
    long now = stage.clock.nowMicros();
    if (now >= stage.run.workload().endMicros()) {
      progress
          .getDudsBuilder()
          .addAllSends(stage.sends.duds(now))
          .addAllChanges(replacements.refused());
    }
  }

  synchronized void stopWaitingFor(Duds duds) {
    duds.getSendsList().forEach(dudSends::set);
    duds.getChangesList().forEach(decidedChanges::set);
  }

  private boolean isFinished() {
    return stage.clock.nowMicros() >= stage.run.workload().endMicros()
        && stage.sends.isSettled(stage.clock.nowMicros())
        && isDelivered()
        && joins.isFinished(this::isOutForGood)
        && replacements.isFinished()
        && fleet.actors().stream().allMatch(this::hasCaughtUp);
  }

  /** Whether every message has reached those who are its recipients to the end. */
  private boolean isDelivered() {
    DeliveryBook ledger = stage.script.ledger();
    long now = stage.clock.nowMicros();
    List<Landing> landings = stage.landings.known();
    landings.forEach(landing -> decidedChanges.set(landing.getChange()));
    Memberships known = new Memberships(stage.script, landings);
    for (; deliveredBefore < ledger.messages(); deliveredBefore++) {
      long index = Place.indexOrEnd(ledger.place(deliveredBefore));
      Predicate<Seat> expected = seat -> known.staysFrom(seat, index) || mayYetBeAdded(seat);
      if (ledger.atMicros(deliveredBefore) < stage.run.workload().endMicros()
          && !dudSends.get(ledger.number(deliveredBefore))
          && ledger.awaitedBy(deliveredBefore, stage.script.attendance(), expected, now) >= 0) {
        return false;
      }
    }
    return true;
  }

  private boolean isOutForGood(Seat seat) {
    return !new Memberships(stage.script, stage.landings.known()).isMemberAt(seat, Memberships.END)
        && !mayYetBeAdded(seat);
  }

  private boolean mayYetBeAdded(Seat seat) {
    return stage.script.attendance().changes(seat.conversation(), seat.user()).stream()
        .anyMatch(change -> change.added() == seat.user() && !decidedChanges.get(change.number()));
  }

  private boolean hasCaughtUp(Actor actor) {
    Actor.Comeback last = actor.comebacks.isEmpty() ? null : actor.comebacks.getLast();
    return last == null
        || last.tookMicros != Latencies.INFINITE
        || !stage.run.workload().isMeasured(last.atMicros)
        || stage.script.attendance().onlineUntil(actor.number, last.atMicros)
            < stage.clock.nowMicros();
  }

  synchronized Outcomes.Builder stop() {
    stage.stop();
    fleet.collectSightings();
    tally.addAllStragglers(new Stragglers(stage, fleet).describe(dudSends));
    tally.addAllStragglers(replacements.describeUnsaved());
    fleet.suspend();
    fleet.collectSightings();
    Outcomes.Builder outcomes = Outcomes.newBuilder();
    stage.sends.writeTo(outcomes, stage.cohorts, stage.stopMicros());
    replacements.writeTo(outcomes.getFatesBuilder(), figures);
    DeliveryBook ledger = stage.script.ledger();
    IntStream.range(0, ledger.messages()).map(ledger::number).forEach(outcomes::addAddressedHere);
    return outcomes;
  }

  Tally.Builder judge(Fates fates) {

    Judge judge = new Judge(stage.run.workload(), stage.script, fates, stage.stopMicros());
    judge.timeDeliveries(stage.cohorts, figures, tally);
    judge.explainUndelivered(device -> fleet.actor(device).lastTrouble(), tally);
    judge.timeCatchUps(catchUps(), figures);
    tally.setTraces(stage.traces.finish(judge, stage.cast));
    judge.checkOrder(stage.findings);
    judge.checkReaders(stage.findings);
    replacements.checkLandings(fates.getLandingsList());
    joins.writeTo(figures, new Memberships(stage.script, fates.getLandingsList()), tally);
    fleet.writeFramesTo(tally);
    readers.writeTo(figures, tally);
    players.values().forEach(player -> player.addLatenessTo(figures));
    figures.writeTo(tally);
    return tally
        .setRemovalsChecked(new Lockouts(stage, fleet, fates).check())
        .setHostileOffers(stage.hostileOffers.sum())
        .setUnsendable(stage.script.unsendable());
  }

  private Map<Integer, List<Judge.CatchUp>> catchUps() {
    Map<Integer, List<Judge.CatchUp>> byDevice = new HashMap<>();
    for (Actor actor : fleet.actors()) {
      if (!actor.comebacks.isEmpty()) {
        byDevice.put(
            actor.number,
            actor.comebacks.stream()
                .map(c -> new Judge.CatchUp(c.atMicros, c.tookMicros))
                .toList());
      }
    }
    return byDevice;
  }
}
