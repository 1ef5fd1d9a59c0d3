package org.chainmail.lab.chaos.devices;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.chainmail.lab.checker.EventIndex;
import org.chainmail.lab.checker.Observation;
import org.chainmail.lab.checker.RecordFile;

/** A record as it is being made. Thread-safe. */
public final class Recording implements AutoCloseable {
  private final BufferedWriter file;
  private final List<Observation> events = new ArrayList<>();
  private final List<Consumer<Observation>> listeners = new CopyOnWriteArrayList<>();

  public Recording(Path file) throws IOException {
    this.file = Files.newBufferedWriter(file, StandardOpenOption.CREATE_NEW);
  }

  /** The time for an event. No clock skew applies to it. */
  public static long now() {
    return System.currentTimeMillis();
  }

  public void add(Observation event) {
    String line = RecordFile.format(event);
    synchronized (this) {
      events.add(event);
      try {
        file.append(line).append('\n').flush();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    listeners.forEach(listener -> listener.accept(event));
  }

  public void fault(String what) {
    add(new Observation.Fault(now(), what));
  }

  public void trouble(String process, String what) {
    add(new Observation.Trouble(now(), process, what));
  }

  /** The listener hears of each later event, on the thread that adds it. */
  public void listen(Consumer<Observation> listener) {
    listeners.add(listener);
  }

  public synchronized List<Observation> events() {
    return new ArrayList<>(events);
  }

  public EventIndex ledger() {
    return new EventIndex(events());
  }

  @Override
  public synchronized void close() throws IOException {
    file.close();
  }
}
