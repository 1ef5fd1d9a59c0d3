package org.chainmail.client.content;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.chainmail.client.Payload;
import org.chainmail.protocol.Hash;
import org.junit.jupiter.api.Test;

class ContentTest {
  private static final Citation CORRECTS_12 =
      new Citation(Citation.Kind.CORRECTION, 12, Hash.digest(new byte[0]));

  @Test
  void plainTextStaysReadableByClientsThatKnowNothingElse() {
    assertThat(Content.of("stop dose").toPayload()).isEqualTo(Payload.ofText("stop dose"));
    assertThat(Content.in(Payload.ofText("stop dose"))).contains(Content.of("stop dose"));
  }

  @Test
  void urgencyAndCitationSurviveTheTrip() {
    Content sent = Content.of("5 µg").asUrgent().citing(CORRECTS_12);
    assertThat(Content.in(sent.toPayload())).contains(sent);
    assertThat(sent.describe()).isEqualTo("[urgent] [corrects #12] 5 µg");
  }

  @Test
  void anAcknowledgementCannotSmuggleText() {
    byte[] post = Content.of("give dose").citing(CORRECTS_12).toPayload().bytes();
    int kind = post.length - 1 - Hash.BYTES - Long.BYTES - 1;
    post[kind] = 0;
    assertThat(Content.in(new Payload("post/1", post))).isPresent();
    post[kind] = 2;
    assertThat(Content.in(new Payload("post/1", post))).isEmpty();
  }

  @Property(seed = "1")
  void whateverAMemberSendsIsReadOrPassedOver(@ForAll byte[] bytes) {
    Content.in(new Payload("post/1", bytes)).ifPresent(it -> assertThat(it.describe()).isNotNull());
    assertThat(Content.in(new Payload("unknown", bytes))).isEmpty();
  }
}
