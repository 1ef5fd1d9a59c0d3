package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.messages;
import static org.chainmail.lab.client.Hospital.refused;
import static org.chainmail.lab.client.Hospital.saved;
import static org.chainmail.lab.client.Hospital.texts;
import static org.chainmail.lab.client.Hospital.withoutWitness;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Conversation;
import org.chainmail.client.Credentials;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceFolder;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.Send;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.sqlite.SqliteStore;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.MemoryStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Crashes, restores and second processes, on real device folders. */
class CrashTest {
  @RegisterExtension final Hospital hospital = new Hospital();
  @TempDir Path folder;

  @Test
  void crashAtEachStepOfASendLeavesItSavedOnceAndInOrder() throws Exception {
    Credentials ann = withoutWitness(hospital.enrol("ann"));
    Device ben = hospital.device("ben");
    Conversation ward = get(ben.create("Ward 7", List.of(hospital.user("ann"))));
    List<String> expected = new ArrayList<>();
    boolean crashed = true;
    int point = 0;
    for (; crashed; point++) {
      List<SendId> ids = List.of(SendId.random(), SendId.random());
      List<String> texts = List.of("give " + point, "stop " + point);
      try (Device doomed = hospital.open(Device.with(ann, crashingAt(point)).suspended())) {
        Conversation own = doomed.conversation(ward.id());
        own.send(texts.get(0), SendOptions.DEFAULT.withId(ids.get(0)));
        Send last = own.send(texts.get(1), SendOptions.DEFAULT.withId(ids.get(1)));
        doomed
            .resume(); // Only now, so that few commits come before the sends, however slow we are.
        crashed = get(last.settled().handle((_, failure) -> failure != null));
      }
      try (Device restarted = hospital.open(ann, store())) {
        for (int i = 0; i < 2; i++) {
          SendId id = ids.get(i);
          if (get(restarted.outcome(id)).isPresent()) {
            eventually(() -> get(restarted.outcome(id)).orElseThrow() instanceof Outcome.Saved);
            expected.add(texts.get(i));
          }
        }
      }
      assertThat(texts(ben, ward)).isEqualTo(expected);
    }
    assertThat(point).isGreaterThan(6);
    assertThat(expected).hasSizeGreaterThan(point);
  }

  /** Dies just before a commit at even points, and just after one at odd points. */
  private DeviceStore crashingAt(int point) throws IOException {
    DeviceStore real = store();
    AtomicInteger passed = new AtomicInteger();
    return Reflection.newProxy(
        DeviceStore.class,
        (_, method, arguments) -> {
          boolean commit = method.getName().equals("commit");
          if (commit && passed.getAndIncrement() == point) {
            throw new ChainmailException("crash before a commit");
          }
          Object result = method.invoke(real, arguments);
          if (commit && passed.getAndIncrement() == point) {
            throw new ChainmailException("crash after a commit");
          }
          return result;
        });
  }

  private DeviceStore store() throws IOException {
    return new SqliteStore(folder.resolve("device.db"), new byte[32]);
  }

  @Test
  void sendWhoseReceiptWasLostIsFoundSavedTwoDaysLater() {
    Path home = enrol("ann");
    Cable cable = new Cable(hospital);
    Device ann = hospital.open(Device.at(home).route(cable));
    Device ben = hospital.device("ben");
    Conversation ward = found(ann, ben);
    cable.deafen();
    SendId give = ward.send("give dose").id();
    eventually(() -> !texts(ben, ward).isEmpty());
    ann.suspend();
    ann.close();

    Device later =
        hospital.open(Device.at(home).clock(Clock.offset(Clock.systemUTC(), Duration.ofDays(2))));
    eventually(() -> !get(later.outcome(give)).orElseThrow().equals(Outcome.PENDING));
    Outcome.Saved saved = (Outcome.Saved) get(later.outcome(give)).orElseThrow();
    assertThat(messages(ben, ward)).singleElement().returns(saved.hash(), Message::hash);
  }

  @Test
  void restoredFolderNeitherRepeatsNorReordersAndSendsOn() throws IOException {
    Path home = enrol("ann");
    Device ben = hospital.device("ben");
    Device ann = hospital.open(Device.at(home));
    Conversation ward = found(ann, ben);
    ann.suspend();
    Send sent = ward.send("take bloods");
    Send give = ward.send("give dose");
    get(give.queued());
    Path backup = copy(home);
    give.cancel();
    ann.resume();
    saved(sent);
    saved(ward.send("stop dose"));
    ann.close();

    Device restored = hospital.open(Device.at(backup));
    saved(restored.conversation(ward.id()).send("back again"));

    assertThat(texts(ben, ward)).containsExactly("take bloods", "stop dose", "back again");
    assertThat(get(restored.outcome(sent.id())))
        .get()
        .returns(saved(sent).hash(), o -> ((Outcome.Saved) o).hash());
    assertThat(get(restored.outcome(give.id()))).contains(refused(Refusal.SUPERSEDED));
  }

  @Test
  void restoredFolderDoesNotSendWhatWasCancelledOfflineAfterTheCopy() throws IOException {
    Path home = enrol("ann");
    Device ben = hospital.device("ben");
    Device ann = hospital.open(Device.at(home));
    Conversation ward = found(ann, ben);
    ann.suspend();
    Send give = ward.send("give dose", SendOptions.DEFAULT.withExpiry(Duration.ofHours(1)));
    get(give.queued());
    Path backup = copy(home);
    give.cancel();
    // A rollback could still bring it back, so nobody is told that it never can land.
    assertThat(get(ann.outcome(give.id()))).contains(Outcome.PENDING);
    ann.close();

    Device restored = hospital.open(Device.at(backup));
    saved(restored.conversation(ward.id()).send("back again"));

    assertThat(texts(ben, ward)).containsExactly("back again");
    assertThat(get(restored.outcome(give.id()))).contains(refused(Refusal.SUPERSEDED));
  }

  /** As after a rollback of the whole disk, which leaves no mark on any file. */
  @Test
  void copyThatCannotTellItIsOneLearnsOfTheCancellationFromTheChain() {
    Credentials credentials = hospital.enrol("ann");
    MemoryStore original = new MemoryStore();
    Device ben = hospital.device("ben");
    Device ann = hospital.open(credentials, original);
    Conversation ward = found(ann, ben);
    ann.suspend();
    Send give = ward.send("give dose", SendOptions.DEFAULT.withExpiry(Duration.ofHours(1)));
    get(give.queued());
    MemoryStore snapshot = new MemoryStore();
    snapshot.put(original.view(ward.id()));
    snapshot.put(ward.id(), original.entries(ward.id(), 0, 0));
    snapshot.put(original.outgoing(give.id()));
    give.cancel();
    ann.resume();
    eventually(() -> get(ward.summary()).head().index() == 1);
    ann.close();

    Device restored = hospital.open(credentials, snapshot);
    saved(restored.conversation(ward.id()).send("back again"));

    assertThat(texts(ben, ward)).containsExactly("back again");
    assertThat(get(restored.outcome(give.id()))).contains(refused(Refusal.SUPERSEDED));
  }

  @Test
  void voidOfACancellationDoesNotTakeAStrictSendsPosition() {
    Device ann = hospital.device("ann");
    Conversation ward = found(ann);
    ann.suspend();
    ward.send("give dose").cancel();
    Send stop = ward.send("stop dose", SendOptions.STRICT);
    ann.resume();

    assertThat(saved(stop).index()).isEqualTo(1);
  }

  @Test
  void twoLiveCopiesOfAFolderBothGetTheirMessagesIn() throws IOException {
    Path home = enrol("ann");
    assertBothSend(home, copy(home));
  }

  @Test
  void twoOpeningsOfOneFolderBothSendAndBothHearEverything() {
    Path home = enrol("ann");
    assertBothSend(home, home);
  }

  private void assertBothSend(Path one, Path other) {
    Device ben = hospital.device("ben");
    List<Queue<String>> heard =
        List.of(new ConcurrentLinkedQueue<>(), new ConcurrentLinkedQueue<>());
    Device first = hospital.open(Device.at(one).listener(recording(heard.get(0))));
    Device second = hospital.open(Device.at(other).listener(recording(heard.get(1))));
    Conversation ward = found(ben, first, second);
    List<Send> sends = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      sends.add(first.conversation(ward.id()).send("a" + i));
      sends.add(second.conversation(ward.id()).send("b" + i));
      if (i % 3 == 0) {
        saved(sends.getLast());
      }
    }
    sends.forEach(Hospital::saved);

    List<String> texts = texts(ben, ward);
    for (String prefix : List.of("a", "b")) {
      assertThat(texts.stream().filter(text -> text.startsWith(prefix)))
          .isEqualTo(IntStream.range(0, 30).mapToObj(i -> prefix + i).toList());
    }
    eventually(() -> heard.stream().allMatch(queue -> queue.size() >= 60));
    assertThat(heard).allSatisfy(queue -> assertThat(queue).containsExactlyElementsOf(texts));
  }

  @Test
  void sendLeftByAProcessThatEndedIsFinishedByTheOneThatStays() {
    Path home = enrol("ann");
    Device app = hospital.open(Device.at(home));
    Conversation ward = found(app);
    try (Device command = hospital.open(Device.at(home).suspended())) {
      get(command.conversation(ward.id()).send("left behind").queued());
    }
    eventually(() -> texts(app, ward).equals(List.of("left behind")));
  }

  @Test
  void lockedFolderHoldsNoTextAndOpensOnlyWithItsPassphrase() throws IOException {
    Path home = enrol("ann");
    Device ann = hospital.open(Device.at(home));
    Conversation ward = found(ann);
    saved(ward.send("potassium 6.1"));
    DeviceFolder.setPassphrase(home, null, "correct horse");
    ann.suspend();
    get(ward.send("potassium 6.4").queued());

    try (Stream<Path> files = Files.list(home)) {
      for (Path file : files.toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .as("%s", file)
            .isEqualTo("rw-------");
        assertThat(Files.readString(file, StandardCharsets.ISO_8859_1))
            .doesNotContain("potassium", "Ward 7");
      }
    }
    ann.close();
    assertThatThrownBy(() -> Device.open(home)).hasMessageContaining("is locked");
    assertThatThrownBy(() -> Device.at(home).passphrase("wrong").open())
        .hasMessage("the passphrase is wrong");
    Device unlocked = hospital.open(Device.at(home).passphrase("correct horse"));
    eventually(() -> texts(unlocked, ward).equals(List.of("potassium 6.1", "potassium 6.4")));
  }

  private static DeviceListener recording(Queue<String> texts) {
    return new DeviceListener() {
      @Override
      public void onMessage(Message message) {
        texts.add(message.text().orElseThrow());
      }
    };
  }

  private Path enrol(String name) {
    try {
      DeviceFolder.enrol(
          folder.resolve(name), hospital.cluster().invite(hospital.user(name).name()));
      hospital.awaitDirectory();
      return folder.resolve(name);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path copy(Path home) throws IOException {
    Path copy = Files.createDirectory(folder.resolve("copy"));
    try (Stream<Path> files = Files.list(home)) {
      for (Path file : files.filter(f -> !f.toString().endsWith("-shm")).toList()) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
    }
    return copy;
  }
}
