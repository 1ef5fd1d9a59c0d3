package org.chainmail.app;

import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.chainmail.client.DeviceFolder;
import org.chainmail.client.content.Transcript;
import org.chainmail.client.host.CoreThread;
import org.chainmail.device.host.Callback;
import org.chainmail.page.PageHost;
import org.chainmail.page.Problem;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the logic behind the page on the device's thread. */
final class ProcessHost implements PageHost {
  private static final Logger log = LoggerFactory.getLogger(ProcessHost.class);

  private final CoreThread thread;
  private final Path home;

  ProcessHost(CoreThread thread, Path home) {
    this.thread = thread;
    this.home = home;
  }

  @Override
  public void step(Runnable work) {
    AtomicBoolean begun = new AtomicBoolean();
    Runnable once =
        () -> {
          // The lock is for when the device has ended, and any thread may come here.
          synchronized (this) {
            if (!begun.getAndSet(true)) {
              work.run();
            }
          }
        };
    var _ =
        thread
            .perform(_ -> once.run())
            .exceptionallyAsync(
                _ -> {
                  once.run();
                  return null;
                });
  }

  @Override
  public void after(Duration delay, Runnable work) {
    CompletableFuture.delayedExecutor(delay.toMillis(), TimeUnit.MILLISECONDS, this::step)
        .execute(work);
  }

  @Override
  public long nowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public String localTime(long unixMillis) {
    return Transcript.time(unixMillis, ZoneId.systemDefault());
  }

  @Override
  public void drawQr(String text, Callback<List<String>> rows) {
    aside(() -> QrCodes.draw(text), rows);
  }

  @Override
  public void readQr(byte[] photo, Callback<String> text) {
    aside(() -> QrCodes.read(photo), text);
  }

  @Override
  public boolean isLocked() {
    return DeviceFolder.isLocked(home);
  }

  @Override
  public void report(String what, Throwable cause) {
    log.warn(what, cause);
  }

  /** A picture would hold up messages. */
  private <T> void aside(Supplier<T> work, Callback<T> result) {
    Thread.startVirtualThread(
        () -> {
          try {
            result.accept(work.get());
          } catch (RuntimeException e) {
            result.fail(String.valueOf(Problem.of(e, this::report).getMessage()));
          }
        });
  }
}
