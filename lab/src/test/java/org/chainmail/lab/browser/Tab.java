package org.chainmail.lab.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;

import com.google.gson.JsonObject;
import com.microsoft.playwright.Browser;
import com.microsoft.playwright.BrowserContext;
import com.microsoft.playwright.Locator;
import com.microsoft.playwright.Page;
import com.microsoft.playwright.assertions.LocatorAssertions;
import com.microsoft.playwright.options.AriaRole;
import com.microsoft.playwright.options.ColorScheme;
import com.microsoft.playwright.options.FilePayload;
import com.microsoft.playwright.options.ScreenshotCaret;
import com.microsoft.playwright.options.ViewportSize;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;

/** The chat page in a browser tab, with a verb for each thing that a user does. */
final class Tab implements AutoCloseable {
  /** Set this property to a folder to get a picture of every state that the tests pass through. */
  private static final String SCREENSHOTS = System.getProperty("chainmail.screenshots");

  /** Set this property to hunt for races: all that the page sends or hears is up to so late. */
  private static final int JITTER_MILLIS = Integer.getInteger("chainmail.jitter", 0);

  private static final int DESKTOP_WIDTH = 1200;

  private static final String JITTER =
      """
      const pause = () => new Promise((go) => setTimeout(go, Math.random() ** 3 * %d));
      const late = (call) => async function (...values) {
        await pause();
        return call.apply(this, values).finally(pause);
      };
      fetch = late(fetch);
      ReadableStreamDefaultReader.prototype.read = late(ReadableStreamDefaultReader.prototype.read);
      """
          .formatted(JITTER_MILLIS);

  private final BrowserContext context;
  private final Page page;
  private final List<String> errors;

  Tab(Browser browser, URI link) {
    this(browser.newContext(desktop()), link, new ArrayList<>());
  }

  Tab(Browser browser, URI link, Network network) {
    this(browser.newContext(desktop().setProxy(network.proxy())), link, new ArrayList<>());
  }

  private static Browser.NewContextOptions desktop() {
    return new Browser.NewContextOptions()
        .setViewportSize(DESKTOP_WIDTH, 800)
        .setTimezoneId(morningZone());
  }

  Tab(BrowserContext context, URI link, List<String> errors) {
    this.context = context;
    this.errors = errors;
    context.setDefaultTimeout((double) Chromium.PATIENCE.toMillis());
    if (JITTER_MILLIS > 0) {
      context.addInitScript(JITTER);
    }
    // A browser with a profile starts with a blank tab.
    page =
        context.pages().stream()
            .filter(it -> it.url().equals("about:blank"))
            .findAny()
            .orElseGet(context::newPage);
    page.onPageError(errors::add);
    page.onConsoleMessage(
        message -> {
          // A refused or broken request is the page's to handle, and the tests look at how it does.
          if (message.type().equals("error")
              && !message.text().startsWith("Failed to load resource")
              && !message.text().endsWith("when fetching the script.")
              && !message.text().startsWith("WebSocket connection to")) {
            errors.add(message.text());
          }
        });
    page.navigate(link.toString());
  }

  Page page() {
    return page;
  }

  List<String> errors() {
    return errors;
  }

  /** In the same browser. It is closed with this one, and its errors are this one's. */
  Tab another(URI link) {
    return new Tab(context, link, errors);
  }

  /** Makes this browser the device that its link invites. */
  Tab join() {
    press("Join on this device");
    assertThat(find(".sidebar")).isVisible();
    return this;
  }

  Tab open(String title) {
    line(title).click();
    assertThat(page.locator("#title")).hasText(title);
    assertThat(page.locator(".composer, .closed")).isVisible();
    return this;
  }

  void send(String text) {
    composer().fill(text);
    composer().press("Enter");
  }

  void search(String text) {
    find(".sidebar [type=search]").fill(text);
  }

  void keys(String... keys) {
    for (String key : keys) {
      page.keyboard().press(key);
    }
  }

  void attach(String name, String type, byte[] bytes) {
    find(".composer [type=file]").setInputFiles(new FilePayload(name, type, bytes));
  }

  void press(String button) {
    button(button).click();
  }

  void press(String button, Locator within) {
    button(within, button).click();
  }

  /** The focus keeps a saved message's buttons showing, where a pointer may be left behind. */
  void actOn(String text, String button) {
    saved(text).focus();
    press(button, saved(text));
  }

  /** Once the search has narrowed to them, since the list moves until then. */
  void pickColleague(String typed, String name) {
    page.getByLabel("Find a colleague").fill(typed);
    assertThat(find(".choices .full-name bdi")).hasText(new String[] {name});
    page.getByLabel(name).check();
  }

  /** Headless Chromium never hides a tab, so the page is told as the browser would tell it. */
  void setHidden(boolean hidden) {
    page.evaluate(
        """
        (hidden) => {
          Object.defineProperty(document, "hidden", { value: hidden, configurable: true });
          document.dispatchEvent(new Event("visibilitychange"));
        }\
        """,
        hidden);
  }

  void useTouch() {
    JsonObject on = new JsonObject();
    on.addProperty("enabled", true);
    context.newCDPSession(page).send("Emulation.setTouchEmulationEnabled", on);
    page.waitForFunction("() => matchMedia('(pointer: coarse)').matches");
  }

  void usePhone(int width, int height) {
    page.setViewportSize(width, height);
    useTouch();
  }

  /** Neither off the screen nor clipped by what it scrolls in. Rounding may cost a sliver. */
  void assertWhollyInSight(Locator element) {
    assertThat(element).isInViewport(new LocatorAssertions.IsInViewportOptions().setRatio(0.98));
  }

  byte[] download(String button) throws IOException {
    Locator target =
        page.getByRole(AriaRole.BUTTON, new Page.GetByRoleOptions().setName(button)).last();
    return Files.readAllBytes(page.waitForDownload(target::click).path());
  }

  Locator line(String title) {
    return page.locator(".line:not(.hit)")
        .filter(
            new Locator.FilterOptions()
                .setHas(
                    page.locator(".title")
                        .getByText(title, new Locator.GetByTextOptions().setExact(true))));
  }

  /** The message, saved or not, whose own text holds this. */
  Locator message(String text) {
    return page.locator(".message")
        .filter(new Locator.FilterOptions().setHas(page.locator(".text").getByText(text)));
  }

  Locator saved(String text) {
    return message(text).and(find("[data-index]"));
  }

  Locator composer() {
    return page.getByLabel("Message", new Page.GetByLabelOptions().setExact(true));
  }

  Locator button(String name) {
    return button(find("body"), name);
  }

  Locator texts() {
    return page.locator(".message .text");
  }

  Locator find(String selector) {
    return page.locator(selector);
  }

  void screenshot(String name) {
    if (SCREENSHOTS == null) {
      return;
    }
    ViewportSize size = page.viewportSize();
    if (size.width < DESKTOP_WIDTH) {
      shoot(name + "-narrow", size.width, size.height, ColorScheme.LIGHT);
    } else {
      shoot(name + "-narrow", 390, 720, ColorScheme.LIGHT);
      shoot(name + "-dark", size.width, size.height, ColorScheme.DARK);
      shoot(name + "-wide", size.width, size.height, ColorScheme.LIGHT);
    }
  }

  /** Wherever it is now about eight in the morning, so that no test runs across midnight. */
  private static String morningZone() {
    int hour = LocalTime.now(ZoneOffset.UTC).getHour();
    int hoursBehind = Math.floorMod(hour + 4, 24) - 12;
    // Firefox takes only canonical names, which Etc/GMT+0 is not.
    return hoursBehind == 0 ? "UTC" : "Etc/GMT%+d".formatted(hoursBehind);
  }

  private void shoot(String name, int width, int height, ColorScheme scheme) {
    page.setViewportSize(width, height);
    page.emulateMedia(new Page.EmulateMediaOptions().setColorScheme(scheme));
    page.screenshot(
        new Page.ScreenshotOptions()
            .setCaret(ScreenshotCaret.INITIAL)
            .setPath(Path.of(SCREENSHOTS, name + ".png")));
  }

  private static Locator button(Locator within, String name) {
    return within.getByRole(
        AriaRole.BUTTON, new Locator.GetByRoleOptions().setName(name).setExact(true));
  }

  @Override
  public void close() {
    context.close();
  }
}
