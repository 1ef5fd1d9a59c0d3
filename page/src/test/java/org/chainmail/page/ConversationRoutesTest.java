package org.chainmail.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.Spans;
import org.chainmail.client.content.Patient;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.client.store.Outgoing;
import org.chainmail.device.PageWard.User;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Test;

class ConversationRoutesTest extends WritingTest {
  @Test
  void takingAnotherWardsTitleMustBeConfirmed() {
    assertThat(doctor.post(at + "rename", Map.of("title", "WARD 7"))).isEqualTo("true");
    String other = "conversations/" + hospital.found(doctor, nurse) + "/rename";

    assertThat(doctor.post(other, Map.of("title", "ward 7"))).startsWith("428");
    assertThat(doctor.post(other, Map.of("title", "ward 7", "again", true))).isEqualTo("true");
  }

  @Test
  void aNewDeviceHasNoLineForAWardThatItsUserHasLeft() {
    ConversationId kept = hospital.found(doctor, nurse);
    doctor.post(at + "remove", Map.of("user", "nurse"));
    User phone = hospital.enrol("nurse");
    phone.inStep((device, _) -> device.conversation(ward).catchUp(Callback.of(_ -> {}, _ -> {})));
    hospital.pass(Duration.ofSeconds(5));
    phone.inStep((device, _) -> assertThat(device.conversation(ward).summary()).isPresent());

    assertThat(updatesOf(phone)).contains(kept.toString()).doesNotContain(ward.toString());
    assertThat(updatesOf(nurse)).contains(ward.toString());
  }

  @Test
  void aMessageOfUnknownFateIsCountedInItsLine() {
    MemoryStore store = new MemoryStore();
    User pc = hospital.enrol("nurse", store);
    Outgoing.Post post =
        new Outgoing.Post(Payload.ofText("stop dose"), 0, Spans.NONE, false, List.of());
    store.put(new Outgoing(new SendId(1, 1), ward, post, 1, 2, true, null, Outcome.UNKNOWN));

    assertThat(updatesOf(pc)).contains("\"unknown\":1");
  }

  @Test
  void aChatHasNoLineUntilItsFoundingIsSaved() {
    nurse.cutOff();
    List<ConversationId> founded = new ArrayList<>();
    SendWatcher watcher =
        new SendWatcher() {
          @Override
          public void onQueued(ConversationId conversation) {
            founded.add(conversation);
          }
        };
    StringBuilder lines = follow(nurse);

    nurse.inStep(
        (device, _) ->
            device.found(
                NewConversation.of("", List.of(new UserId("doctor"))),
                device.newSendId(),
                watcher));
    hospital.pass(Duration.ofSeconds(5));

    assertThat(lines).contains(ward.toString()).doesNotContain(founded.getFirst().toString());
  }

  private String updatesOf(User user) {
    return follow(user).toString();
  }

  private StringBuilder follow(User user) {
    StringBuilder lines = new StringBuilder();
    Reply stream =
        new Reply() {
          @Override
          public void part(byte[] bytes, Runnable onTaken) {
            lines.append(new String(bytes, StandardCharsets.UTF_8));
            onTaken.run();
          }

          @Override
          public void last(int status, String type, byte[] bytes) {}

          @Override
          public void abort() {}

          @Override
          public void onGone(Runnable action) {}
        };
    user.inStep((_, page) -> page.handle(new Request("GET", "updates", new byte[0]), stream));
    hospital.pass(Duration.ofSeconds(5));
    return lines;
  }

  @Test
  void anOrderThatReleaseFiveQueuedDoesNotGoUnderTheNextPatient() {
    MemoryStore store = new MemoryStore();
    User bot = hospital.enrol("bot", store);
    ConversationId bed =
        hospital.found(
            Patient.retitled("Bed 4", Optional.of(new Patient("Ann", "1"))), doctor, bot);
    hospital.pass(Duration.ofSeconds(5));
    bot.cutOff();
    doctor.inStep(
        (device, _) ->
            device
                .conversation(bed)
                .tag(Optional.of(new Patient("Zed", "9")), device.newSendId(), SendWatcher.NONE));
    Outgoing.Post post =
        new Outgoing.Post(Payload.ofText("40 units"), 0, Spans.NONE, false, List.of());
    SendId id = new SendId(1, 1);
    store.put(new Outgoing(id, bed, post, 1, Long.MAX_VALUE / 4, false, null, Outcome.PENDING));

    bot.reconnect();
    bot.restart();
    hospital.pass(Duration.ofSeconds(30));

    assertThat(store.outgoing(id).outcome())
        .isEqualTo(new Outcome.Refused(Refusal.PATIENT_CHANGED));
  }

  @Test
  void aMuteThatFailsNamesTheServerThatIsDown() {
    List<String> failures = new ArrayList<>();

    nurse.inStep(
        (device, _) ->
            device
                .attention()
                .setMuted(ward, true, Callback.of(_ -> {}, why -> failures.add(why.getMessage()))));
    nurse.failToReachTheAuthority();

    assertThat(failures).singleElement().asString().contains("authority server could not be asked");
  }
}
