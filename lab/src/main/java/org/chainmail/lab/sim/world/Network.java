package org.chainmail.lab.sim.world;

import com.google.common.net.HostAndPort;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Role;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.transport.Gate;
import org.jspecify.annotations.Nullable;

/** Makes WebSocket connections. TLS and the proof of a key are left out, but for their time. */
public final class Network {
  private static final int PORT = 9400;
  private static final int HANDSHAKE_ROUND_TRIPS = 3;
  private static final long CALL_AGAIN_NANOS = 1_000_000_000;
  private static final long DIAL_NANOS = 10_000_000_000L;

  private static final long NO_SUCH_HOST_NANOS = 20_000_000;

  private record Listener(
      SimulatedProcess process, Function<Certificate, SimulatedThread> threads, Gate gate) {}

  private final Map<String, Listener> listeners = new HashMap<>();
  private final Map<SimulatedSocket, SimulatedThread> fromDevices = new LinkedHashMap<>();

  public static HostAndPort addressOf(String machine) {
    return HostAndPort.fromParts(machine, PORT);
  }

  /** Until the process ends. Each caller is served on the thread that is given for it. */
  public void listen(
      SimulatedProcess process, Function<Certificate, SimulatedThread> threads, Gate gate) {
    listeners.put(process.machine().name(), new Listener(process, threads, gate));
  }

  /** As {@code WebSocketClient.connect}. */
  public CompletableFuture<Connection> dial(
      SimulatedThread thread,
      HostAndPort address,
      Certificate caller,
      Function<Connection, FrameHandler> open) {
    if (!listeners.containsKey(address.getHost()) || address.getPortOrDefault(0) != PORT) {
      CompletableFuture<Connection> failed = new CompletableFuture<>();
      thread.after(
          NO_SUCH_HOST_NANOS, () -> failed.completeExceptionally(lost("there is no such host")));
      return failed;
    }
    Call call = new Call(thread, listenerOn(address.getHost()).process.machine(), caller, open);
    thread.after(DIAL_NANOS, () -> call.fail(lost("it does not answer")));
    call.shakeHands(HANDSHAKE_ROUND_TRIPS);
    return call.admitted;
  }

  /** At the servers' end, so that nothing more is sent even to a device that is frozen. */
  public void hangUpOnDevices() {
    fromDevices.forEach(
        (socket, thread) ->
            thread.execute(
                () -> {
                  var _ = socket.close();
                }));
    fromDevices.clear();
  }

  private Listener listenerOn(String machine) {
    return Objects.requireNonNull(listeners.get(machine));
  }

  private static Disconnect lost(String why) {
    return new Disconnect(Disconnect.Reason.LOST, why);
  }

  private final class Call {
    final CompletableFuture<Connection> admitted = new CompletableFuture<>();
    private final SimulatedThread thread;
    private final Machine server;
    private final Certificate caller;
    private final Function<Connection, FrameHandler> open;
    private final Pipe there;
    private final Pipe back;
    private @Nullable SimulatedThread serving;

    Call(
        SimulatedThread thread,
        Machine server,
        Certificate caller,
        Function<Connection, FrameHandler> open) {
      this.thread = thread;
      this.server = server;
      this.caller = caller;
      this.open = open;
      there = new Pipe(thread.process().machine(), server);
      back = new Pipe(server, thread.process().machine());
    }

    void shakeHands(int roundTripsLeft) {
      if (!admitted.isDone()) {
        there.send(0, () -> onServer(roundTripsLeft));
      }
    }

    private void onServer(int roundTripsLeft) {
      Listener listener = listenerOn(server.name());
      if (serving == null && listener.process.isAlive()) {
        serving = listener.threads.apply(caller);
      }
      SimulatedThread own = serving;
      if (own == null || own.isShutdown()) {
        if (server.hasPower()) {
          answer(() -> fail(lost("nothing is listening there")));
        } else {
          thread.after(CALL_AGAIN_NANOS, () -> shakeHands(roundTripsLeft));
        }
      } else if (roundTripsLeft > 0) {
        own.execute(() -> answer(() -> shakeHands(roundTripsLeft - 1)));
      } else {
        own.execute(() -> admit(own, listener.gate));
      }
    }

    private void admit(SimulatedThread own, Gate gate) {
      if (thread.isShutdown()) {
        return;
      }
      SimulatedSocket near = new SimulatedSocket(thread, there);
      SimulatedSocket far = new SimulatedSocket(own, back);
      near.join(far);
      var _ = own.register(far);
      if (caller.role() == Role.DEVICE) {
        fromDevices.keySet().removeIf(socket -> !socket.isOpen());
        fromDevices.put(far, own);
      }
      Connection.over(
          far,
          connection -> {
            try {
              FrameHandler handler = gate.admit(connection, caller);
              answer(() -> onAdmitted(near));
              return handler;
            } catch (Disconnect refusal) {
              answer(() -> onRefused(near, refusal));
              throw refusal;
            }
          });
    }

    private void onAdmitted(SimulatedSocket near) {
      var _ = thread.register(near);
      if (admitted.isDone()) {
        var _ = near.close();
      } else {
        admitted.complete(Connection.over(near, open::apply));
      }
    }

    private void onRefused(SimulatedSocket near, Disconnect why) {
      fail(why);
      onAdmitted(near);
    }

    private void answer(Runnable then) {
      back.send(0, () -> thread.execute(then));
    }

    void fail(Disconnect why) {
      admitted.completeExceptionally(why);
    }
  }
}
