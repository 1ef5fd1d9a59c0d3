package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.NewConversation;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.junit.jupiter.api.Test;

/** Nadia and Oscar have each continued the ward, from branches on which the other was no admin. */
class RivalSuccessorsTest extends WardTest {
  @Test
  void anAdminRetiresHersAndTheWarningGoes() {
    continueAlone(nadia, "Triage A");
    tab.line("Triage A").click();
    continueAlone(oscar, "Triage B");
    assertThat(tab.find(".conversation")).containsText("This ward was continued twice");

    tab.press("Retire this one");
    tab.press("Retire");

    assertThat(tab.find(".conversation")).containsText("You are no longer in this conversation");
    tab.line("Triage B").click();
    assertThat(tab.find("#title")).containsText("Triage B");
    assertThat(tab.find(".conversation textarea")).isVisible();
    assertThat(tab.find(".conversation")).not().containsText("continued twice");
  }

  private void continueAlone(Clinician admin, String title) {
    Head head = admin.device().conversation(ward).summary().join().head();
    Control.Predecessor cited =
        new Control.Predecessor(
            ward, head, Hash.ZERO, Optional.empty(), Control.Predecessor.Terms.SOLE);
    List<Control.Seat> seats =
        Stream.of(nadia, oscar).map(it -> new Control.Seat(it.device().user(), false)).toList();
    admin
        .device()
        .found(new NewConversation(title, seats, Optional.of(cited)))
        .join()
        .settled()
        .join();
  }
}
