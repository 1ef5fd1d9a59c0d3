package org.chainmail.device;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.Notice;
import org.chainmail.client.Payload;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Condition;
import org.chainmail.client.text.Legible;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.MonotonicClock;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;

/**
 * Calls to roles whose conversations have yet to be found or founded. They are stored like sends,
 * and whichever process runs next takes them to the outbox.
 */
public final class WaitingCalls {
  static final Duration LIFE = SendOptions.DEFAULT.expiry();
  static final String TOO_LATE = "there was no connection in time";

  /**
   * {@code atMillis} is by the device's wall clock, and {@code monotonicMillis} by the named one.
   */
  record Call(
      SendId send,
      SendId team,
      UserId role,
      String name,
      long atMillis,
      long clock,
      long monotonicMillis,
      Payload words) {
    static Call read(Decoder in) {
      return new Call(
          SendId.startOf(in.raw(SendId.BYTES)),
          SendId.startOf(in.raw(SendId.BYTES)),
          UserId.read(in),
          in.name(),
          in.u64(),
          in.i64(),
          in.i64(),
          Payload.read(in));
    }

    void write(Encoder out) {
      words.write(
          team.write(send.write(out))
              .name(role.name())
              .name(name)
              .u64(atMillis)
              .u64(clock)
              .u64(monotonicMillis));
    }
  }

  private static final String NOTE = "waiting-calls";
  private static final long LOOK_AGAIN_MILLIS = 100;

  private final DeviceCore device;
  private final DeviceParts parts;

  /** Since when, by this process's monotonic time. */
  private final Map<Call, Long> inHand = new HashMap<>(0);

  WaitingCalls(DeviceCore device, DeviceParts parts) {
    this.device = device;
    this.parts = parts;
  }

  Optional<Call> find(SendId send) {
    return stored().stream().filter(it -> it.send.equals(send)).findAny();
  }

  void add(SendId send, SendId team, UserId role, String name, Payload words, Duration age) {
    MonotonicClock clock = parts.steps.longestClock();
    long monotonic = parts.steps.nowMillis() + clock.aheadMillis() - age.toMillis();
    long wall = parts.steps.wallMillis() - age.toMillis();
    Call call = new Call(send, team, role, name, wall, clock.name(), monotonic, words);
    save(Stream.concat(stored().stream(), Stream.of(call)).toList());
    takeUp();
  }

  /** Those too that another process has left. */
  void takeUp() {
    for (Call call : stored()) {
      if (leftMillis(call) <= 0) {
        fail(call, TOO_LATE);
      } else if (inHand.putIfAbsent(call, parts.steps.nowMillis()) == null) {
        parts.steps.task(this::takeUp).in(leftMillis(call));
        device
            .roles()
            .writeTo(
                call.role,
                Callback.of(
                    thread -> parts.steps.task(() -> queue(call, thread)).inNextStep(),
                    why ->
                        parts
                            .steps
                            .task(() -> fail(call, String.valueOf(why.getMessage())))
                            .inNextStep()));
      }
    }
  }

  /**
   * Setting the wall clock back gains a call no time that another clock can tell, and costs none.
   */
  private long leftMillis(Call call) {
    MonotonicClock clock = parts.steps.longestClock();
    long now = parts.steps.nowMillis();
    long since =
        call.clock == clock.name()
            ? call.monotonicMillis - clock.aheadMillis()
            : inHand.getOrDefault(call, now);
    return LIFE.toMillis() - Math.max(now - since, parts.steps.wallMillis() - call.atMillis);
  }

  private void queue(Call call, ConversationId thread) {
    Duration left = Duration.ofMillis(leftMillis(call));
    if (!left.isPositive()) {
      fail(call, TOO_LATE);
    } else if (stored().contains(call)) {
      SendOptions options =
          SendOptions.DEFAULT
              .withId(call.send)
              .withAge(Comparators.max(Duration.ZERO, LIFE.minus(left)));
      if (!(device.laterSends(_ -> false).turnOf(thread, options, false)
          instanceof LaterSends.Go go)) {
        parts.steps.task(() -> queue(call, thread)).in(LOOK_AGAIN_MILLIS);
        return;
      }
      ConversationCore conversation =
          device.conversation(thread).requiring(new Condition.OnCall(call.role));
      try {
        conversation.send(call.words, go.options(), SendWatcher.NONE);
        remove(call);
      } catch (MalformedException e) {
        fail(call, String.valueOf(e.getMessage()));
      }
    }
  }

  /** Whoever made the call may have stopped watching it, and no outbox lists it. */
  private void fail(Call call, String why) {
    if (stored().contains(call)) {
      remove(call);
      device.teamCalls().onFailed(call.team, call.role, why);
      parts.listeners.notice(
          new Notice(
              noticeOf(call.send),
              Notice.Kind.UNSENT,
              notSent(call, why),
              parts.steps.wallMillis()));
    }
  }

  public void cancelAll() {
    stored().forEach(call -> fail(call, "it was cancelled"));
  }

  /** What to tell the user if the store goes no further, as when a shared PC locks. */
  public List<String> asNotSent(String why) {
    return stored().stream().map(call -> notSent(call, why)).toList();
  }

  private static String notSent(Call call, String why) {
    return Legible.line("Your call to “%s” was NOT SENT: %s.".formatted(call.name, why));
  }

  static String noticeOf(SendId send) {
    return "call-" + send;
  }

  private void remove(Call call) {
    inHand.remove(call);
    save(stored().stream().filter(it -> !it.equals(call)).toList());
  }

  List<Call> stored() {
    return parts.store.note(NOTE, in -> in.list(Call::read)).orElse(List.of());
  }

  private void save(List<Call> all) {
    parts.store.putNote(NOTE, new Encoder().list(all, Call::write).toBytes());
  }
}
