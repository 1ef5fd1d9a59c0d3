package org.chainmail.app;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import java.util.Optional;
import org.chainmail.client.Message;
import org.chainmail.client.SendId;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.crypto.Letter;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.identity.Issuer;
import org.junit.jupiter.api.Test;

class AnnotationsTest {
  private static final ConversationId WARD = new ConversationId(0, Hash.ZERO);
  private static final Issuer AUTHORITY = Issuer.generate();

  private final Annotations mine = new Annotations(new UserId("me"));

  @Test
  void onlyItsAuthorCorrectsAMessageInWhateverOrderTheyAreRead() {
    Message order = message(1, "doctor", Content.of("give 50 mg"));
    Citation corrects = Citation.of(Citation.Kind.CORRECTION, order);
    add(4, "doctor", Content.of("give 5 mg").citing(corrects));
    add(3, "porter", Content.of("give 500 mg").citing(corrects));
    add(2, "doctor", Content.of("give 15 mg").citing(corrects));
    mine.add(order);
    assertThat(mine.correctionsOf(order))
        .extracting(View.Excerpt::text)
        .containsExactly("give 15 mg", "give 5 mg");
  }

  @Test
  void anAcknowledgementCountsOnceAndOnlyForTheVeryMessage() {
    Message urgent = add(1, "me", Content.of("bed 4").asUrgent());
    add(2, "me", Content.acknowledging(urgent));
    add(
        3,
        "porter",
        Content.of("").citing(new Citation(Citation.Kind.ACKNOWLEDGEMENT, 1, Hash.ZERO)));
    assertThat(mine.unanswered(0)).extracting(View.Excerpt::index).containsExactly(1L);

    add(4, "doctor", Content.acknowledging(urgent));
    add(5, "doctor", Content.acknowledging(urgent));
    assertThat(mine.acknowledgementsOf(urgent)).extracting(View.Excerpt::index).containsExactly(4L);
    assertThat(mine.unanswered(0)).isEmpty();
  }

  @Test
  void aColleaguesAcknowledgementIsNotMine() {
    Message urgent = add(1, "doctor", Content.of("bed 4").asUrgent());
    add(2, "porter", Content.acknowledging(urgent));
    assertThat(mine.toAcknowledge(0, 0)).hasSize(1);
    add(3, "me", Content.acknowledging(urgent));
    assertThat(mine.toAcknowledge(0, 0)).isEmpty();
  }

  @Test
  void neitherMyMessagesNorAcknowledgementsAreUnread() {
    Message urgent = add(1, "doctor", Content.of("bed 4").asUrgent());
    add(2, "me", Content.of("on my way"));
    add(3, "porter", Content.acknowledging(urgent));
    assertThat(mine.unreadAfter(0)).isEqualTo(1);
    assertThat(mine.unreadAfter(1)).isZero();
    assertThat(mine.last().text()).isEqualTo("on my way");
  }

  private Message add(long index, String author, Content content) {
    Message message = message(index, author, content);
    mine.add(message);
    return message;
  }

  private static Message message(long index, String author, Content content) {
    Certificate device =
        AUTHORITY.certify(
            new Certificate.Claims(
                Role.DEVICE, new UserId(author), author, new byte[32], new byte[32]));
    Letter letter = new Letter(SendId.random(), 1000, index - 1, content.toPayload());
    return new Message(
        WARD,
        index,
        Hash.digest(Longs.toByteArray(index)),
        device,
        Message.Legibility.READABLE,
        Optional.of(letter),
        false,
        false,
        false,
        Optional.empty());
  }
}
