package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import com.microsoft.playwright.assertions.LocatorAssertions.IsInViewportOptions;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.OtherReport;
import org.chainmail.client.content.Place;
import org.chainmail.client.content.ReportLabel;
import org.chainmail.client.content.ReportLabel.Status;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;

class ReportMarksTest extends BrowserTest {
  private static final ReportLabel FIRST = new ReportLabel(Status.FINAL, "2027-01-08 09:10");
  private static final ReportLabel SECOND = new ReportLabel(Status.CORRECTED, "2027-01-08 10:40");

  @Test
  void aReportThatIsOnTheScreenGetsItsMarkAndSoDoesAQuotationOfIt() throws IOException {
    Clinician nurse = enrol("Priya Raman");
    Clinician lab = enrol("Laboratory");
    ConversationId ward = nurse.found("Ward 7", lab);
    long first = lab.say(ward, report(FIRST, "6.4 mmol/L HH CRITICAL").asUrgent());
    Tab priya = browse(nurse).open("Ward 7");
    priya.actOn("6.4", "Reply");
    priya.send("Calling the registrar");
    assertThat(priya.message("Calling")).containsText("Saved as #2");
    var earlier =
        new OtherReport.Posted(
            new Place(ward, first), lab.cite(ward, Citation.Kind.REPLY, first).hash());

    lab.say(
        ward,
        report(SECOND, "4.1 mmol/L corrected")
            .listing(List.of(new OtherReport(SECOND, FIRST, false, Optional.of(earlier)))));

    String mark = "The laboratory sent a CORRECTED report at 2027-01-08 10:40";
    assertThat(priya.find(".see-other .other-report.warns")).hasText(mark + ": see #3");
    assertThat(priya.find(".see-other .text")).containsText("Potassium: 6.4");
    assertThat(priya.find(".see-other .text")).hasCSS("text-decoration-line", "none");
    assertThat(priya.message("Calling").locator(".quote")).containsText(mark);
    assertThat(priya.message("4.1").locator(".other-report:not(.warns)"))
        .hasText("The laboratory sent a FINAL report earlier, at 2027-01-08 09:10: see #1");
    priya.screenshot("report-marks");

    lab.sayMany(ward, "Sample ", 20);
    assertThat(priya.message("Sample 20.")).isVisible();
    priya.find(".see-other .text").evaluate("it => it.scrollIntoView({ block: 'start' })");
    assertThat(priya.find(".other-report.warns"))
        .isInViewport(new IsInViewportOptions().setRatio(0.9));
  }

  private static Content report(ReportLabel label, String potassium) {
    return Content.of(
        """
      Okafor, Ada · H123 · born 1961-04-02 · 7N 12 B
      %s · Electrolytes · taken 2027-01-08 08:30 · order A1002 · reported %s
      Potassium: %s
      Sodium: 139 mmol/L (range 135-145)"""
            .formatted(label.status(), label.time(), potassium));
  }
}
