package org.chainmail.lab.chaos;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.chainmail.cluster.Server;
import org.chainmail.cluster.Waiting;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.lab.chaos.devices.CrashableDevices;
import org.chainmail.lab.chaos.faults.Disks;

/** Carries out one fault, with its victims and timings drawn from a seed. The caller heals it. */
final class Nemesis {
  /** The processes whose clocks may jump: one of each kind. */
  static final List<String> SKEWED = List.of("n1", "host1", "w1", "authority");

  private static final List<Duration> SKEWS =
      List.of(Duration.ofSeconds(5), Duration.ofMinutes(10), Duration.ofHours(2));

  private static final Duration LONG_SILENCE = Duration.ofSeconds(10);
  private static final int MOST_SHARDS = 8;
  private static final Duration FULL_DISK_LIMIT = Duration.ofSeconds(5);

  private final Rig rig;
  private final Random random;

  Nemesis(Rig rig, long seed) {
    this.rig = rig;
    this.random = new Random(seed);
  }

  void strike(FaultKind fault) throws IOException, InterruptedException {
    rig.note(fault.name());
    switch (fault) {
      case KILL -> rig.kill(List.of(anyLeader()));
      case KILL_MAJORITY -> killMajority();
      case KILL_ALL -> killAll();
      case FREEZE -> rig.freeze(anyLeader());
      case HUNG_DISK -> hangDisk(random.nextBoolean() ? anyLeader() : any(rig.servers()));
      case ISOLATE_LEADER -> rig.isolate(anyLeader());
      case UNPLUG -> rig.unplug(anyLeader());
      case ONE_WAY_CUT -> cutOneWay(anyLeader());
      case CUT_ONE_LINK -> cutOneLink(anyLeader());
      case FULL_PARTITION -> rig.nodes().forEach(rig::isolate);
      case DELAY -> delay(anyLeader());
      case CLOCK_SKEW -> skew();
      case OLD_DISK -> rollBackDisk();
      case WIPED_DISK -> damageDisk(settledVictim(), this::wipe);
      case FLIPPED_BIT -> damageDisk(settledVictim(), d -> "flip " + Disks.flipBit(d, random));
      case TRUNCATED_FILE -> damageDisk(settledVictim(), d -> "cut " + Disks.truncate(d, random));
      case FULL_DISK -> fillDisk(anyLeader());
      case GROW -> grow();
      case SHRINK -> shrink();
      case REPLACE -> replace();
      case ADD_SHARD -> addShard();
      case ROLLING_RESTART -> restartInTurn();
      case KILL_WITNESS -> rig.kill(rig.cluster().witnesses());
      case KILL_AUTHORITY -> killAuthority();
      case CRASH_DEVICES -> crashDevices(any(Rig.HOSTS));
      case RESTORE_DEVICE -> restoreDevice();
      case ZONE_LOSS -> loseZone(rig.zone(anyLeader().zone()));
      case SITE_LOSS -> loseSite(rig.site(anyLeader().zone()));
      case SECOND_RESTART -> restartBesideSilentNode();
    }
    hold();
  }

  /** From less than it takes to notice a failure, to past the longer timeouts now and then. */
  void hold() throws InterruptedException {
    Thread.sleep(random.nextInt(200, random.nextInt(8) == 0 ? 7000 : 2000));
  }

  private void killMajority() {
    List<Server> nodes = rig.nodes();
    rig.kill(rig.others(any(nodes)));
    rig.declareCutOff(nodes);
  }

  private void loseZone(List<Server> zone) {
    if (random.nextBoolean()) {
      rig.kill(zone);
    } else {
      zone.forEach(rig::unplug);
    }
  }

  private void loseSite(List<Server> site) {
    if (random.nextBoolean()) {
      rig.kill(site);
    } else {
      rig.cutOff(site);
    }
  }

  /** Of three hosts, any one, two or all. */
  private void killAuthority() {
    List<Server> hosts = new ArrayList<>(rig.cluster().authorities());
    Collections.shuffle(hosts, random);
    rig.kill(hosts.size() == 1 ? hosts : hosts.subList(random.nextInt(hosts.size()), hosts.size()));
  }

  private void killAll() {
    boolean devicesToo = random.nextBoolean();
    rig.kill(random.nextBoolean() ? rig.servers() : rig.nodes());
    if (devicesToo) {
      Rig.HOSTS.forEach(this::crashDevices);
    }
  }

  private void cutOneWay(Server node) {
    boolean deaf = random.nextBoolean();
    List<String> others = new ArrayList<>(Rig.names(rig.others(node)));
    if (random.nextBoolean()) {
      others.addAll(Rig.HOSTS);
    }
    rig.note(node + (deaf ? " cannot hear " : " cannot be heard by ") + others);
    for (String other : others) {
      rig.network().cutOneWay(deaf ? other : node.name(), deaf ? node.name() : other);
    }
    if (deaf) {
      rig.declareCutOff(List.of(node));
    }
  }

  private void cutOneLink(Server node) {
    Server other = any(rig.others(node));
    rig.note("cut the link between " + node + " and " + other);
    rig.network().cut(node.name(), List.of(other.name()));
  }

  private void delay(Server node) {
    Duration delay = Duration.ofMillis(random.nextInt(20, 400));
    List<String> others = new ArrayList<>(Rig.names(rig.others(node)));
    others.addAll(Rig.HOSTS);
    rig.note("delay the traffic of " + node + " by " + delay);
    rig.network().delay(node.name(), others, delay);
  }

  private void skew() throws IOException {
    rig.skew(any(SKEWED), any(SKEWS).multipliedBy(random.nextBoolean() ? 1 : -1));
  }

  private void rollBackDisk() throws IOException, InterruptedException {
    Server victim = settledVictim();
    rig.copyDisk(victim, rig.image());
    hold();
    damageDisk(
        victim,
        disk -> {
          Disks.copy(rig.image(), disk);
          return "put back the copy made while it was frozen";
        });
  }

  /**
   * One node is silent for long enough to be shunned. A second then restarts, perhaps on an old or
   * empty disk, and every shard must be led again before the first is let back.
   */
  private void restartBesideSilentNode() throws IOException, InterruptedException {
    Server second = settledVictim();
    Server first = any(rig.others(second));
    rig.copyDisk(second, rig.image());
    switch (random.nextInt(3)) {
      case 0 -> rig.kill(List.of(first));
      case 1 -> rig.freeze(first);
      default -> rig.unplug(first);
    }
    Thread.sleep(LONG_SILENCE);
    rig.kill(List.of(second));
    switch (random.nextInt(3)) {
      case 0 -> rig.note("on " + second + ": " + wipe(second.dataDir()));
      case 1 -> {
        Disks.copy(rig.image(), second.dataDir());
        rig.note("on " + second + ": put back the copy made before the silence");
      }
      default -> {}
    }
    rig.start(second);
    rig.awaitServing(second);
  }

  private String wipe(Path disk) throws IOException {
    Disks.delete(disk);
    Files.createDirectory(disk);
    return "wipe";
  }

  /**
   * Half of the time this also sets the trap that makes a forgetful replica dangerous: one node
   * lags, and the others that hold what it lacks are down when the victim returns.
   */
  private void damageDisk(Server victim, Damage damage) throws IOException, InterruptedException {
    List<Server> doomed = List.of(victim);
    if (random.nextBoolean()) {
      Server laggard = any(rig.others(victim));
      rig.isolate(laggard);
      hold();
      doomed = rig.others(laggard);
    }
    rig.kill(doomed);
    rig.note("on " + victim + ": " + damage.inflict(victim.dataDir()));
    rig.healNetwork();
    if (doomed.size() > 1) {
      rig.start(victim);
      victim.awaitListening(Ward.PATIENCE);
      hold();
    }
  }

  private interface Damage {
    /** Says what it did. */
    String inflict(Path disk) throws IOException;
  }

  private void hangDisk(Server server) throws InterruptedException {
    rig.hangDisk(server);
    Thread.sleep(LONG_SILENCE);
  }

  private void fillDisk(Server node) throws InterruptedException {
    rig.expectExit(node);
    boolean filled = node.pid().isPresent() && Disks.fill(node.pid().getAsLong());
    rig.note(filled ? "fill the disk of " + node : "no full disk: prlimit is not available");
    if (filled && !Waiting.until(FULL_DISK_LIMIT, () -> !node.isUp())) {
      rig.note(node + " is still running, perhaps with nothing to write");
    }
    rig.kill(List.of(node));
  }

  /** Returns while replicas are still moving, so the next fault may catch them at it. */
  private void grow() {
    rig.awaitSettled();
    if (!rig.spares().isEmpty()) {
      rig.grow();
    }
  }

  private void shrink() {
    Server victim = settledVictim();
    if (rig.nodes().size() > rig.shape().replicas()) {
      rig.drain(victim);
    }
  }

  private void replace() {
    Server victim = settledVictim();
    if (!rig.spares().isEmpty()) {
      rig.replace(victim);
    }
  }

  private void addShard() {
    rig.awaitSettled();
    int wanted = Math.min(MOST_SHARDS, rig.cluster().status().getShardsCount() + 1);
    rig.operator().command(ClusterCommand.newBuilder().setGrowToShards(wanted).build());
  }

  private void restartInTurn() {
    for (Server node : rig.nodes()) {
      rig.awaitSettled();
      rig.restart(node);
    }
  }

  private void crashDevices(String host) {
    rig.note("kill " + host);
    rig.ward().fleet().crash(host);
  }

  private void restoreDevice() throws IOException, InterruptedException {
    CrashableDevices fleet = rig.ward().fleet();
    String host = any(fleet.hosts());
    List<String> devices =
        fleet.devicesOn(host).stream().filter(_ -> random.nextInt(3) == 0).toList();
    crashDevices(host);
    for (String device : devices) {
      fleet.copy(device);
    }
    fleet.restart(host);
    Thread.sleep(random.nextInt(2000, 4000)); // Long enough to start, and to send again.
    crashDevices(host);
    rig.note("restore " + devices);
    for (String device : devices) {
      fleet.restore(device);
    }
  }

  /** Only one disk may be in doubt at a time, so the last one must have been refilled. */
  private Server settledVictim() {
    rig.awaitSettled();
    return any(rig.nodes());
  }

  /** Or any node, if the shard has no leader. Both are drawn, so later draws stay the same. */
  private Server anyLeader() {
    Server fallback = any(rig.nodes());
    return rig.operator().leaderOf(random.nextInt(Integer.MAX_VALUE)).orElse(fallback);
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
