package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.messages;
import static org.chainmail.lab.client.Hospital.saved;
import static org.chainmail.lab.client.Hospital.summary;
import static org.chainmail.lab.client.Hospital.texts;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Credentials;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceFolder;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Message;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.Send;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Reading;
import org.chainmail.client.primitives.Entropy;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.cluster.ClusterAdmin;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** One restore of every node takes most of the time, so all its stories share it. */
class RestoreTest {
  private static final SendOptions PATIENT = SendOptions.DEFAULT.withExpiry(Duration.ofHours(1));

  @RegisterExtension final Hospital hospital = new Hospital(RestoreTest.class);

  /** Each part runs for every story before the next does for any. */
  private interface Story {
    void afterTheBackup();

    default void beforeTheNotice() {}

    void afterTheNotice();
  }

  @Test
  void conversationsGoOnByThemselves(@TempDir Path folder) throws IOException {
    List<Story> stories =
        List.of(
            new Race(),
            new LateRemoval(),
            new RemovalAtTheWitness(),
            new SendInFlight(),
            new LostAltogether(),
            new TwoProcesses(folder.resolve("device")),
            new LostFiles(),
            new Retention(),
            new FalseSuccessor(true),
            new FalseSuccessor(false));
    LocalCluster cluster = hospital.cluster();
    try (ClusterAdmin admin = new ClusterAdmin(cluster.operator())) {
      for (Server node : cluster.nodes()) {
        admin.send(
            List.of(node.address()),
            ClusterCommand.newBuilder().setBackupTo(folder.resolve(node.name()).toString()).build(),
            Hospital.PATIENCE);
      }
    }
    stories.forEach(Story::afterTheBackup);
    cluster.nodes().forEach(Server::kill);
    for (Server node : cluster.nodes()) {
      MoreFiles.deleteRecursively(node.dataDir(), RecursiveDeleteOption.ALLOW_INSECURE);
      Files.move(folder.resolve(node.name()), node.dataDir());
    }
    cluster.start(cluster.nodes());
    cluster.awaitReady();
    cluster.command(ClusterCommand.newBuilder().setGrowToShards(4).build());
    eventually(() -> cluster.awaitReady().getShardsCount() == 4);
    stories.forEach(Story::beforeTheNotice);
    hospital.order(authority -> authority.announceRestore(Map.of(0, 3, 1, 3, 2, 3)));
    assertAll(stories.stream().map(story -> story::afterTheNotice));
  }

  private static Conversation successor(Device device, Conversation old) {
    eventually(() -> summary(device, old).successor().isPresent());
    return device.conversation(summary(device, old).successor().orElseThrow());
  }

  /** With the only admin away, the members all write to the old id at once. */
  private final class Race implements Story {
    private final Device admin = hospital.device("admin");
    private final List<Device> nurses =
        IntStream.range(0, 8).mapToObj(n -> hospital.device("nurse" + n)).toList();
    private final Credentials absentee = hospital.enrol("absentee");
    private final Conversation ward =
        get(
            admin.create(
                "Ward 7",
                Stream.concat(
                        nurses.stream().map(Device::user), Stream.of(hospital.user("absentee")))
                    .toList()));
    private final List<Send> sends = new ArrayList<>();
    private final Queue<String> followed = new ConcurrentLinkedQueue<>();
    private Outcome.Saved lost;

    @Override
    public void afterTheBackup() {
      lost = saved(Content.of("stop dose").asUrgent().sendTo(ward, PATIENT));
      nurses.forEach(nurse -> summary(nurse, ward));
      admin.suspend();
      nurses
          .getFirst()
          .conversation(ward.id())
          .follow(0, message -> followed.add(message.text().orElseThrow()));
    }

    @Override
    public void beforeTheNotice() {
      nurses.forEach(
          nurse -> sends.add(nurse.conversation(ward.id()).send("from " + nurse.user(), PATIENT)));
      eventually(
          () ->
              summary(nurses.getLast(), ward)
                  .status()
                  .waitingFor()
                  .contains(Status.Wait.SUCCESSOR));
      assertThat(sends).noneMatch(send -> send.settled().isDone());
    }

    @Override
    public void afterTheNotice() {
      Set<ConversationId> landedIn =
          sends.stream()
              .map(send -> saved(send).receipt().conversation())
              .collect(Collectors.toSet());
      Device late = hospital.open(absentee, new MemoryStore());
      get(late.catchUp());
      Conversation next = successor(late, ward);
      assertThat(landedIn).containsExactly(next.id());
      assertThat(get(late.conversations()))
          .map(Summary::id)
          .containsExactlyInAnyOrder(ward.id(), next.id());
      assertThat(messages(late, ward)).map(Message::hash).containsExactly(lost.hash());
      assertThat(summary(late, ward).receipt().orElseThrow().statement())
          .isEqualTo(lost.receipt().statement());
      assertThat(texts(late, next)).hasSize(nurses.size()).doesNotHaveDuplicates();
      assertThat(summary(late, next).title()).isEqualTo("Ward 7");
      assertThat(summary(late, next).members().keySet())
          .hasSize(10)
          .filteredOn(summary(late, next)::isAdmin)
          .containsExactly(admin.user());
      eventually(() -> followed.size() == 1 + nurses.size());
      assertThat(followed).startsWith("[urgent] stop dose");
      theOldIdReadsOn(late.conversation(ward.id()), messages(late, next));

      Message urgent = messages(late, ward).getFirst();
      saved(late.acknowledge(urgent));
      admin.resume();
      saved(Content.of("halve dose").correcting(urgent).sendTo(ward, PATIENT));
      assertThat(texts(late, next).getLast()).isEqualTo("[urgent] [corrects #1] halve dose");
      Annotations said =
          new Reading(late, late.conversation(ward.id())).annotationsSince(0, summary(late, ward));
      assertThat(said.acknowledgementsOf(urgent).given())
          .map(Message::author)
          .containsExactly(late.user());
      assertThat(said.successorOf(urgent).map(Message::conversation)).contains(next.id());

      Send again =
          nurses
              .getFirst()
              .conversation(ward.id())
              .send(
                  get(nurses.getFirst().sentUnder(sends.getFirst().id())).orElseThrow(),
                  PATIENT.withId(sends.getFirst().id()));
      assertThat(saved(again).hash()).isEqualTo(saved(sends.getFirst()).hash());

      aNewDeviceReadsAllOfALongSuccessor(urgent, successor(admin, ward));
    }

    private void theOldIdReadsOn(Conversation old, List<Message> since) {
      assertAll(
          () -> assertThat(get(old.last(1))).containsExactly(since.getLast()),
          () ->
              assertThat(get(old.last(100)))
                  .hasSize(1 + since.size())
                  .endsWith(since.getLast())
                  .map(Message::hash)
                  .startsWith(lost.hash()),
          () -> assertThat(get(old.crossedBy(since.getLast()))).hasSize(since.size() - 1));
    }

    private void aNewDeviceReadsAllOfALongSuccessor(Message urgent, Conversation next) {
      saved(
          IntStream.range(0, DeviceListener.LOOK_BACK + 2 * Limits.CHECKPOINT_INTERVAL)
              .mapToObj(i -> next.send("result " + i, PATIENT.withSeen(0)))
              .toList()
              .getLast());
      Outcome.Saved correction =
          saved(Content.of("no dose").correcting(urgent).sendTo(ward, PATIENT));
      Conversation anothers = nurses.getFirst().conversation(ward.id());
      saved(Content.of("not hers to correct").correcting(urgent).sendTo(anothers, PATIENT));

      Device joiner = hospital.device("absentee");
      get(joiner.catchUp());
      get(successor(joiner, ward).catchUp());
      Annotations said =
          new Reading(joiner, joiner.conversation(ward.id()))
              .annotationsSince(0, summary(joiner, ward));
      assertThat(said.successorOf(urgent).map(Message::hash)).contains(correction.hash());
      assertThat(said.acknowledgementsOf(urgent).given())
          .map(Message::author)
          .containsExactly(joiner.user());
    }
  }

  /**
   * Only a plain member who comes back late knows of a removal, and only the admin of an addition.
   */
  private final class LateRemoval implements Story {
    private final Device admin = unwitnessed("late-admin");
    private final Device knowing = unwitnessed("late-knowing");
    private final Device founder = unwitnessed("late-founder");
    private final Device eve = unwitnessed("late-eve");
    private final Device added = unwitnessed("late-added");
    private final Conversation ward =
        get(admin.create("Ward 8", List.of(knowing.user(), founder.user(), eve.user())));

    LateRemoval() {
      Stream.of(founder, eve).forEach(device -> summary(device, ward));
    }

    @Override
    public void afterTheBackup() {
      Stream.of(founder, eve, added).forEach(LateRemoval::goOffline);
      saved(ward.remove(eve.user()));
      summary(knowing, ward);
      goOffline(knowing);
      saved(ward.add(added.user()));
      goOffline(admin);
    }

    @Override
    public void afterTheNotice() {
      founder.resume();
      eve.resume();
      saved(founder.conversation(ward.id()).send("before anyone knew"));
      Conversation next = successor(founder, ward);
      assertThat(summary(founder, next).members()).containsKey(eve.user());
      knowing.resume();
      saved(knowing.conversation(ward.id()).send("not for Eve"));
      assertThat(summary(founder, next).members()).doesNotContainKey(eve.user());
      assertThat(texts(eve, next)).containsExactly("before anyone knew");

      admin.resume();
      eventually(() -> summary(founder, next).members().containsKey(added.user()));
    }

    private static void goOffline(Device device) {
      device.suspend();
      eventually(() -> !device.isOnline());
    }
  }

  /** Nobody who holds the removal is online, the witness has it, and all the rest write at once. */
  private final class RemovalAtTheWitness implements Story {
    private final Device admin = hospital.device("w-admin");
    private final List<Device> nurses =
        IntStream.range(0, 4).mapToObj(n -> hospital.device("w-nurse" + n)).toList();
    private final Device eve = unwitnessed("w-eve");
    private final List<Device> members = Stream.concat(nurses.stream(), Stream.of(eve)).toList();
    private final Conversation ward =
        get(admin.create("Ward 9", members.stream().map(Device::user).toList()));
    private final List<Send> sends = new ArrayList<>();

    RemovalAtTheWitness() {
      members.forEach(device -> summary(device, ward));
    }

    @Override
    public void afterTheBackup() {
      members.forEach(LateRemoval::goOffline);
      saved(ward.remove(eve.user()));
      get(admin.heads().check(ward.id()));
      admin.close();
    }

    @Override
    public void beforeTheNotice() {
      nurses.forEach(Device::resume);
      nurses.forEach(
          nurse -> sends.add(nurse.conversation(ward.id()).send("not for Eve", PATIENT)));
    }

    @Override
    public void afterTheNotice() {
      sends.forEach(Hospital::saved);
      eve.resume();
      assertThat(texts(eve, successor(eve, ward))).isEmpty();
    }
  }

  /**
   * Two sends landed without their senders hearing. One is handed back in time, and one too late.
   */
  private final class SendInFlight implements Story {
    private final List<Cable> cables = List.of(new Cable(hospital), new Cable(hospital));
    private final List<Device> bots =
        IntStream.range(0, 2)
            .mapToObj(
                n ->
                    hospital.open(
                        Device.with(
                                Hospital.withoutWitness(hospital.enrol("bot" + n)),
                                new MemoryStore())
                            .route(cables.get(n))))
            .toList();
    private final List<Device> readers = List.of(unwitnessed("reader0"), unwitnessed("reader1"));
    private final List<Conversation> wards =
        List.of(
            Hospital.found(bots.get(0), readers.get(0)),
            Hospital.found(bots.get(1), readers.get(1)));
    private final List<Send> sends = new ArrayList<>();

    @Override
    public void afterTheBackup() {
      for (int n = 0; n < 2; n++) {
        Device reader = readers.get(n);
        Conversation ward = wards.get(n);

        cables.get(n).deafen();
        sends.add(ward.send("K 6.4", PATIENT));
        eventually(() -> texts(reader, ward).size() == 1);
        LateRemoval.goOffline(bots.get(n));
      }
      LateRemoval.goOffline(readers.get(1));
    }

    @Override
    public void afterTheNotice() {
      cables.forEach(Cable::mend);
      eventually(
          () ->
              !summary(readers.get(0), wards.get(0))
                  .status()
                  .waitingFor()
                  .contains(Status.Wait.SUCCESSOR));
      saved(readers.get(0).conversation(wards.get(0).id()).send("seen"));
      bots.forEach(Device::resume);
      assertThat(saved(sends.get(0)).receipt().conversation()).isEqualTo(wards.get(0).id());
      assertThat(get(sends.get(1).settled())).isEqualTo(Outcome.UNKNOWN);
      saved(wards.get(1).send("K 4.1"));

      readers.get(1).resume();
      get(readers.get(1).catchUp());
      eventually(
          () ->
              summary(bots.get(1), wards.get(1))
                  .head()
                  .equals(summary(readers.get(1), wards.get(1)).head()));
      assertThat(get(bots.get(1).outcome(sends.get(1).id())))
          .containsInstanceOf(Outcome.Saved.class);
      for (Device device : List.of(readers.get(1), bots.get(1))) {
        assertThat(
                Iterables.concat(
                    texts(device, wards.get(1)), texts(device, successor(device, wards.get(1)))))
            .containsExactly("K 6.4", "K 4.1");
        assertThat(returnedLate(device, wards.get(1))).isTrue();
      }
      assertThat(returnedLate(readers.get(0), wards.get(0))).isFalse();
    }

    private static boolean returnedLate(Device device, Conversation ward) {
      return new Reading(device, device.conversation(ward.id()))
          .annotationsSince(0, summary(device, ward))
          .returnedLate(messages(device, ward).getFirst());
    }
  }

  /** It was founded after the backup, so the relay does not list it. */
  private final class LostAltogether implements Story {
    private final Device ann = hospital.device("new-ann");
    private final Credentials ben = hospital.enrol("new-ben");
    private Conversation ward;

    @Override
    public void afterTheBackup() {
      ward = get(ann.create("Ward 10", List.of(hospital.user("new-ben"))));
      saved(IntStream.range(0, 150).mapToObj(n -> ward.send("obs " + n)).toList().getLast());
    }

    @Override
    public void afterTheNotice() {
      saved(ward.send("we go on"));
      Device late = hospital.open(ben, new MemoryStore());
      eventually(
          () -> texts(late, ward).size() == 150 && texts(late, ward).getLast().equals("obs 149"));
      assertThat(texts(late, successor(late, ward))).containsExactly("we go on");
    }
  }

  /** The process that follows is offline, so it has only the folder to learn from. */
  private final class TwoProcesses implements Story {
    private final Queue<String> followed = new ConcurrentLinkedQueue<>();
    private final Queue<ConversationId> continued = new ConcurrentLinkedQueue<>();
    private final Conversation ward;
    private final Device follower;

    TwoProcesses(Path home) throws IOException {
      DeviceFolder.enrol(home, hospital.cluster().invite(hospital.user("two-ann").name()));
      hospital.awaitDirectory();
      ward = Hospital.found(hospital.open(Device.at(home)));
      follower = hospital.open(Device.at(home).suspended());
    }

    @Override
    public void afterTheBackup() {
      Conversation own = follower.conversation(ward.id());
      own.follow(0, message -> followed.add(message.text().orElseThrow()));
      follower.listen(
          new DeviceListener() {
            @Override
            public void onChanged(ConversationId changed) {
              if (changed.equals(ward.id())) {
                var _ = own.summary().thenAccept(now -> now.successor().ifPresent(continued::add));
              }
            }
          });
      saved(ward.send("stop dose"));
    }

    @Override
    public void afterTheNotice() {
      ConversationId next = saved(ward.send("we go on")).receipt().conversation();
      eventually(() -> continued.contains(next) && followed.size() == 2);
      assertThat(followed).containsExactly("stop dose", "we go on");
    }
  }

  /**
   * One file's sender is still there. The other's is gone, and a colleague has opened it. Erasing
   * the old part takes both, and spares the files of messages that landed in the successor.
   */
  private final class LostFiles implements Story {
    private final Device ann = hospital.device("file-ann");
    private final Device gone = hospital.device("file-gone");
    private final Device ben = hospital.device("file-ben");
    private final Conversation ward = get(ann.create("Ward 12", List.of(gone.user(), ben.user())));
    private final byte[] scan = Entropy.bytes(600_000);
    private final List<Attachment> files = new ArrayList<>();
    private Attachment waited;
    private Send moved;

    @Override
    public void afterTheBackup() {
      for (Device sender : List.of(ann, gone)) {
        summary(sender, ward);
        Conversation own = sender.conversation(ward.id());
        files.add(get(Attachment.upload(own, "scan", "application/dicom", scan)));
        saved(Content.of("").with(files.getLast()).sendTo(own, PATIENT));
      }
      get(files.getLast().download(ward));
      gone.close();
    }

    @Override
    public void beforeTheNotice() {
      waited = get(Attachment.upload(ward, "waited", "application/dicom", scan));
      eventually(() -> summary(ann, ward).status().waitingFor().contains(Status.Wait.SUCCESSOR));
      moved = Content.of("").with(waited).sendTo(ward, PATIENT);
    }

    @Override
    public void afterTheNotice() {
      files.forEach(file -> eventually(() -> opens(file, ben.conversation(ward.id()))));
      saved(moved);
      Attachment later = get(Attachment.upload(ward, "later", "application/dicom", scan));
      saved(Content.of("").with(later).sendTo(ward, PATIENT));
      Conversation next = successor(ben, ward);

      saved(ward.eraseBefore(summary(ann, ward).head().index() + 1));
      get(ward.erasure());

      for (Conversation part : List.of(next, ben.conversation(ward.id()))) {
        assertThat(files).noneMatch(file -> opens(file, part));
        eventually(() -> opens(waited, part) && opens(later, part));
      }
    }

    private boolean opens(Attachment file, Conversation part) {
      return Arrays.equals(scan, get(file.download(part).exceptionally(_ -> null)));
    }
  }

  /** What came before the restore is erased by an order in the successor. */
  private final class Retention implements Story {
    private final Device admin = hospital.device("r-admin");
    private final Device nurse = hospital.device("r-nurse");
    private final Credentials newPhone = hospital.enrol("r-nurse");
    private final Conversation ward = get(admin.create("Ward 13", List.of(nurse.user())));
    private final long kept;

    Retention() {
      saved(ward.send("old"));
      kept = saved(ward.send("recent")).index();
    }

    @Override
    public void afterTheBackup() {}

    @Override
    public void afterTheNotice() {
      eventually(
          () ->
              summary(nurse, ward).restore().isPresent()
                  && summary(admin, ward).restore().isPresent());
      assertThat(get(nurse.conversation(ward.id()).eraseBefore(kept).settled()))
          .isEqualTo(new Outcome.Refused(Refusal.NOT_AN_ADMIN));
      saved(ward.changeMembers(List.of(), List.of(new Control.Seat(nurse.user(), true))));
      get(successor(nurse, ward).catchUp());
      Conversation asNewAdmin = nurse.conversation(ward.id());
      assertThat(saved(asNewAdmin.eraseBefore(kept)).receipt().conversation())
          .isNotEqualTo(ward.id());
      get(asNewAdmin.erasure());

      eventually(
          () -> {
            try (Device late = Device.with(newPhone, new MemoryStore()).open()) {
              List<Message.Legibility> shown =
                  messages(late, ward).stream().map(Message::legibility).toList();
              assertThat(summary(late, ward).status().alarms()).isEmpty();
              return shown.equals(List.of(Message.Legibility.ERASED, Message.Legibility.READABLE));
            }
          });
    }
  }

  /** A plain member founds the one successor with herself as its admin, or all by herself. */
  private final class FalseSuccessor implements Story {
    private final boolean seatsAdmin;
    private final Device admin;
    private final Device eve;
    private final Conversation ward;

    FalseSuccessor(boolean seatsAdmin) {
      this.seatsAdmin = seatsAdmin;
      admin = hospital.device("f-admin-" + seatsAdmin);
      eve = hospital.device("f-eve-" + seatsAdmin);
      ward = get(admin.create("Ward 11", List.of(eve.user())));
    }

    @Override
    public void afterTheBackup() {}

    @Override
    public void afterTheNotice() {
      eventually(() -> summary(eve, ward).restore().isPresent());
      Control.Predecessor cited =
          new Control.Predecessor(
              ward.id(),
              summary(eve, ward).head(),
              Hash.ZERO,
              summary(eve, ward).restore(),
              Control.Predecessor.Terms.NONE,
              true);
      // In the true order of service, or that alone would give the founding away.
      List<Control.Seat> seats =
          List.of(new Control.Seat(admin.user(), false), new Control.Seat(eve.user(), true))
              .subList(seatsAdmin ? 0 : 1, 2);
      saved(get(eve.found(new NewConversation("Ward 11", seats, Optional.of(cited)))));
      ward.send("who is there?", PATIENT);
      eventually(() -> summary(admin, ward).status().waitingFor().contains(Status.Wait.SUCCESSOR));
      assertThat(summary(admin, ward).successor()).isEmpty();
      saved(get(ward.continueInSuccessor()));
    }
  }

  private Device unwitnessed(String name) {
    return hospital.open(Hospital.withoutWitness(hospital.enrol(name)), new MemoryStore());
  }
}
