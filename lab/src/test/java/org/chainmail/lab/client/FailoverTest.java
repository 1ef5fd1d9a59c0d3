package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.saved;
import static org.chainmail.lab.client.Hospital.texts;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Credentials;
import org.chainmail.client.Device;
import org.chainmail.client.Message;
import org.chainmail.client.Send;
import org.chainmail.client.Summary;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.cluster.Server;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FailoverTest {
  @RegisterExtension final Hospital hospital = new Hospital();

  @ParameterizedTest
  @EnumSource
  void sendsGoOnThroughAnotherNodeWhenTheirsStandsStillAndWhenItDies(Standstill standstill)
      throws IOException {
    Cable cable = new Cable(hospital);
    Device ann = hospital.device("ann", cable);
    Device ben = hospital.device("ben");
    Conversation ward = found(ann, ben);
    Queue<String> heard = new ConcurrentLinkedQueue<>();
    ben.conversation(ward.id()).follow(0, message -> heard.add(message.text().orElseThrow()));
    List<String> texts = IntStream.range(0, 300).mapToObj(i -> "message " + i).toList();

    Server frozen = nodeOf(cable);
    Runnable thaw = standstill.strike(frozen);
    try {
      if (standstill == Standstill.HUNG_DISK) { // Until it notices, it can still pass sends on.
        eventually(() -> frozen.whyNotReady().orElse("").contains("its disk"));
      }
      texts.subList(0, 100).stream().map(ward::send).toList().forEach(Hospital::saved);
      assertThat(nodeOf(cable).name()).isNotEqualTo(frozen.name());
    } finally {
      thaw.run();
    }
    // The thawed node may still say so from before, while the others shun it.
    for (Server node : hospital.cluster().nodes()) {
      eventually(() -> hospital.cluster().statusOf(node).getSettled());
    }
    Server killed = nodeOf(cable);
    try {
      List<Send> sends = texts.subList(100, 300).stream().map(ward::send).toList();
      killed.kill();
      sends.forEach(Hospital::saved);
      eventually(() -> heard.size() >= texts.size());
    } finally {
      killed.start();
      hospital.cluster().awaitSettled();
    }

    assertThat(heard).containsExactlyElementsOf(texts);
  }

  @Test
  void connectionThatDeliversButDoesNotHearIsReplaced() {
    Cable cable = new Cable(hospital);
    Device ann = hospital.device("ann", cable);
    Device ben = hospital.device("ben");
    Conversation ward = found(ann, ben);
    int deafNode = cable.port();
    cable.drop(_ -> cable.port() == deafNode);

    Send send = ward.send("stop dose");
    eventually(
        () -> {
          saved(ben.conversation(ward.id()).send("the ward is never quiet"));
          return send.settled().isDone();
        });

    assertThat(texts(ben, ward)).containsOnlyOnce("stop dose");
  }

  /** The 13th room is the one that makes a hash map grow. */
  @Test
  void everySendQueuedOfflineLeavesOnceItsShardIsSynced() {
    Credentials ann = Hospital.withoutWitness(hospital.enrol("ann"));
    MemoryStore store = new MemoryStore();
    Device ben = hospital.device("ben");
    List<Conversation> chats = new ArrayList<>();
    try (Device earlier = hospital.open(ann, store)) {
      while (chats.size() < 13) {
        Conversation chat = found(ben, earlier);
        if (chat.id().shard() == 0) {
          chats.add(chat);
        }
      }
    }
    saved(chats.removeLast().send("missed"));
    Device returning = hospital.open(Device.with(ann, store).suspended());
    List<Send> sends =
        chats.stream().map(chat -> returning.conversation(chat.id()).send("queued")).toList();
    returning.resume();

    assertThat(sends).map(Hospital::saved).allMatch(saved -> saved.index() == 1);
  }

  @Test
  void messageSavedWhileADeviceReconnectsArrivesWithNoFurtherTraffic() {
    Device ann = hospital.device("ann");
    Device ben = hospital.device("ben");
    Conversation ward = found(ann, ben);
    Queue<Message> heard = new ConcurrentLinkedQueue<>();
    ben.conversation(ward.id()).follow(0, heard::add);
    for (int sent = 1; sent <= 20; sent++) {
      ben.suspend();
      ben.resume();
      saved(ward.send("message"));
      int expected = sent;
      eventually(() -> heard.size() == expected);
    }
    assertThat(heard).extracting(Message::index).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void newDeviceHearsOfEveryConversationWhenTheirHeadsComeInPages() {
    Device feed = hospital.device("feed");
    List<ConversationId> all = Stream.generate(() -> found(feed).id()).limit(20).toList();
    Cable cable = new Cable(hospital);
    cable.rewrite(
        frame ->
            frame.hasSync()
                ? frame.toBuilder().setSync(frame.getSync().toBuilder().setLimit(2)).build()
                : frame);

    Device second =
        hospital.open(
            Device.with(Hospital.withoutWitness(hospital.enrol("feed")), new MemoryStore())
                .route(cable));
    get(second.catchUp());

    assertThat(get(second.conversations()))
        .map(Summary::id)
        .containsExactlyInAnyOrderElementsOf(all);
    assertThat(cable.sent()).anyMatch(frame -> !frame.getSync().getFrom().isEmpty());
  }

  private Server nodeOf(Cable cable) {
    return hospital.cluster().nodes().stream()
        .filter(node -> node.port() == cable.port())
        .findAny()
        .orElseThrow();
  }
}
