package org.chainmail.lab.sim;

import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.store.View;
import org.chainmail.device.receiving.Intake;
import org.chainmail.lab.chaos.devices.Texts;
import org.chainmail.lab.checker.EventIndex;
import org.chainmail.lab.checker.Judgement;
import org.chainmail.lab.checker.Observation;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedServers;
import org.chainmail.lab.sim.world.Dice;
import org.chainmail.lab.sim.world.World;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Level;
import org.jspecify.annotations.Nullable;

/** One run: a shift under mishaps and lies, then healing, then the judgement. */
final class Simulation {
  /** For every device to notice that all is well again. */
  private static final Duration RECOVERY = Duration.ofSeconds(10);

  /** After that, no device may wait longer for its oldest send. */
  private static final Duration BOUND = Duration.ofSeconds(5);

  /** For queues to drain, and for all to have everything. It is short of a send's expiry. */
  private static final Duration PATIENCE = Duration.ofSeconds(40);

  /** After a restore the sends of whoever is left out wait until they expire. */
  private static final Duration PAST_EXPIRY = Duration.ofSeconds(130);

  private static final int MOST_TRIES = 8;
  private static final int LAST_EXCHANGE_SECONDS = 5;

  record Result(long seed, String scene, Judgement judgement, String digest) {
    String line() {
      String first =
          judgement.violations().entrySet().stream()
              .map(
                  it ->
                      it.getKey()
                          + " ("
                          + it.getValue().getFirst().lines().findFirst().orElse("")
                          + ")")
              .collect(Collectors.joining(", "));
      return "seed %d %s %s"
          .formatted(seed, digest, judgement.passed() ? "passed" : "BROKE " + first);
    }
  }

  private enum Relay {
    HONEST,
    LYING,
    FORKING
  }

  /** What some runs have besides their deeds and mishaps. */
  enum Theme {
    /** One to three. */
    RESTORES,
    /** The run starts at the first feature level. */
    UPGRADE,
    /** The authority has three hosts, and keeps losing one. */
    AUTHORITY_FAILOVERS,
    /** The authority gets a new key. */
    SUCCESSION,
    /** Revocations are archived at once, so new devices hold few of them whole. */
    ARCHIVES,
    /** Files move to a bucket, which fails now and then. */
    BUCKET,
    THEFT,
    DISHONEST_RACER,
    /** A new device joins at a checkpoint. */
    LONG_HISTORY,
    /** An old device returns to thousands of messages. */
    BACKLOG
  }

  private final long seed;
  private final World world;
  private final Dice dice;
  private final SimulatedServers site;
  private final SimulatedStaff staff;
  private final Shift shift;
  private final Mishaps mishaps;
  private final LyingSpells liar;
  private final Relay relay;
  private final boolean witnessed;

  private final Set<Theme> themes = EnumSet.noneOf(Theme.class);
  private final Actions actions;
  private final Duties duties;
  private final Secrecy secrecy;
  private final Optional<BucketFiles> files;

  Simulation(long seed, @Nullable Consumer<String> trace) {
    this.seed = seed;
    world = new World(seed, trace);
    dice = world.dice().split();
    if (seed % 4 == 3) {
      themes.add(Theme.UPGRADE);
    }
    if (seed % 8 == 6) {
      themes.add(Theme.AUTHORITY_FAILOVERS);
    }
    site =
        SimulatedServers.start(
            world,
            themes.contains(Theme.UPGRADE) ? Level.FLOOR : Level.NEWEST,
            themes.contains(Theme.AUTHORITY_FAILOVERS));
    if (seed % 7 == 4) {
      themes.add(Theme.SUCCESSION);
      site.authority().makeRoot();
    }
    if (seed % 9 == 5) {
      themes.add(Theme.ARCHIVES);
      keepArchiving();
    }
    // A ward of over 32 changes its keys in another way.
    staff = new SimulatedStaff(site, dice.oneIn(25) ? dice.between(34, 38) : dice.between(2, 7));
    secrecy = new Secrecy(site, staff);
    actions = new Actions(world, staff, secrecy);
    relay = dice.oneIn(8) ? Relay.FORKING : dice.oneIn(3) ? Relay.LYING : Relay.HONEST;
    witnessed = relay == Relay.FORKING || !dice.oneIn(5);
    duties = new Duties(site.authority(), staff, actions);
    shift = new Shift(site, staff, actions, duties, !witnessed);
    boolean mayBeLong = witnessed && staff.users().size() < 8;
    draw(Theme.RESTORES, 3, witnessed && relay != Relay.FORKING);
    draw(Theme.THEFT, 2, relay == Relay.LYING);
    draw(Theme.DISHONEST_RACER, 4, true);
    draw(Theme.LONG_HISTORY, 12, mayBeLong);
    draw(Theme.BACKLOG, 30, mayBeLong);
    mishaps = new Mishaps(site, staff.devices());
    liar = new LyingSpells(site, staff);
    if (seed % 5 == 2 && relay != Relay.FORKING) {
      themes.add(Theme.BUCKET);
      files = Optional.of(new BucketFiles(site, staff, actions, themes.contains(Theme.RESTORES)));
    } else {
      files = Optional.empty();
    }
  }

  private void keepArchiving() {
    site.authority().archiveRevocations();
    world.after(Duration.ofMillis(500), this::keepArchiving);
  }

  private void draw(Theme theme, int oneIn, boolean possible) {
    if (dice.oneIn(oneIn) && possible) {
      themes.add(theme);
    }
  }

  Result run() {
    work();
    Judgement judgement = settleAndJudge(false);
    if (judgement.passed() && relay != Relay.FORKING) {
      secrecy.onSettled();
      new Silence(site, staff).require();
      shift.everyoneWrites();
      judgement = settleAndJudge(true);
    }
    return new Result(seed, toString(), judgement, world.digest());
  }

  @Override
  public String toString() {
    return "%s, %d devices, %s relay; %s; %s; %s"
        .formatted(site, staff.devices().size(), relay, themes, shift, mishaps);
  }

  List<Observation> events() {
    return world.events();
  }

  private void work() {
    if (!witnessed) {
      world.recordFault("no witness can be reached, now or later");
      site.witnesses().forEach(witness -> witness.machine().unplug());
    }
    shift.openWard();
    world.runUntil(() -> !staff.sister().recorder().heardOf().isEmpty(), PATIENCE);
    Thief thief = themes.contains(Theme.THEFT) ? new Thief(site, staff, actions, secrecy) : null;
    shift.greet();
    world.runFor(Duration.ofMillis(700));
    if (thief != null) {
      liar.ignoreRevocations();
      thief.use(shift.steal());
    }
    if (themes.contains(Theme.BACKLOG)) {
      shift.buildBacklog((int) dice.spread(1200, DeviceListener.LOOK_BACK));
    }
    shift.begin(themes.contains(Theme.LONG_HISTORY));
    DishonestRacer racer = new DishonestRacer(site, staff);
    if (themes.contains(Theme.DISHONEST_RACER)) {
      racer.begin();
    }
    mishaps.begin();
    files.ifPresent(BucketFiles::begin);
    if (themes.contains(Theme.UPGRADE)) {
      Upgrade.begin(site, world.dice().split());
    }
    AuthorityFailovers failovers = new AuthorityFailovers(site);
    if (themes.contains(Theme.AUTHORITY_FAILOVERS)) {
      failovers.begin(world.dice().split());
    }
    KeyReplacements replacements = new KeyReplacements(site, staff.devices());
    if (themes.contains(Theme.SUCCESSION)) {
      replacements.begin(world.dice().split());
    }
    Relistings relistings = new Relistings(site);
    if (witnessed) {
      relistings.begin();
    }
    if (relay == Relay.LYING) {
      liar.begin();
    }
    world.runFor(dice.millis(1000, 10_000));
    Fork fork = relay == Relay.FORKING ? new Fork(site, staff, dice.split()) : null;
    world.runFor(dice.millis(2000, 15_000));
    Duration recovery = RECOVERY.plus(themes.contains(Theme.RESTORES) ? restore() : Duration.ZERO);
    racer.end();
    if (fork != null) {
      fork.end();
      shift.continueAfterFork();
    }
    liar.end();
    files.ifPresent(BucketFiles::end);
    shift.calmDown();
    relistings.end();
    failovers.end();
    replacements.end();
    mishaps.heal();
    world.record(new Observation.Healed(world.millis(), recovery.toMillis(), BOUND.toMillis()));
    // Traffic can starve a sender, but it also hides a lost push.
    if (dice.oneIn(4)) {
      world.runFor(recovery.plus(dice.millis(3000, 20_000)));
    }
    shift.end();
  }

  /** Gives how much longer a send may now wait: in each closed part, for what nobody hands back. */
  private Duration restore() {
    int count = dice.nextBoolean() ? 1 : dice.between(2, 3);
    Restores restores = new Restores(site, staff, actions, duties, secrecy);
    for (int left = count; left > 0; left--) {
      restores.goThroughOne();
    }
    restores.end();
    return Duration.ofMillis(Intake.OVERDUE_MILLIS).multipliedBy(count);
  }

  private Judgement settleAndJudge(boolean allHaveWritten) {
    // Devices also write by themselves, and the record must end with all of that.
    ChainAudit audit;
    long before;
    int tries = 0;
    do {
      settle();
      before = entriesOnDevices();
      readAll();
      audit = new ChainAudit(site, staff.sister().certificate(), staff.conversations());
      world.runUntil(audit::isDone, PATIENCE);
      if (audit.isDone() && files.isPresent()) {
        files.get().fetchAll(audit.chains().keySet(), audit.erasures());
      }
      letExchangesEnd();
    } while (entriesOnDevices() != before && ++tries < MOST_TRIES);
    staff.unrevoked().forEach(device -> device.recorder().describe());
    staff.devices().forEach(device -> device.recorder().noteSuccessors());
    recordDoubts();
    if (audit.isDone()) {
      if (allHaveWritten) {
        new Lapses(site, audit).record();
      }
      audit.outcomes().forEach(this::recordReplacedKeeper);
      secrecy.findLeaks(audit);
      world.record(new Observation.Ended(world.millis()));
    }
    return Judgement.of(new EventIndex(world.events()));
  }

  /**
   * Someone who was added after a restore may hold the successor, and still fetch what it cites.
   */
  private void letExchangesEnd() {
    int before;
    int seconds = 0;
    do {
      before = requestsOfDevices();
      world.runFor(Duration.ofSeconds(1));
    } while (requestsOfDevices() != before && ++seconds < LAST_EXCHANGE_SECONDS);
  }

  private int requestsOfDevices() {
    return staff.devices().stream().mapToInt(SimulatedDevice::requests).sum();
  }

  private void recordReplacedKeeper(ConversationId id, Access access) {
    access
        .charter()
        .guest()
        .filter(guest -> !site.authority().wasKeeperAt(guest, world.millis()))
        .map(guest -> new Observation.Replaced(world.millis(), Texts.prefix(id), guest.name()))
        .ifPresent(world::record);
  }

  /** The sister has every key, and gives it to any member whom she does not doubt. */
  private void recordDoubts() {
    List<Integer> closed = site.relay().shards(true);
    for (View view : staff.sister().views()) {
      if (closed.contains(view.id().shard())) {
        if (staff.unrevoked().stream()
            .flatMap(it -> it.view(view.id()).stream())
            .allMatch(it -> it.keyring().keys().isEmpty())) {
          world.record(new Observation.Keyless(world.millis(), Texts.prefix(view.id())));
        }
        view.roster().cutoffs().unconfirmed().stream()
            .sorted()
            .forEach(
                user ->
                    world.record(
                        new Observation.Doubted(
                            world.millis(), Texts.prefix(view.id()), user.name())));
      }
    }
  }

  private void settle() {
    world.runFor(Duration.ofSeconds(3));
    if (relay == Relay.FORKING) {
      world.runFor(PATIENCE);
    } else {
      world.runUntil(this::hasSettled, themes.contains(Theme.RESTORES) ? PAST_EXPIRY : PATIENCE);
    }
  }

  private void readAll() {
    world.record(new Observation.Rereading(world.millis()));
    staff.devices().forEach(device -> device.recorder().rewind());
    if (relay == Relay.FORKING) {
      // A frozen conversation may never be read to its end.
      long before;
      do {
        before = entriesReadBack();
        world.runUntil(this::readBack, Duration.ofSeconds(2));
      } while (entriesReadBack() > before);
    } else {
      world.runUntil(this::readBack, PATIENCE);
    }
    staff.devices().forEach(device -> device.run(device.recorder()::readHeads));
  }

  private long entriesReadBack() {
    return staff.devices().stream()
        .flatMapToLong(
            it -> staff.conversations().stream().mapToLong(it.recorder()::readBackThrough))
        .sum();
  }

  private long entriesOnDevices() {
    return staff.conversations().stream().mapToLong(id -> newestIndex(id) + 1).sum();
  }

  private long newestIndex(ConversationId id) {
    return staff.devices().stream()
        .flatMap(device -> device.view(id).stream())
        .mapToLong(view -> view.head().index())
        .max()
        .orElse(0);
  }

  /** It only looks into the devices' stores, since a question might wake one that is stuck. */
  private boolean hasSettled() {
    shift.confirmMembers();
    return staff.unrevoked().stream().noneMatch(device -> device.recorder().hasUndecided())
        && staff.conversations().stream().allMatch(this::isEverywhere);
  }

  private boolean isEverywhere(ConversationId id) {
    long newest = newestIndex(id);
    return membersOf(id).stream()
        .allMatch(
            device ->
                device
                    .view(id)
                    .filter(it -> it.shown() == newest && !it.isUnfinished())
                    .isPresent());
  }

  private List<SimulatedDevice> membersOf(ConversationId id) {
    View known = staff.sister().view(id).orElse(View.empty(id));
    return staff.unrevoked().stream()
        .filter(device -> device.equals(staff.sister()) || known.access().isMember(device.user()))
        .toList();
  }

  /** Gives whether every member's device has shown all that it holds. */
  private boolean readBack() {
    shift.confirmMembers();
    boolean done = true;
    for (ConversationId id : staff.conversations()) {
      for (SimulatedDevice device : membersOf(id)) {
        long shown = device.view(id).map(View::shown).orElse(-1L);
        if (device.recorder().readBackThrough(id) < shown) {
          device.run(core -> device.recorder().readBack(core, id));
          done = false;
        }
      }
    }
    return done;
  }
}
