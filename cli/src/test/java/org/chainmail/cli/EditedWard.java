package org.chainmail.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Payload;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.OtherReport;
import org.chainmail.client.content.OutgoingFile;
import org.chainmail.client.content.Patient;
import org.chainmail.client.content.ReportLabel;
import org.chainmail.device.ConversationHistory;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.content.ConversationReading;
import org.chainmail.device.content.Parts;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.frames.identity.TrustAnchor;
import org.chainmail.lab.sim.devices.SentWraps;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.lab.sim.servers.SimulatedRelay;
import org.chainmail.lab.sim.servers.SimulatedServers;
import org.chainmail.lab.sim.world.Dice;
import org.chainmail.lab.sim.world.Machine;
import org.chainmail.lab.sim.world.World;
import org.chainmail.page.PageService;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.UserId;

/**
 * A simulated ward, under a legal hold, in which a doctor corrects, retags and withdraws at random
 * from two devices that are often offline. A laboratory's reports list one another. It is restored
 * half way.
 */
final class EditedWard {
  private static final int STEPS = 20;
  private static final SendOptions PATIENT = SendOptions.DEFAULT.withExpiry(Duration.ofHours(6));

  /** One message, and what the keeper's device says of it. */
  record Read(Message message, Annotations annotations) {}

  final ConversationId id;
  private final World world;
  private final SimulatedServers site;
  private final SimulatedDevice keeper;
  private final Dice dice;
  private final PageService page;

  EditedWard(long seed) {
    world = new World(seed, null);
    dice = world.dice().split();
    site = SimulatedServers.start(world, Level.NEWEST);
    keeper = enrol("records");
    SimulatedDevice nurse = enrol("nurse");
    List<SimulatedDevice> doctors = List.of(enrol("doctor"), enrol("doctor"));
    SimulatedDevice lab = enrol("lab");
    site.authority().nameKeeper(Optional.of(keeper.user()), false);
    settle();
    NewConversation plan = NewConversation.of("Ward 7", List.of(new UserId("doctor"), lab.user()));
    nurse.run(it -> it.found(plan, it.newSendId(), SendWatcher.NONE));
    settle();
    id = nurse.recorder().heardOf().iterator().next();
    keeper.run(
        it -> it.conversation(id).change(new Control.Hold(true), it.newSendId(), SendWatcher.NONE));
    List<Attachment> files =
        IntStream.rangeClosed(0, STEPS).mapToObj(number -> upload(nurse, number)).toList();
    for (int step = 0; step < STEPS; step++) {
      SimulatedDevice author = dice.oneIn(8) ? nurse : dice.pick(doctors);
      write(author, step, files.get(step));
      if (step % 6 == 1) {
        report(lab, step);
      }
      if (step == STEPS / 2) {
        restore();
        write(nurse, STEPS, files.getLast());
      }
      dice.pick(doctors).run(dice.nextBoolean() ? DeviceCore::suspend : DeviceCore::resume);
      settle();
    }
    doctors.forEach(device -> device.run(DeviceCore::resume));
    world.runFor(Duration.ofMinutes(1));
    page = await(keeper, (it, result) -> result.accept(new PageOnDevice(keeper).start(it)));
  }

  private SimulatedDevice enrol(String user) {
    Machine machine = new Machine(world, user + dice.nextInt(1 << 30), Machine.Uplink.DATA_CENTRE);
    SimulatedDevice device = new SimulatedDevice(site, machine, new UserId(user), new SentWraps());
    device.start();
    return device;
  }

  /** A file holds its own name. */
  private Attachment upload(SimulatedDevice device, int number) {
    String name = "chart" + number;
    OutgoingFile file = new OutgoingFile(name, "text/plain", name.getBytes(UTF_8));
    return await(device, (it, result) -> it.conversation(id).chunks().upload(file, result));
  }

  private void write(SimulatedDevice author, int step, Attachment file) {
    List<Read> held = readOn(author);
    Content content = Content.of("dose " + step);
    content = dice.oneIn(3) ? content.with(file) : content;
    content = dice.oneIn(3) ? content.about(new Patient("Patient " + step, "n" + step)) : content;
    content = dice.oneIn(8) ? content.asUrgent() : content;
    if (!held.isEmpty() && !dice.oneIn(5)) {
      Message cited = dice.pick(held).message;
      if (!cited.author().equals(author.user())) {
        content = content.citing(Citation.of(Citation.Kind.CORRECTION, cited));
      } else {
        content = dice.oneIn(6) ? Content.withdrawing(cited) : content.correcting(cited);
      }
    }
    Payload payload = content.toPayload();
    author.run(it -> it.conversation(id).send(payload, PATIENT, SendWatcher.NONE));
    settle();
  }

  /** Each lists those before it, and one that went to another ward. */
  private void report(SimulatedDevice lab, int step) {
    ReportLabel own = labelOf("report " + step);
    List<OtherReport> others = new ArrayList<>();
    others.add(new OtherReport(own, labelOf("report 5"), true, Optional.empty()));
    for (Read each : readOn(lab)) {
      if (each.message.author().equals(lab.user())) {
        ReportLabel label = labelOf(each.message.content().orElseThrow().text());
        others.add(
            new OtherReport(own, label, false, Optional.of(OtherReport.Posted.of(each.message))));
      }
    }
    Payload payload = Content.of("report " + step).listing(others).toPayload();
    lab.run(it -> it.conversation(id).send(payload, PATIENT, SendWatcher.NONE));
    settle();
  }

  private static ReportLabel labelOf(String report) {
    int step = Integer.parseInt(report.substring("report ".length()));
    return new ReportLabel(
        List.of(ReportLabel.Status.values()).get(step % 5), "2027-01-08 10:%02d".formatted(step));
  }

  private void restore() {
    SimulatedRelay relay = site.relay();
    List<Long> backup = relay.backUp();
    relay.nodes().forEach(node -> node.machine().kill());
    relay.restore(id.shard(), backup.get(id.shard()));
    relay.addShard();
    relay.nodes().forEach(SimulatedNode::start);
    settle();
    site.authority().announceRestore(Maps.toMap(relay.shards(true), _ -> relay.shardCount() - 1));
    settle();
  }

  private void settle() {
    world.runFor(Duration.ofSeconds(10));
  }

  byte[] anchor() {
    return new TrustAnchor(site.authority().key().publicKey(), new byte[1]).encode();
  }

  List<Read> read() {
    return readOn(keeper);
  }

  private List<Read> readOn(SimulatedDevice device) {
    return await(
        device,
        (it, result) -> {
          List<Read> all = new ArrayList<>();
          for (ConversationId part : it.conversation(id).history().parts()) {
            ConversationHistory history = it.conversation(part).history();
            Annotations annotations =
                new ConversationReading(device.user(), history)
                    .annotationsSince(0, history.summary());
            Item.messagesIn(history.between(0, history.summary().shown()))
                .forEach(message -> all.add(new Read(message, annotations)));
          }
          result.accept(all);
        });
  }

  /** What the keeper's page is given to draw a stretch that starts with a message. */
  String pageFrom(Message message) {
    String target =
        "conversations/%s/page?from=%d&through=%d"
            .formatted(message.conversation(), message.index(), message.index() + 50);
    return await(keeper, (_, result) -> PageOnDevice.get(page, target, result));
  }

  /** As the keeper makes it. */
  byte[] file(Function<DeviceCore, Parts> start) {
    Parts file = await(keeper, (it, result) -> result.accept(start.apply(it)));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    while (!file.isWhole()) {
      out.writeBytes(await(keeper, (_, part) -> file.next(part)));
    }
    return out.toByteArray();
  }

  private <T> T await(SimulatedDevice device, BiConsumer<DeviceCore, Callback<T>> command) {
    List<Object> failures = new ArrayList<>();
    List<T> answer = new ArrayList<>();
    device.run(it -> command.accept(it, Callback.of(answer::add, failures::add)));
    for (int i = 0; i < 1200 && answer.isEmpty() && failures.isEmpty(); i++) {
      world.runFor(Duration.ofMillis(50));
    }
    assertThat(answer).as("failures: %s", failures).hasSize(1);
    return answer.getFirst();
  }
}
