package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.chainmail.client.Alarm;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.OutgoingFile;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;

/** Colleagues who write and go offline at random, and a record of what they were told is saved. */
final class BusyStaff implements AutoCloseable {
  private static final List<String> USERS = List.of("ada", "ben", "cleo", "dan");
  private static final SendOptions PATIENT = SendOptions.DEFAULT.withExpiry(Duration.ofHours(1));

  private record Line(ConversationId part, long index, Hash hash, String text) {}

  private record Pending(String user, ConversationId ward, String text, Send send) {}

  private final LocalCluster cluster;
  private final Path homes;
  private final RandomGenerator dice;
  private final Map<String, Device> online = new TreeMap<>();
  private final Queue<Alarm> alarms = new ConcurrentLinkedQueue<>();
  private final Map<ConversationId, List<Line>> saved = new LinkedHashMap<>();
  private final Map<String, byte[]> files = new HashMap<>();

  /** Only a ward that a device has read can be written to while its other holders are away. */
  private final Multimap<String, ConversationId> known = LinkedHashMultimap.create();

  private int messages;

  BusyStaff(LocalCluster cluster, Path homes, RandomGenerator dice) throws IOException {
    this.cluster = cluster;
    this.homes = homes;
    this.dice = dice;
    for (String user : USERS) {
      cluster.enroll(user, homes.resolve(user));
    }
  }

  /** Two at least stay. */
  void comeAndGo() {
    List<String> users = new ArrayList<>(USERS);
    Collections.shuffle(users, dice);
    int present = dice.nextInt(2, users.size() + 1);
    users.subList(0, present).forEach(this::open);
    users.stream()
        .skip(present)
        .filter(online::containsKey)
        .forEach(it -> online.remove(it).close());
    System.out.println("Online: " + online.keySet());
  }

  void allReturn() {
    USERS.forEach(this::open);
  }

  void work() {
    if (saved.isEmpty() || dice.nextInt(3) == 0) {
      found();
    }
    List<Pending> sends = new ArrayList<>();
    for (String user : online.keySet()) {
      known.get(user).stream()
          .filter(_ -> dice.nextInt(3) > 0)
          .forEach(it -> sends.add(write(user, it)));
    }
    for (Pending it : sends) {
      Conversation ward = online.get(it.user).conversation(it.ward);
      await()
          .atMost(Typed.PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(it.send.settled())
                      .as("%s in %s: %s", it.text, it.ward, get(ward.summary()).status())
                      .isDone());
      assertThat(get(it.send.settled()))
          .isInstanceOfSatisfying(
              Outcome.Saved.class,
              at ->
                  saved
                      .get(it.ward)
                      .add(new Line(at.receipt().conversation(), at.index(), at.hash(), it.text)));
    }
  }

  private void found() {
    Device founder = List.copyOf(online.values()).get(dice.nextInt(online.size()));
    List<UserId> others =
        USERS.stream().map(UserId::new).filter(user -> !user.equals(founder.user())).toList();
    get(founder.catchUp());
    ConversationId ward = get(founder.create("Ward " + saved.size(), others)).id();
    System.out.printf("%s founds %s%n", founder.user(), ward);
    saved.put(ward, new ArrayList<>());
    online.forEach(
        (user, device) -> {
          await()
              .atMost(Typed.PATIENCE)
              .until(() -> !get(device.conversation(ward).catchUp()).title().isEmpty());
          known.put(user, ward);
        });
  }

  private Pending write(String user, ConversationId id) {
    Conversation ward = online.get(user).conversation(id);
    Content content = Content.of("%d from %s".formatted(messages++, user));
    if (dice.nextInt(3) == 0) {
      byte[] scan = new byte[dice.nextInt(1, 400_000)];
      dice.nextBytes(scan);
      files.put(content.text(), scan);
      content = content.with(get(ward.upload(new OutgoingFile("scan", "application/dicom", scan))));
    }
    return new Pending(user, id, content.text(), content.sendTo(ward, PATIENT));
  }

  /** On every device, and on one that is enrolled only now. */
  void requireOneHistory() throws IOException {
    cluster.enroll("ada", homes.resolve("tablet"));
    open("tablet");
    saved.forEach(
        (ward, lines) ->
            await()
                .atMost(Typed.PATIENCE)
                .ignoreExceptions()
                .untilAsserted(
                    () -> {
                      List<Line> first = history("tablet", ward);
                      assertThat(first).containsExactlyInAnyOrderElementsOf(lines);
                      USERS.forEach(it -> assertThat(history(it, ward)).as(it).isEqualTo(first));
                    }));
    assertThat(alarms).isEmpty();
    System.out.printf("%d messages and %d files are whole%n", messages, files.size());
  }

  /** It fails if anything is missing, a file included. */
  private List<Line> history(String device, ConversationId ward) {
    List<Line> lines = new ArrayList<>();
    for (Optional<ConversationId> id = Optional.of(ward); id.isPresent(); ) {
      Conversation part = online.get(device).conversation(id.get());
      Summary summary = get(part.catchUp());
      assertThat(summary.status().alarms()).as("%s in %s", device, id).isEmpty();
      assertThat(summary.status().missing()).as("%s in %s", device, id).isEmpty();
      for (Message message : Item.messagesIn(get(part.before(Long.MAX_VALUE, Integer.MAX_VALUE)))) {
        String text = message.content().map(Content::text).orElse(message.legibility().name());
        lines.add(new Line(part.id(), message.index(), message.hash(), text));
        assertThat(
                message
                    .content()
                    .flatMap(Content::file)
                    .map(it -> get(part.download(it)))
                    .orElse(null))
            .as("the file of %s on %s", text, device)
            .isEqualTo(files.get(text));
      }
      id = summary.successor();
    }
    return lines;
  }

  private void open(String device) {
    DeviceListener listener =
        new DeviceListener() {
          @Override
          public void onAlarm(ConversationId conversation, Alarm alarm) {
            alarms.add(alarm);
          }
        };
    online.computeIfAbsent(device, _ -> Device.at(homes.resolve(device)).listener(listener).open());
  }

  private static <T> T get(CompletableFuture<T> future) {
    return future.copy().orTimeout(Typed.PATIENCE.toSeconds(), TimeUnit.SECONDS).join();
  }

  @Override
  public void close() {
    online.values().forEach(Device::suspend);
    online.values().forEach(Device::close);
  }
}
