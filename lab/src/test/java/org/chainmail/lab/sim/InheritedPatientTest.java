package org.chainmail.lab.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.chainmail.client.Message;
import org.chainmail.client.content.Caution;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Patient;
import org.chainmail.device.content.MessageSearch;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.junit.jupiter.api.Test;

/** A message about a patient goes to the wrong ward, is answered, and is withdrawn. */
class InheritedPatientTest extends RestorableWard {
  private static final Patient JANE = new Patient("Jane Doe", "4711");
  private static final Patient JOHN = new Patient("John Roe", "12");

  private final Message photo;

  InheritedPatientTest() {
    super(1);
    photo = say(sister, Content.of("wound").about(JANE));
  }

  @Test
  void repliesToAnyDepthLoseThePatientAndSaySo() {
    Message reply = say(nurse, replying("is this ours?", photo));
    Message further = say(doctor, replying("no", reply));
    assertThat(patientOf(further)).contains(JANE);

    post(sister, Content.withdrawing(photo));

    for (Message each : List.of(reply, further)) {
      assertThat(patientOf(each)).isEmpty();
      assertThat(Caution.doubtsAbout(each, from(each, doctor))).hasSize(1);
      assertThat(from(each, doctor).asRecorded(each).content().flatMap(Content::patient))
          .contains(JANE);
    }
    assertThat(patientOf(say(doctor, replying("ask ward 8", further)))).isEmpty();
    assertThat(hitsFor("4711")).isEmpty();
    assertThat(hitsFor("ours")).containsExactly("is this ours?");
    byte[] text = whole(nurse, it -> it.conversation(ward).history().transcript(Long::toString));
    assertThat(new String(text, UTF_8)).contains("is this ours?").doesNotContain("Jane", "4711");
  }

  @Test
  void aCorrectionBeforeOrAfterDoesNotBringThePatientBack() {
    Message reply = say(nurse, replying("is this ours", photo));
    Message before = say(nurse, Content.of("is this ours?").correcting(reply));
    post(sister, Content.withdrawing(photo));
    Message after = say(nurse, Content.of("whose is this?").correcting(reply));

    assertThat(patientOf(before)).isEmpty();
    assertThat(patientOf(after)).isEmpty();
    assertThat(Caution.doubtsAbout(after, from(after, doctor))).hasSize(1);
    assertThat(hitsFor("4711")).isEmpty();
  }

  @Test
  void aPatientWhomItsAuthorChoseStays() {
    Message typed = say(nurse, replying("5 mg", photo).about(JANE));
    Message inherited = say(doctor, replying("6 mg", photo));
    Message chosen = say(doctor, Content.of("7 mg").about(JOHN).correcting(inherited));

    post(sister, Content.withdrawing(photo));

    assertThat(patientOf(typed)).contains(JANE);
    assertThat(patientOf(chosen)).contains(JOHN);
    assertThat(Caution.doubtsAbout(chosen, from(chosen, doctor))).isEmpty();
  }

  @Test
  void soDoesTheConversationsOwn() {
    sister.run(
        it -> it.conversation(ward).tag(Optional.of(JANE), it.newSendId(), SendWatcher.NONE));
    settle();
    Message reply = say(nurse, replying("5 mg", photo));

    post(sister, Content.withdrawing(photo));

    assertThat(patientOf(reply)).contains(JANE);
  }

  @Test
  void aWithdrawalTakesNothingFromAReplyToALaterVersion() {
    post(sister, Content.withdrawing(photo));
    Message again = say(sister, Content.of("rash").about(JOHN).correcting(photo));
    Message reply = say(nurse, replying("seen", again));

    assertThat(from(photo, doctor).completed(reply).content().flatMap(Content::patient))
        .contains(JOHN);
  }

  @Test
  void aWithdrawalAfterARestoreCountsToo() {
    Message reply = say(nurse, replying("is this ours?", photo));
    restoreAndGoOn();

    post(sister, Content.withdrawing(photo));

    assertThat(patientOf(reply)).isEmpty();
  }

  private static Content replying(String text, Message to) {
    return Content.of(text).citing(Citation.of(Citation.Kind.REPLY, to));
  }

  private Message say(SimulatedDevice author, Content content) {
    post(author, content);
    return held(author, content.text());
  }

  private Optional<Patient> patientOf(Message message) {
    return from(message, doctor).completed(message).content().flatMap(Content::patient);
  }

  private List<String> hitsFor(String words) {
    return now(
        doctor,
        it ->
            new MessageSearch(id -> it.conversation(id).history(), it.conversations(), words)
                .more(() -> true).stream().map(MessageSearch.Hit::excerpt).toList());
  }
}
