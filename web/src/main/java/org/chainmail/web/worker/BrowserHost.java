package org.chainmail.web.worker;

import static org.teavm.jso.typedarrays.Int8Array.fromJavaArray;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.Setup;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.Host;
import org.chainmail.device.host.Socket;
import org.chainmail.device.host.SocketEvents;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.identity.ServerName;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.page.PageHost;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.web.js.Browser;
import org.chainmail.web.js.Promises;
import org.teavm.jso.browser.Performance;
import org.teavm.jso.browser.Window;

/** Runs one device, and the logic behind its page, on the worker's event loop. */
final class BrowserHost implements Host, PageHost {
  private static final Duration OLDEST_REVOCATIONS = Duration.ofHours(24);

  /** Lets the page read why, before the device is opened again. */
  private static final int REOPEN_MILLIS = 3000;

  /** So that a store that keeps failing does not drain a battery. */
  private static final int SHORTEST_LIFE_MILLIS = 10_000;

  private record Event(Runnable work, boolean evenIfEnded) {}

  private final Browser browser;
  private final Runnable onCalledRevoked;
  private final RandomGenerator random = new SecureRandom();
  private final Queue<Event> events = new ArrayDeque<>();
  private final DeviceCore device;
  private Account account;
  private boolean stepIsDue;
  private boolean halted;
  private int timer;

  /** {@code onCalledRevoked} hears a claim that anyone on the way to a server could make. */
  BrowserHost(Browser browser, Account account, DeviceStore store, Runnable onCalledRevoked) {
    this.browser = browser;
    this.account = account;
    this.onCalledRevoked = onCalledRevoked;
    Setup setup =
        new Setup(
            account.signer(),
            account.wrappingKey(),
            account.site().trust(),
            account.relays(),
            account.witnesses(),
            store,
            OLDEST_REVOCATIONS,
            null,
            Level.NEWEST);
    device = new DeviceCore(setup, this);
    tell(device::start);
    tell(device::resume);
  }

  DeviceCore device() {
    return device;
  }

  Account account() {
    return account;
  }

  /** For later connections. */
  void use(Account changed) {
    account = changed;
  }

  /** For good, so that no step finds its store closed under it. */
  void halt() {
    halted = true;
  }

  /** In the next step, unless the device has ended. */
  void tell(Runnable work) {
    add(new Event(work, false));
  }

  @Override
  public void step(Runnable work) {
    add(new Event(work, true));
  }

  private void add(Event event) {
    events.add(event);
    if (!stepIsDue) {
      stepIsDue = true;
      browser.soon(this::runStep);
    }
  }

  /** Events that arrived together share a step, and so one sync of the disk. */
  private void runStep() {
    if (halted) {
      return;
    }
    stepIsDue = false;
    Queue<Event> batch = new ArrayDeque<>(events);
    events.clear();
    boolean wasRunning = device.ending().isEmpty();
    device.step(
        nowMillis(),
        System.currentTimeMillis(),
        () -> {
          while (!batch.isEmpty()) {
            batch.remove().work.run();
          }
        });
    batch.stream().filter(Event::evenIfEnded).forEach(event -> event.work.run());
    if (wasRunning && device.ending().isPresent()) {
      String why = device.trouble().orElseThrow().describe(device.connectionProblem());
      Window.setTimeout(
          () -> browser.restart(why, 0),
          (int) Math.max(REOPEN_MILLIS, SHORTEST_LIFE_MILLIS - nowMillis()));
    }
  }

  @Override
  public <F> Socket dial(ServerRole server, HostAndPort address, SocketEvents<F> heard) {
    Channel.Listener inSteps =
        new Channel.Listener() {
          private Hash certificate = Hash.ZERO;

          @Override
          public void onIdentified(ServerName proved) {
            certificate = proved.certificate();
          }

          @Override
          public void onFirstBytes() {
            tell(heard::onFirstBytes);
          }

          @Override
          public void onOpen() {
            tell(() -> heard.onOpen(certificate));
          }

          @Override
          public void onFrame(byte[] frame) {
            tell(() -> heard.onFrame(frame));
          }

          @Override
          public void onPartOfFrame() {
            tell(heard::onPartOfFrame);
          }

          @Override
          public void onClosed(Disconnect why) {
            boolean revoked = why.reason() == Disconnect.Reason.REVOKED;
            tell(() -> heard.onClosed(address + ": " + why.detail(), revoked));
            if (revoked) {
              onCalledRevoked.run();
            }
          }
        };
    ServerRole role =
        switch (server) {
          case RELAY -> ServerRole.RELAY;
          case WITNESS -> ServerRole.WITNESS;
          case AUTHORITY -> ServerRole.AUTHORITY;
        };
    return new Channel(account.site(), role, address, account.signer(), inSteps);
  }

  @Override
  public void wakeAt(long atMillis) {
    Window.clearTimeout(timer);
    // A browser may round a delay down, and runs at once one that overflows.
    int delay = Math.clamp(atMillis - nowMillis() + 1, 0, Integer.MAX_VALUE);
    timer =
        Window.setTimeout(
            () -> {
              if (nowMillis() < atMillis) {
                wakeAt(atMillis);
              } else {
                tell(() -> {});
              }
            },
            delay);
  }

  @Override
  public void after(Duration delay, Runnable work) {
    if (delay.isZero()) {
      step(work);
    } else {
      Window.setTimeout(() -> step(work), (int) delay.toMillis());
    }
  }

  @Override
  public long nowMillis() {
    return (long) Performance.now();
  }

  @Override
  public RandomGenerator secrets() {
    return random;
  }

  @Override
  public RandomGenerator chance() {
    return random;
  }

  @Override
  public void report(String what, Throwable cause) {
    Throwable beneath = cause.getCause();
    System.err.println(what + ": " + cause + (beneath == null ? "" : ", from " + beneath));
  }

  @Override
  public String localTime(long unixMillis) {
    return browser.localTime((double) unixMillis);
  }

  @Override
  public void drawQr(String text, Callback<List<String>> rows) {
    Promises.await(
        browser.drawQr(text),
        rows.from(all -> Splitter.on('\n').omitEmptyStrings().splitToList(all.stringValue())));
  }

  @Override
  public void readQr(byte[] photo, Callback<String> text) {
    readQr(browser, photo, text);
  }

  static void readQr(Browser browser, byte[] photo, Callback<String> text) {
    Promises.await(
        browser.readQr(fromJavaArray(photo)),
        Callback.of(
            found -> {
              if (found.stringValue().isEmpty()) {
                text.fail(
                    "No code can be read in that photo. Take it again, closer and square on.");
              } else {
                text.accept(found.stringValue());
              }
            },
            _ -> text.fail("That photo cannot be read. Take it again.")));
  }

  @Override
  public boolean isLocked() {
    return false;
  }
}
