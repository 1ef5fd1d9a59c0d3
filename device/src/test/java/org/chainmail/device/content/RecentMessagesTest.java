package org.chainmail.device.content;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.chainmail.client.Arrival;
import org.chainmail.client.Letter;
import org.chainmail.client.Message;
import org.chainmail.client.SendId;
import org.chainmail.client.Spans;
import org.chainmail.client.content.Content;
import org.chainmail.device.TestAuthority;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Test;

class RecentMessagesTest {
  private static final TestAuthority AUTHORITY = new TestAuthority();
  private static final UserId ME = new UserId("me");
  private static final long SHIFT = RecentMessages.SHIFT.toMillis();
  private static final int INDEXES = 60;

  private final List<Certificate> authors =
      Stream.of("me", "ann", "ben").map(RecentMessagesTest::deviceOf).toList();
  private final SplittableRandom random = new SplittableRandom(1);
  private final NavigableMap<Long, Message> all = new TreeMap<>();

  @Test
  void itAnswersAsAWalkThroughEveryMessageDoes() {
    for (int story = 0; story < 40; story++) {
      RecentMessages recent = new RecentMessages(ME);
      all.clear();
      long old = -1;
      for (long now = 10 * SHIFT; now < 13 * SHIFT; now += SHIFT / 10) {
        Message message = message(random.nextInt(INDEXES), now);
        all.put(message.index(), message);
        recent.add(message);
        Spans known = anySpan().plus(anySpan()).plus(anySpan()).plus(anySpan());
        old = oldThrough(old, now - SHIFT);

        assertThat(recent.oldThrough(now)).isEqualTo(old);
        assertThat(recent.unseen(known)).isEqualTo(unseen(known));
        assertThat(recent.count(known, 3)).isEqualTo(Math.min(3, byOthersIn(known)));
      }
    }
  }

  private long oldThrough(long known, long cutoff) {
    UserId witness = null;
    for (Message message : all.descendingMap().values()) {
      if (message.index() > known && !message.disowned()) {
        boolean datedOld = message.writtenAtMillis() < cutoff;
        if (message.arrivedAtMillis() < cutoff
            || (datedOld && witness != null && !witness.equals(message.author()))) {
          return message.index();
        }
        witness = datedOld ? message.author() : witness;
      }
    }
    return known;
  }

  private Spans unseen(Spans known) {
    List<Spans.Span> runs = new ArrayList<>();
    boolean running = false;
    for (Message message : all.values()) {
      long index = message.index();
      if (known.contains(index)) {
        running = false;
      } else if (!message.author().equals(ME)) {
        runs.add(new Spans.Span(running ? runs.removeLast().from() : index, index));
        running = true;
      }
    }
    return Spans.of(runs);
  }

  private int byOthersIn(Spans spans) {
    return (int)
        all.values().stream()
            .filter(it -> spans.contains(it.index()) && !it.author().equals(ME))
            .count();
  }

  private Spans anySpan() {
    int from = random.nextInt(INDEXES);
    return Spans.of(from, from + random.nextInt(8));
  }

  /** Its sender's clock may be over a shift out, either way. */
  private Message message(long index, long nowMillis) {
    long writtenAtMillis = nowMillis + (random.nextInt(7) - 3) * SHIFT / 2;
    return new Message(
        new ConversationId(0, Hash.ZERO),
        index,
        Hash.ZERO,
        authors.get(random.nextInt(authors.size())),
        Message.Legibility.READABLE,
        Optional.of(new Letter(SendId.random(), writtenAtMillis, 0, Content.of("a").toPayload())),
        false,
        false,
        false,
        random.nextInt(8) == 0,
        Optional.of(new Arrival(nowMillis, false)));
  }

  private static Certificate deviceOf(String user) {
    return AUTHORITY.certify(
        new Certificate.Claims(Role.DEVICE, new UserId(user), user, new byte[32], new byte[32]));
  }
}
