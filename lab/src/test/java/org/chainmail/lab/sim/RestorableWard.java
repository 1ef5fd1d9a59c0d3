package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Content;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.content.ConversationReading;
import org.chainmail.device.content.Parts;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.lab.sim.servers.SimulatedRelay;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Limits;

/** A ward whose history may lie in several parts, and the ways of reading it. */
class RestorableWard extends SimulatedWard {
  static final SendOptions PATIENT = SendOptions.DEFAULT.withExpiry(Duration.ofHours(6));

  private final Map<Integer, Integer> closed = new HashMap<>();

  RestorableWard(long seed) {
    super(seed);
  }

  RestorableWard(long seed, Level level) {
    super(seed, level);
  }

  void post(SimulatedDevice device, Content content) {
    post(device, ward, content, PATIENT);
  }

  void post(SimulatedDevice device, ConversationId part, Content content, SendOptions options) {
    SendWatcher watcher =
        new SendWatcher() {
          @Override
          public void onSettled(Outcome outcome) {
            outcomes.add(outcome);
          }
        };
    device.run(it -> it.conversation(part).send(content.toPayload(), options, watcher));
    settle();
  }

  /** So many that a new device joins at a checkpoint, and lacks all that came before them. */
  void fill() {
    sister.run(
        it ->
            IntStream.range(0, DeviceListener.LOOK_BACK + 2 * Limits.CHECKPOINT_INTERVAL)
                .forEach(
                    _ ->
                        it.conversation(ward)
                            .send(Content.of("obs").toPayload(), PATIENT, SendWatcher.NONE)));
    IntStream.range(0, 6).forEach(_ -> settle());
  }

  /** It loses nothing, and nobody has yet written since. */
  void restoreNewestPart() {
    SimulatedRelay relay = site.relay();
    int shard = partsOn(sister).getLast().shard();
    List<Long> backup = relay.backUp();
    relay.nodes().forEach(node -> node.machine().kill());
    relay.restore(shard, backup.get(shard));
    relay.addShard();
    relay.nodes().forEach(SimulatedNode::start);
    settle();
    closed.put(shard, 0);
    closed.replaceAll((_, _) -> relay.shardCount() - 1);
    site.authority().announceRestore(Map.copyOf(closed));
    settle();
  }

  void restoreAndGoOn() {
    restoreNewestPart();
    post(sister, Content.of("we go on"));
    settle();
  }

  List<ConversationId> partsOn(SimulatedDevice device) {
    return now(device, it -> it.conversation(ward).history().parts());
  }

  /** Without letting the device fetch anything. */
  <T> T now(SimulatedDevice device, Function<DeviceCore, T> query) {
    List<T> answer = new ArrayList<>();
    device.run(it -> answer.add(query.apply(it)));
    world.runFor(Duration.ofMillis(200));
    return answer.getFirst();
  }

  <T> T await(SimulatedDevice device, BiConsumer<DeviceCore, Callback<T>> command) {
    List<Object> ends = new ArrayList<>();
    List<T> answer = new ArrayList<>();
    device.run(it -> command.accept(it, Callback.of(answer::add, ends::add)));
    for (int i = 0; i < 1200 && answer.isEmpty() && ends.isEmpty(); i++) {
      world.runFor(Duration.ofMillis(50));
    }
    assertThat(answer).as("failures: %s", ends).hasSize(1);
    return answer.getFirst();
  }

  byte[] whole(SimulatedDevice device, Function<DeviceCore, Parts> start) {
    Parts file = now(device, start);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    while (!file.isWhole()) {
      out.writeBytes(await(device, (_, part) -> file.next(part)));
    }
    return out.toByteArray();
  }

  /** Those of every part that the device holds, without the filling. */
  List<Message> held(SimulatedDevice device) {
    return now(
        device,
        it ->
            it.conversation(ward).history().parts().stream()
                .map(part -> it.conversation(part).history())
                .flatMap(
                    part ->
                        Item.messagesIn(
                            part.between(part.summary().oldest(), part.summary().shown()))
                            .stream())
                .filter(message -> !words(message).equals("obs"))
                .toList());
  }

  Message held(SimulatedDevice device, String words) {
    return held(device).stream().filter(it -> words(it).equals(words)).findAny().orElseThrow();
  }

  static String words(Message message) {
    return message.content().map(Content::text).orElse("");
  }

  static ConversationReading reading(DeviceCore device, ConversationId part) {
    return new ConversationReading(
        device.signer().certificate().subject(), device.conversation(part).history());
  }

  /** As a reader has them who begins at that message. */
  Annotations from(Message message, SimulatedDevice device) {
    ConversationId part = message.conversation();
    return now(
        device,
        it ->
            reading(it, part)
                .annotationsSince(message.index(), it.conversation(part).history().summary()));
  }
}
