package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.saved;

import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceBuilder;
import org.chainmail.client.DeviceFolder;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Message;
import org.chainmail.client.SendOptions;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A device that first meets a conversation long after its user was admitted. */
class LateJoinerTest {
  @RegisterExtension final Hospital hospital = new Hospital();

  private static final class Heard implements DeviceListener {
    final Queue<Message> messages = new ConcurrentLinkedQueue<>();
    final Queue<List<Long>> gaps = new ConcurrentLinkedQueue<>();

    @Override
    public void onMessage(Message message) {
      messages.add(message);
    }

    @Override
    public void onGap(ConversationId conversation, long from, long through) {
      gaps.add(List.of(from, through));
    }

    List<Long> indexesThrough(long last) {
      eventually(() -> messages.stream().anyMatch(message -> message.index() == last));
      return messages.stream().map(Message::index).toList();
    }
  }

  private static long fill(Conversation feed, int count) {
    SendOptions neverReads = SendOptions.DEFAULT.withSeen(0);
    return saved(
            IntStream.range(0, count)
                .mapToObj(i -> feed.send("result " + i, neverReads))
                .toList()
                .getLast())
        .index();
  }

  private Heard listenTo(DeviceBuilder builder) {
    Device device = hospital.open(builder.suspended());
    Heard heard = new Heard();
    device.listen(heard);
    device.resume();
    return heard;
  }

  @Test
  void everyMessageSinceTheAdmissionIsAnnouncedOnceAndInOrder(@TempDir Path home) {
    DeviceFolder.create(home, hospital.enrol("ben"));
    Conversation feed = get(hospital.device("lab").create("Results", List.of()));
    fill(feed, 100);
    long admission = saved(feed.add(hospital.user("ben"))).index();
    saved(feed.remove(hospital.user("nobody"))); // So that the history needs two keys.
    long first = saved(feed.send("first")).index();
    fill(feed, 3400);

    Heard heard = listenTo(Device.at(home));
    long last = fill(feed, 100);

    assertThat(first).isGreaterThan(admission);
    assertThat(heard.indexesThrough(last))
        .isEqualTo(LongStream.rangeClosed(first, last).boxed().toList());
    assertThat(heard.messages).allMatch(message -> message.text().isPresent());
    assertThat(heard.gaps).isEmpty();
  }

  @Test
  void whatLiesPastTheBoundIsReportedAsAGapAndAFeedIsNotCrossed() {
    hospital.enrol("ben");
    Conversation feed =
        get(hospital.device("lab").create("Results", List.of(hospital.user("ben"))));
    long last = fill(feed, DeviceListener.LOOK_BACK + 1100);

    Heard heard = listenTo(Device.with(hospital.enrol("ben"), new MemoryStore()));

    List<Long> indexes = heard.indexesThrough(last);
    assertThat(indexes.size()).isGreaterThanOrEqualTo(DeviceListener.LOOK_BACK);
    assertThat(indexes).hasSize((int) (last - indexes.getFirst() + 1)).isSorted();
    assertThat(heard.gaps).containsExactly(List.of(0L, indexes.getFirst() - 1));
    assertThat(heard.messages).noneMatch(Message::crossed);
  }
}
