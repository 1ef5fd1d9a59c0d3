package org.chainmail.lab.sim.servers;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.chainmail.lab.sim.world.Machine;
import org.chainmail.lab.sim.world.Pipe;
import org.chainmail.lab.sim.world.SimulatedThread;
import org.jspecify.annotations.Nullable;

/**
 * A running node's links to the others. They keep the real links' promise: messages arrive in
 * order, and a loss is followed by the link going down at both ends.
 */
final class PeerLinks {
  private static final long TICK_NANOS = 200_000_000;
  private static final int MOST_SILENT_TICKS = 4;

  private final ClusterMember self;
  private final SimulatedThread thread;
  private final Map<String, End> ends = new LinkedHashMap<>();

  /** This node's end of one connection. */
  private final class End {
    final String node;
    final Pipe out;
    final Runnable hangUp = () -> transmit(0, End::close);
    @Nullable End other;
    boolean up;
    boolean closed;
    int silentTicks;

    End(Machine to) {
      node = to.name();
      out = new Pipe(thread.process().machine(), to);
      End replaced = ends.get(node);
      if (replaced != null) {
        replaced.close();
      }
      ends.put(node, this);
      thread.process().own(hangUp);
    }

    void transmit(int bytes, Consumer<End> arrive) {
      out.send(
          bytes,
          () -> {
            if (other != null) {
              other.receive(arrive);
            }
          });
    }

    void receive(Consumer<End> arrive) {
      thread.execute(
          () -> {
            if (!closed) {
              silentTicks = 0;
              arrive.accept(this);
            }
          });
    }

    ClusterMember owner() {
      return self;
    }

    void open() {
      up = true;
      self.onLinkUp(node);
    }

    void close() {
      if (!closed) {
        closed = true;
        ends.remove(node, this);
        thread.process().disown(hangUp);
        hangUp.run();
        if (up) {
          self.onLinkDown(node);
        }
      }
    }
  }

  PeerLinks(ClusterMember self, SimulatedThread thread) {
    this.self = self;
    this.thread = thread;
  }

  void start() {
    thread.execute(
        () -> {
          End own = new End(thread.process().machine());
          own.other = own;
          own.open();
          tick();
        });
  }

  boolean isUp(String node) {
    End end = ends.get(node);
    return end != null && end.up;
  }

  /** The task runs on the other node's network thread, or never. */
  void send(String node, int bytes, Consumer<ClusterMember> arrive) {
    End end = ends.get(node);
    if (end != null && end.up) {
      end.transmit(bytes, other -> arrive.accept(other.owner()));
    }
  }

  long unsentBytes(String node) {
    End end = ends.get(node);
    return end == null ? 0 : end.out.bytesUnderWay();
  }

  private void tick() {
    for (SimulatedNode node : self.peers()) {
      End end = ends.get(node.name());
      if (end == null) {
        if (node.name().compareTo(self.self()) < 0) {
          dial(node);
        }
      } else if (++end.silentTicks > MOST_SILENT_TICKS + (end.up ? 0 : 10)) {
        end.close();
      } else if (end.up) {
        end.transmit(0, _ -> {});
      }
    }
    thread.after(TICK_NANOS, this::tick);
  }

  private void dial(SimulatedNode node) {
    End near = new End(node.machine());
    near.out.send(
        0,
        () -> {
          ClusterMember running = node.running();
          if (running == null) {
            thread.execute(near::close);
          } else {
            running.links().thread.execute(() -> running.links().accept(near));
          }
        });
  }

  private void accept(End caller) {
    if (!caller.closed && caller.owner().isRunning()) {
      End far = new End(caller.owner().machine());
      far.other = caller;
      caller.other = far;
      far.transmit(0, End::open);
      far.open();
    }
  }
}
