package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Listing;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.Search;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A changed name or login keeps the person, and a doubt holds up only its own record. */
class SyncRulesTest extends OperatorTest {
  private static final String HEADINGS = "login,name,staff number";

  private Certificate nora;
  private int files;

  private void hire() throws IOException {
    sync(Exit.DONE, "ada,Ada Abel,1", "nhale,Nora Hale,2", "gone,Gil Owen,3");
    nora = enrol(operate(Exit.DONE, "invite", "nhale", "--staff-number", "2"));
  }

  private String sync(int status, String... rows) throws IOException {
    String list = staffList(ObjectArrays.concat(HEADINGS, rows));
    return operate(status, "sync", list, "--apply", "--out", path("sent" + files++));
  }

  private boolean hasLeft(String user) {
    return authority.directory().hasLeft(new UserId(user));
  }

  @Test
  void aNewSurnameAndLoginKeepThePersonAndHerDevices() throws IOException {
    hire();

    assertThat(sync(Exit.DONE, "ada,Ada Stone,1", "nbrook,Nora Brook,2"))
        .contains("Ada Abel -> Ada Stone", "login nhale -> nbrook", "leaves   gone");
    stop();
    start();

    assertThat(authority.directory().lists(nora)).isTrue();
    assertThat(sync(Exit.DONE, "ada,Ada Stone,1", "nbrook,Nora Brook,2")).isEmpty();
    assertThat(operate(Exit.DONE, "list", "nbrook")).contains(nora.id().toString(), "Nora Brook");
    assertThat(operate(Exit.DONE, "role", "Renal", "--people=nbrook")).contains("nhale");
    assertThat(operate(Exit.ERROR, "invite", "nbrook", "--same-person")).contains("user nhale");
    assertThat(sync(Exit.ERROR, "ada,Ada Stone,1", "nbrook,Nora Brook,2", "nhale,Nora Hale,9"))
        .contains("line 4: nhale is the login of staff number 2");
    operate(Exit.DONE, "revoke", "nbrook", "--leaver");
    assertThat(hasLeft("nhale")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "nhale,Nora Hale,",
        "nhale,Nora Hale,77",
        "nhale,Hale, Nora,2",
        "n hale,Nora Hale,2",
        ",Nora Hale,",
        "newcomer,Tom Pike,2",
        "nhale,Nora Hale,2\nnhale,Nia Holt,2"
      })
  void aDoubtfulRowHoldsUpNeitherTheLeaverNorTheJoinerAndRevokesNobody(String row)
      throws IOException {
    hire();

    assertThat(sync(Exit.ERROR, "ada,Ada Abel,1", "eve,Eve Ito,5", row))
        .contains("Held", "  line ");

    assertThat(hasLeft("gone")).isTrue();
    assertThat(authority.directory().lists(nora)).isTrue();
    assertThat(operate(Exit.DONE, "list"))
        .contains("Eve Ito", "Nora Hale")
        .doesNotContain("Pike", "Holt", "newcomer");
  }

  @Test
  void aLeaverWhomThisOperatorMayNotRevokeHoldsUpNobodyElse() throws IOException {
    hire();
    operate(Exit.DONE, "certify", "operator", "gone", "--out", path("theirs"));
    operate(Exit.DONE, "certify", "operator", "dee", "--scope=help-desk", "--out", path("dee"));
    String list = staffList(HEADINGS, "ada,Ada Abel,1");

    run(
        Exit.ERROR,
        "authority",
        "sync",
        list,
        "--apply",
        "--operator",
        path("dee"),
        "--at",
        server.address().toString());

    assertThat(told).contains("gone: that needs an operator with the scope 'all'");
    assertThat(List.of(hasLeft("nhale"), hasLeft("gone"))).containsExactly(true, false);
  }

  @Test
  void namesThatHaveAllSlippedByARowAreHeld() throws IOException {
    List<String> names = List.of("Ann", "Bob", "Cy", "Di", "Ed", "Flo", "Gus");
    IntFunction<String[]> slipped =
        by ->
            IntStream.range(0, 7)
                .mapToObj(i -> "u%d,%s,%d".formatted(i, names.get((i + by) % 7), i + 1))
                .toArray(String[]::new);
    sync(Exit.DONE, slipped.apply(0));

    assertThat(sync(Exit.ERROR, slipped.apply(1))).contains("column had slipped", "--renamed");
    assertThat(operate(Exit.DONE, "list", "ann")).contains("u0");
  }

  @Test
  void aGuestsLoginAndAJobTitleAreTaken() throws IOException {
    String list =
        staffList(
            HEADINGS + ",job title", "li_other.example#EXT#@trust.example,Li Wu,4,Anaesthetist");
    operate(Exit.DONE, "sync", list, "--apply", "--out", path("sent"));

    assertThat(operate(Exit.DONE, "sync", list)).isEmpty();
    Search search = Search.newBuilder().setText("anaes").setLimit(5).build();
    assertThat(authority.directory().search(search).getCardsList())
        .map(it -> Listing.decode(it.getListing().toByteArray()))
        .filteredOn(it -> it.isAuthentic(authority.anchor().newTrust(Ed25519.fastest())))
        .map(it -> it.user() + " " + it.title())
        .containsExactly("li_other.example-ext-@trust.example Anaesthetist");
  }
}
