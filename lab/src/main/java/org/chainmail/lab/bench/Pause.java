package org.chainmail.lab.bench;

/** A time for which a server gets no processor, on the run's clock. */
record Pause(long fromMicros, long untilMicros) {
  long micros() {
    return untilMicros - fromMicros;
  }
}
