package org.chainmail.web.worker;

import static org.teavm.jso.typedarrays.Int8Array.fromJavaArray;

import java.util.Objects;
import org.chainmail.page.Reply;
import org.chainmail.page.Request;
import org.chainmail.web.js.Browser;
import org.chainmail.web.js.TabReply;
import org.chainmail.web.js.Table;
import org.jspecify.annotations.Nullable;
import org.teavm.jso.JSExport;
import org.teavm.jso.typedarrays.Int8Array;

/** The Java code's entry points, which host/worker/main.js calls. */
public final class Worker {
  private static @Nullable Entrance entrance;

  private Worker() {}

  /** {@code kept} is null if this browser has no storage yet. A crowded one is made room in. */
  @JSExport
  public static void start(Browser browser, @Nullable Table kept, boolean crowded) {
    BrowserStore store = kept == null ? null : new BrowserStore(kept);
    if (store != null && crowded) {
      new Clearance(store).makeRoom();
    }
    entrance = new Entrance(browser, store);
  }

  @JSExport
  public static void call(String method, String target, Int8Array body, TabReply tab) {
    Objects.requireNonNull(entrance)
        .handle(new Request(method, target, body.toJavaArray()), new ToTab(tab));
  }

  private static final class ToTab implements Reply {
    private final TabReply tab;

    ToTab(TabReply tab) {
      this.tab = tab;
    }

    @Override
    public void last(int status, String type, byte[] bytes) {
      tab.last(status, fromJavaArray(bytes));
    }

    @Override
    public void part(byte[] bytes, Runnable onTaken) {
      tab.part(fromJavaArray(bytes), onTaken::run);
    }

    @Override
    public void abort() {
      tab.abort();
    }

    @Override
    public void onGone(Runnable action) {
      tab.setOnGone(action::run);
    }
  }
}
