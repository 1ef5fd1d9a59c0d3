package org.chainmail.app;

import com.google.common.base.Throwables;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceBuilder;
import org.chainmail.client.Trouble;
import org.chainmail.client.content.Pages;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a device open. Once it has stopped, as for a full disk, it is opened again when it can be.
 */
final class Reopener implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(Reopener.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final String PROBE = "probe";

  /** Enough that the device will not at once stop again. */
  private static final int PROBE_BYTES = 256 * 1024;

  private final DeviceBuilder builder;
  private final Path home;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("reopener").daemon().factory());
  private Device device;
  private String lastFailure = "";

  Reopener(DeviceBuilder builder, Path home) {
    this.home = home;
    this.builder = builder;
    this.device = builder.open();
  }

  synchronized Device device() {
    return device;
  }

  synchronized void usePassphrase(String passphrase) {
    builder.passphrase(passphrase);
  }

  void watch(Consumer<Device> onReopened) {
    long millis = INTERVAL.toMillis();
    var _ =
        timer.scheduleWithFixedDelay(
            () -> check(onReopened), millis, millis, TimeUnit.MILLISECONDS);
  }

  private void check(Consumer<Device> onReopened) {
    try {
      reopenIfStopped().ifPresent(onReopened);
    } catch (RuntimeException e) {
      String why = String.valueOf(Throwables.getRootCause(e).getMessage());
      if (!why.equals(lastFailure)) {
        lastFailure = why;
        log.warn("The device cannot be opened again yet: {}", why);
      }
    }
  }

  private synchronized Optional<Device> reopenIfStopped() {
    if (device.trouble().filter(Trouble::hasStopped).isEmpty()
        || home.toFile().getUsableSpace() < 2 * PROBE_BYTES) {
      return Optional.empty();
    }
    Device fresh = builder.open();
    try {
      Pages.await(fresh.putNote(PROBE, new byte[PROBE_BYTES]));
      Pages.await(fresh.putNote(PROBE, new byte[0]));
    } catch (RuntimeException e) {
      fresh.close();
      throw e;
    }
    device.close();
    device = fresh;
    lastFailure = "";
    return Optional.of(fresh);
  }

  void stopWatching() {
    timer.close();
  }

  /** Closes the device too. */
  @Override
  public void close() {
    stopWatching();
    device().close();
  }
}
