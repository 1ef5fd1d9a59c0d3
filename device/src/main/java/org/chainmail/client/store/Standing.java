package org.chainmail.client.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Alarm;
import org.chainmail.protocol.Receipt;
import org.jspecify.annotations.Nullable;

/**
 * What a device knows about a conversation's trustworthiness, besides the chain itself.
 *
 * @param acknowledged how many of the alarms the user has acknowledged
 * @param provisional whether the checkpoint that the device joined at is still unconfirmed
 */
public record Standing(
    List<Alarm> alarms, int acknowledged, @Nullable Owed owed, boolean provisional) {
  public static final Standing CLEAN = new Standing(List.of(), 0, null, false);

  /** A receipt that shows entries through an index that the device has not been given. */
  public record Owed(Receipt receipt, long through, long sinceMillis) {}

  /** Nothing is recorded after a fork, so it is the last alarm if there is one. */
  public Optional<Alarm.Fork> fork() {
    return isForked() ? Optional.of((Alarm.Fork) alarms.getLast()) : Optional.empty();
  }

  public boolean isForked() {
    return !alarms.isEmpty() && alarms.getLast() instanceof Alarm.Fork;
  }

  /** A device that hears of a fork early may still fetch what lies before the disputed entry. */
  public long lastToFetch() {
    return isForked() ? fork().orElseThrow().evidence().index() - 1 : Long.MAX_VALUE;
  }

  /** What it fetches then can be read, but no program is to act on it. */
  public long lastToAnnounce() {
    long held = isForked() ? fork().orElseThrow().agreedAtMost() : Long.MAX_VALUE;
    return held < lastToFetch() ? held : Long.MAX_VALUE;
  }

  public Standing with(Alarm alarm) {
    List<Alarm> all = new ArrayList<>(alarms);
    all.add(alarm);
    return new Standing(List.copyOf(all), acknowledged, owed, provisional);
  }

  public Standing withAlarmsAcknowledged() {
    return new Standing(alarms, alarms.size(), owed, provisional);
  }

  public Standing withOwed(@Nullable Owed owed) {
    return new Standing(alarms, acknowledged, owed, provisional);
  }

  public Standing withProvisional(boolean provisional) {
    return new Standing(alarms, acknowledged, owed, provisional);
  }
}
