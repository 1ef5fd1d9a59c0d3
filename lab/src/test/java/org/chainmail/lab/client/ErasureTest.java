package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.saved;
import static org.chainmail.lab.client.Hospital.texts;

import java.time.Duration;
import java.util.stream.IntStream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Credentials;
import org.chainmail.client.Device;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Content;
import org.chainmail.client.store.MemoryStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ErasureTest {
  @RegisterExtension final Hospital hospital = new Hospital();

  @Test
  void theRelaySavesNoMessageThatCitesAFileWhichItHasErased() {
    Conversation ward = found(hospital.device("ann"));
    Attachment plan = Hospital.get(Attachment.upload(ward, "plan", "text/plain", new byte[1]));
    Content post = Content.of("care plan").with(plan);
    saved(ward.eraseBefore(saved(post.sendTo(ward, SendOptions.DEFAULT)).index() + 1));
    eventually(() -> Hospital.get(plan.download(ward).handle((_, failure) -> failure != null)));

    Send again = post.sendTo(ward, SendOptions.DEFAULT.withExpiry(Duration.ofSeconds(5)));

    assertThat(Hospital.get(again.settled())).isInstanceOf(Outcome.Refused.class);
  }

  @Test
  void devicesThatWereAwayReadPastBodiesThatAnAdminHadErased() {
    Device ann = hospital.device("ann");
    Device member = hospital.device("ben");
    Device former = hospital.device("eve");
    Conversation ward = found(ann, member, former);
    member.suspend();
    former.suspend();
    eventually(() -> !member.isOnline() && !former.isOnline());
    ward.send("old");
    ward.remove(former.user());
    // More than one read holds, so that the order is not on the page that it explains.
    IntStream.range(0, 2100).forEach(_ -> ward.send("old"));
    long kept = saved(ward.send("kept")).index();
    saved(ward.eraseBefore(kept));

    // A new device joins at a checkpoint and scrolls back, which also shows when the relay is done.
    Credentials tablet = hospital.enrol("ann");
    eventually(
        () -> {
          try (Device joiner = hospital.open(tablet, new MemoryStore())) {
            return texts(joiner, ward).stream().filter("ERASED"::equals).count() == 2101;
          }
        });
    member.resume();
    former.resume();

    assertThat(texts(member, ward)).hasSize(2102).endsWith("kept").isSubsetOf("ERASED", "kept");
    assertThat(texts(former, ward)).containsExactly("NOT_SUPPLIED");
  }
}
