package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.connectors.operations.Exit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Wards are founded and seated from a list, by commands and by a program. */
@Tag("release")
class SeatingIT extends SharedWard {

  @BeforeAll
  static void enroll() {
    ward.enroll("ann", "bob", "cy", "seater", "o'brien");
    ward.onCluster("authority", "service", "seater").succeeds();
  }

  @Test
  void severalPeopleAreAddedOrRemovedInOneEntryOrNotAtAll() {
    String chat = ward.create("ann", "Several", "seater");
    assertThat(ward.as("ann", "add", chat, "bob", "nobody").exitsWith(Exit.REFUSED).err())
        .contains("no enrolled device: nobody.");
    assertThat(ward.as("ann", "add", chat, "bob,cy", "BOB").succeeds().out())
        .contains("saved at 1");
    assertThat(ward.as("ann", "remove", chat, "bob", "nobody").exitsWith(Exit.REFUSED).err())
        .contains("no member 'nobody'");
    assertThat(ward.as("ann", "remove", chat, "bob", "cy", "seater").succeeds().err())
        .contains("Nobody else can receive messages here.");
  }

  @Test
  void aProgramFoundsOnceChangesMembersInOrderAndWritesToARole() {
    ward.onCluster("authority", "role", "Porter on call", "--people=cy").succeeds();
    String found =
        "{'op':'found','ref':'found','title':'Piped','add':['bob'],'id':'%s'}"
            .formatted("ab".repeat(16));
    String chat = pipe(found).getFirst().get("conversation").asText();
    String members = "{'op':'members','conversation':'" + chat + "',";
    List<JsonNode> answers =
        pipe(
            found,
            members + "'add':['ann','cy'],'admin':true}",
            members + "'remove':['cy','bob']}",
            "{'op':'status','ref':'status','conversation':'" + chat + "'}",
            "{'op':'send','ref':'role','role':'porter ON CALL','text':'bed 4'}",
            "{'op':'send','ref':'typo','role':'Porter','text':'bed 5'}");

    assertThat(answerTo("found", answers).get("conversation").asText()).isEqualTo(chat);
    assertThat(answerTo("status", answers).toString())
        .contains("\"members\":[\"ann\",\"seater\"],\"admins\":[\"ann\",\"seater\"]");
    assertThat(answerTo("typo", answers).get("text").asText()).contains("no on-call role");
    String thread = answerTo("role", answers).get("conversation").asText();
    assertThat(Ward.texts(ward.read("cy", thread))).containsExactly("bed 4");
  }

  @Test
  void onlyANewMessageStartsAProgramsConversationWithARole() {
    ward.onCluster("authority", "role", "Chaplain", "--people=bob").succeeds();
    String role = "{'role':'Chaplain','ref':'%s','op':%s}";
    List<JsonNode> answers =
        pipe(
            role.formatted("follow", "'follow'"),
            role.formatted("status", "'status'"),
            role.formatted("acknowledge", "'acknowledge','index':1"),
            role.formatted("correct", "'send','correct':1,'text':'bed 4'"));

    assertThat(List.of("status", "acknowledge", "correct"))
        .allSatisfy(
            ref -> assertThat(answerTo(ref, answers).toString()).contains("has not written"));
    assertThat(ward.as("bob", "status").succeeds().out()).doesNotContain("Chaplain");

    Typed follower = ward.as("seater", "pipe");
    follower.input(
        Stream.of(
                role.formatted("follow", "'follow'"), role.formatted("a", "'send','text':'bed 5'"))
            .map(line -> line.replace('\'', '"'))
            .toList());
    await().atMost(Typed.PATIENCE).until(() -> follower.out().contains("bed 5"));
    follower.succeeds();
  }

  @Test
  void theServiceFollowsTheListAndLeavesWhatAnAdminDidByHand() throws IOException {
    assertThat(
            seat("ann;Ward 1;yes", "bob;Ward 1;", "typo;Ward 1;", "bob;Ward 2;")
                .exitsWith(Exit.ERROR)
                .err())
        .isEqualToIgnoringNewLines("Ward 1: not on the staff: typo");
    String first =
        ward.as("ann", "status", "Ward 1", "--json").succeeds().line().get("conversation").asText();
    ward.as("ann", "add", first, "cy").succeeds();

    assertThat(seat("ann;Ward 1;yes", "bob;Ward 2;", "cy;Ward 2;").succeeds().out().lines())
        .containsExactly("Ward 1: removed bob", "Ward 2: added cy");
    assertThat(seat("ann;Ward 1;yes", "bob;Ward 2;", "cy;Ward 2;").succeeds().out()).isEmpty();
    assertThat(ward.as("ann", "status", first).succeeds().out())
        .contains("ann (admin), cy, seater (admin)");
  }

  @Test
  void theServiceKnowsACurlyApostropheAndRefusesAShiftedRow() throws IOException {
    seat("ann;Ward 3;", "o’brien;Ward 3;").succeeds();

    assertThat(seat("ann;MD;Ward 3;").exitsWith(Exit.ERROR).err())
        .contains("line 2: it has more cells");
    assertThat(seat("ann;Ward 3;").succeeds().out().lines())
        .containsExactly("Ward 3: removed o'brien");
  }

  @Test
  void theServiceRemovesNobodyForASlipInTheList() throws IOException {
    seat("ann;Ward 4;", "bob;Ward 4;", "cy;Ward 4;").succeeds();

    assertThat(seat("ann;Ward 4;\"", "bob;Ward 4;", "cy;Ward 4;\"").exitsWith(Exit.ERROR).err())
        .contains("line 4", "quote");
    assertThat(seat("ann;Ward 4;", "bob,Ward 4,", "cy;Ward 4;").exitsWith(Exit.ERROR).err())
        .contains("line 3: it has too few cells");
    assertThat(seat("ann;Ward 4;", "bob;ward 4;", "cy;Ward 4;").exitsWith(Exit.ERROR).err())
        .contains("'Ward 4'", "'ward 4'");
    for (String half : List.of("bob;;", ";Ward 4;")) {
      assertThat(seat("ann;Ward 4;", half, "cy;Ward 4;").exitsWith(Exit.ERROR).err())
          .contains("Ward 4: a row is half empty, so these stay: bob");
    }
    assertThat(
            seat("ann;Ward 4", "porter;;", "", "bob;Ward 4;\"on\nleave\"", "cy;Ward 4;")
                .succeeds()
                .out())
        .isEmpty();
  }

  @Test
  void aTitleLeadsToAnEmptyWardOnceThatIsReadButNotToOneWhoseMessagesWereLeftOut() {
    ward.create("ann", "Still empty", "bob");
    assertThat(ward.as("bob", "send", "Still empty", "first").exitsWith(Exit.ERROR).err())
        .contains("read it first");

    ward.as("bob", "read", "Still empty").succeeds();

    assertThat(ward.as("bob", "send", "Still empty", "first").succeeds().out())
        .contains("saved at 1");
    ward.as("ann", "add", "Still empty", "cy").succeeds();
    ward.as("cy", "read", "Still empty", "--last=0").succeeds();
    assertThat(ward.as("cy", "send", "Still empty", "second").exitsWith(Exit.ERROR).err())
        .contains("read it first");
  }

  @Test
  void aCommandReplacesTheTagThatItsDeviceMissed() {
    String chat = ward.create("ann", "Bay 2", "bob");
    ward.as("ann", "add", chat, "bob", "--admin").succeeds();
    ward.as("bob", "read", chat).succeeds();
    ward.as("ann", "tag", chat, "--patient=Ada Lind", "--patient-number=H1").succeeds();

    ward.as("bob", "tag", chat, "--patient=Bo Lind", "--patient-number=H2").succeeds();

    assertThat(ward.as("ann", "status", chat).succeeds().out()).contains("Bo Lind");
  }

  @Test
  void aNameThatIsBothATitleAndARoleLeadsToNeither() {
    String titled = ward.create("bob", "Outreach", "ann");
    String[] early = {"send", "Outreach", "early", "--urgent", "--id=" + "cd".repeat(16)};
    ward.as("bob", early).succeeds();
    ward.onCluster("authority", "role", "Outreach", "--people=cy").succeeds();

    assertThat(ward.as("bob", early).succeeds().out()).contains("saved at 1");
    assertThat(ward.as("bob", "send", "Outreach", "bed 9", "--urgent").exitsWith(Exit.ERROR).err())
        .contains("names both a role and a conversation", titled);
    String refusal = ward.as("bob", "send", "Outreach", "bed 9").exitsWith(Exit.ERROR).err();
    String call = refusal.lines().toList().get(1).substring(0, titled.length());
    ward.as("bob", "send", call, "bed 9").succeeds();

    assertThat(Ward.texts(ward.read("cy", call))).containsExactly("bed 9");
    assertThat(Ward.texts(ward.read("ann", titled))).containsExactly("[urgent] early");
  }

  @Test
  void theServiceIsToldWhatMergedCellsMeanAndRunsOnlyAsAService() throws IOException {
    Files.writeString(folder.resolve("merged.csv"), "ward,login\nWard 5,ann\n,bob\n");
    String[] seat = {
      "seat",
      "--csv=merged.csv",
      "--state=merged.json",
      "--once",
      "--empty-ward=above",
      "--dir=" + ward.dir()
    };

    assertThat(ward.as("ann", seat).exitsWith(Exit.ERROR).err()).contains("authority service ann");
    assertThat(
            ward.type(
                    ObjectArrays.concat(
                        seat,
                        new String[] {"--home=" + ward.home("seater"), Ward.WAIT},
                        String.class))
                .succeeds()
                .out())
        .contains("Ward 5: added ann, bob");
  }

  private static Typed seat(String... rows) throws IOException {
    Files.writeString(folder.resolve("staff.csv"), "Login;Ward;Admin\n" + String.join("\n", rows));
    return ward.as(
        "seater", "seat", "--csv=staff.csv", "--state=wards.json", "--once", "--dir=" + ward.dir());
  }

  private static List<JsonNode> pipe(String... requests) {
    List<String> lines = Stream.of(requests).map(it -> it.replace('\'', '"')).toList();
    return ward.as("seater", "pipe").input(lines).succeeds().lines();
  }

  private static JsonNode answerTo(String ref, List<JsonNode> answers) {
    return answers.stream()
        .filter(it -> it.get("ref").asText().equals(ref))
        .findAny()
        .orElseThrow();
  }
}
