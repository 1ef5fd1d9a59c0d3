package org.chainmail.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.List;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.Callback;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.page.PageHost;
import org.chainmail.page.PageService;
import org.chainmail.page.Reply;
import org.chainmail.page.Request;

/** What serves the page, on a simulated device, for reading only. */
record PageOnDevice(SimulatedDevice device) implements PageHost {
  PageService start(DeviceCore core) {
    return new PageService(core, this);
  }

  static void get(PageService page, String target, Callback<String> result) {
    page.handle(
        new Request("GET", target, new byte[0]),
        new Reply() {
          @Override
          public void last(int status, String type, byte[] bytes) {
            if (status == 200) {
              result.accept(new String(bytes, UTF_8));
            } else {
              result.fail(status + " " + new String(bytes, UTF_8));
            }
          }

          @Override
          public void part(byte[] bytes, Runnable onTaken) {
            result.fail("a stream");
          }

          @Override
          public void abort() {
            result.fail("cut short");
          }

          @Override
          public void onGone(Runnable action) {}
        });
  }

  @Override
  public void step(Runnable work) {
    after(Duration.ZERO, work);
  }

  @Override
  public void after(Duration delay, Runnable work) {
    device.machine().world().after(delay.toNanos(), () -> device.run(_ -> work.run()));
  }

  @Override
  public long nowMillis() {
    return Duration.ofNanos(device.machine().world().nanoTime()).toMillis();
  }

  @Override
  public String localTime(long unixMillis) {
    return "then";
  }

  @Override
  public void drawQr(String text, Callback<List<String>> rows) {
    rows.fail("there is no screen");
  }

  @Override
  public void readQr(byte[] photo, Callback<String> text) {
    text.fail("there is no camera");
  }

  @Override
  public boolean isLocked() {
    return false;
  }

  @Override
  public void report(String what, Throwable cause) {
    throw new AssertionError(what, cause);
  }
}
