package org.chainmail.lab.browser;

import com.microsoft.playwright.Page;

/** Keeps a tab's requests for rows from leaving, so that a test decides what happens meanwhile. */
final class HeldLoads {
  private static final String HOLD =
      """
      (pattern) => {
        const send = window.fetch;
        const held = [];
        window.loads = { held, send };
        window.fetch = async (url, options) => {
          if (new RegExp(pattern).test(url)) await new Promise((pass, fail) => held.push({ pass, fail }));
          return send(url, options);
        };
      }\
      """;

  private final Page page;

  HeldLoads(Tab tab) {
    this(tab, "/page[?]");
  }

  /** Holds other requests, whose addresses match a pattern. */
  HeldLoads(Tab tab, String pattern) {
    page = tab.page();
    page.evaluate(HOLD, pattern);
  }

  void awaitOne() {
    page.waitForFunction("() => loads.held.length > 0");
  }

  void passOne() {
    awaitOne();
    page.evaluate("() => loads.held.shift().pass()");
  }

  void failOne() {
    awaitOne();
    page.evaluate("() => loads.held.shift().fail(new TypeError())");
  }

  /** Lets those that are held go, and holds no more. */
  void release() {
    page.evaluate("() => { fetch = loads.send; loads.held.forEach((load) => load.pass()); }");
  }
}
