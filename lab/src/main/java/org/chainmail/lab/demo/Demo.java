package org.chainmail.lab.demo;

import io.netty.channel.EventLoopGroup;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.chainmail.client.Alarm;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceHost;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.client.Status;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Waiting;
import org.chainmail.lab.liar.Lies;
import org.chainmail.lab.liar.LyingRelay;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.evidence.Audit;
import org.chainmail.protocol.evidence.Evidence;
import org.chainmail.wire.transport.Transport;

/** The story. Every line reports what a device showed, and it fails if a device shows otherwise. */
final class Demo implements AutoCloseable {
  private static final int NURSES = 20;
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final LocalCluster cluster;
  private final Path folder;
  private final Narrator narrator;
  private final EventLoopGroup group = Transport.newGroup("devices", 4);
  private final List<Device> devices = new ArrayList<>();

  Demo(LocalCluster cluster, Path folder, Narrator narrator) {
    this.cluster = cluster;
    this.folder = folder;
    this.narrator = narrator;
  }

  /** Returns the evidence file. */
  Path run() throws IOException {
    narrator.scene("Starting an authority, a witness and three relay nodes");
    cluster.start();
    DeviceHost host = new DeviceHost(group, cluster.trustAnchor());
    for (int i = 0; i <= NURSES; i++) {
      String user = i == 0 ? "doctor" : "nurse" + i;
      Path home = folder.resolve("devices").resolve(user);
      cluster.enroll(user, home);
      devices.add(Device.at(home).host(host).open());
    }
    Device doctor = devices.getFirst();
    List<Device> nurses = devices.subList(1, devices.size());
    ConversationId ward =
        get(doctor.create("Ward 7", nurses.stream().map(Device::user).toList())).id();
    narrator.say("A doctor and %d nurses are in Ward 7, each on a device of their own.", NURSES);

    race(nurses, ward);
    narrator.scene("An attacker takes over the relay, with a node's real keys");
    try (Takeover takeover =
        new Takeover(cluster, ward, get(doctor.conversation(ward).entries(0, 1000)))) {
      swap(takeover.relay(), doctor, nurses.get(0), ward);
      return audit(fork(takeover.relay(), nurses.get(1), nurses.get(2), ward));
    }
  }

  private void race(List<Device> nurses, ConversationId ward) {
    nurses.forEach(nurse -> get(nurse.conversation(ward).catchUp()));
    narrator.scene("Shift change: all " + nurses.size() + " nurses post at the same instant");
    long startNanos = System.nanoTime();
    List<Send> sends =
        nurses.stream().map(n -> n.conversation(ward).send(n.user() + " on shift")).toList();
    sends.forEach(Demo::awaitSaved);
    narrator.say(
        "All saved in %.2f s, with %.1f signatures a message.",
        Narrator.secondsSince(startNanos),
        sends.stream().mapToInt(Send::signatures).average().orElseThrow());
    await(
        "every device to show one order",
        () ->
            devices.stream().map(device -> texts(device, ward, NURSES)).distinct().count() == 1
                && texts(devices.getFirst(), ward, NURSES).size() == NURSES);
    narrator.say(
        "All %d devices show the same order, starting %s.",
        devices.size(), texts(devices.getFirst(), ward, NURSES).subList(0, 3));
  }

  private void swap(LyingRelay relay, Device doctor, Device nurse, ConversationId ward) {
    relay.withhold(ward, nurse.user());
    long give = awaitSaved(doctor.conversation(ward).send("give dose")).index();
    awaitSaved(doctor.conversation(ward).send("stop dose"));
    narrator.say("The doctor writes \"give dose\", and then \"stop dose\".");
    narrator.say("The relay swaps them for %s, so that \"give dose\" comes last.", nurse.user());
    relay.tamper(nurse.user(), Lies.atPair(give, List::reversed));
    relay.reunite(ward);
    await("the broken link", () -> status(nurse, ward).state() == Status.State.BROKEN_LINK);
    Alarm.BrokenLink alarm = (Alarm.BrokenLink) status(nurse, ward).alarms().getFirst();
    narrator.say(
        "%s: BROKEN LINK at entry %d, because %s.", nurse.user(), alarm.index(), alarm.reason());
    relay.tamper(nurse.user(), frame -> frame);
    await("the true order", () -> texts(nurse, ward, 1).equals(List.of("stop dose")));
    narrator.say(
        "The device takes only the true order, %s, and keeps the alarm.", texts(nurse, ward, 2));
  }

  private Evidence fork(LyingRelay relay, Device one, Device other, ConversationId ward) {
    narrator.scene("The relay forks the ward: two histories, each one a valid chain");
    List<Device> both = List.of(one, other);
    both.forEach(nurse -> get(nurse.conversation(ward).catchUp()));
    relay.fork(ward, other.user());
    long startNanos = System.nanoTime();
    Send first = one.conversation(ward).send("I gave bed 4 its dose");
    Send second = other.conversation(ward).send("Nobody has dosed bed 4, so I will");
    narrator.say(
        "%s sees entry %d: %s", one.user(), awaitSaved(first).index(), texts(one, ward, 1));
    narrator.say(
        "%s sees entry %d: %s", other.user(), awaitSaved(second).index(), texts(other, ward, 1));
    narrator.say("Neither does anything. Their devices pass heads through the witness.");
    for (Device nurse : both) {
      await("the fork", () -> status(nurse, ward).state() == Status.State.FORKED);
      narrator.say(
          "%s: FORKED after %.1f s. The ward is frozen.",
          nurse.user(), Narrator.secondsSince(startNanos));
    }
    return ((Alarm.Fork) status(one, ward).alarms().getLast()).evidence();
  }

  private Path audit(Evidence evidence) throws IOException {
    narrator.scene("An auditor checks the evidence offline, with only the authority's public key");
    Path file = Files.write(folder.resolve("fork.evidence"), evidence.encode());
    byte[] bytes = Files.readAllBytes(file);
    Audit audit = new Audit(cluster.trustAnchor().newTrust(Ed25519.portable()), _ -> false);
    if (!(audit.check(new ByteArrayInputStream(bytes)) instanceof Audit.ProvenFork proven)) {
      throw new IllegalStateException("the evidence did not verify");
    }
    narrator.say("PROVED, from %,d bytes: %s", bytes.length, proven.evidence().describe());
    bytes[bytes.length - 2] ^= 1;
    if (!(audit.check(new ByteArrayInputStream(bytes)) instanceof Audit.Invalid invalid)) {
      throw new IllegalStateException("altered evidence verified");
    }
    narrator.say("With one bit changed it proves nothing, because %s.", invalid.reason());
    return file;
  }

  @Override
  public void close() {
    devices.forEach(Device::close);
    Transport.shutDown(group);
  }

  private static Status status(Device device, ConversationId ward) {
    return get(device.conversation(ward).summary()).status();
  }

  private static List<String> texts(Device device, ConversationId ward, int count) {
    return get(device.conversation(ward).last(count)).stream()
        .flatMap(message -> message.text().stream())
        .toList();
  }

  private static Outcome.Saved awaitSaved(Send send) {
    Outcome outcome = get(send.settled());
    if (outcome instanceof Outcome.Saved saved) {
      return saved;
    }
    throw new IllegalStateException("a message was not saved: " + outcome);
  }

  private static void await(String what, BooleanSupplier condition) {
    if (!Waiting.until(PATIENCE, condition)) {
      throw new IllegalStateException("waited " + PATIENCE.toSeconds() + " s for " + what);
    }
  }

  private static <T> T get(CompletableFuture<T> future) {
    return future.copy().orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS).join();
  }
}
