package org.chainmail.relay.gateway;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.chainmail.frames.push.ShortForms;
import org.chainmail.relay.peer.Push;
import org.chainmail.relay.peer.Reply;
import org.chainmail.relay.trace.TraceKeys;
import org.jspecify.annotations.Nullable;

/** What a leader has sent for one loop's sessions. */
sealed interface Mail {
  record Answer(Reply reply) implements Mail {}

  /** Comes behind the pushes that the resumed had missed. */
  record Synced(int shard, List<OpenSync> resumed, List<OpenSync> unknown) implements Mail {}

  /** One push, in the forms that its recipients on all loops share. */
  record Pushed(ByteString frame, @Nullable ShortForms shortForms, long[] traceKeys) {
    static Pushed of(Push push) {
      ByteString frame = push.getFrame();
      return new Pushed(frame, ShortForms.of(frame), TraceKeys.inFrame(frame));
    }
  }

  /** Pairs of a session and a push, in order. */
  final class Deliveries implements Mail {
    private final List<Pushed> pushes = new ArrayList<>(32);
    private long[] sessions = new long[32];

    void add(long session, Pushed push) {
      if (size() == sessions.length) {
        sessions = Arrays.copyOf(sessions, 2 * size());
      }
      sessions[size()] = session;
      pushes.add(push);
    }

    int size() {
      return pushes.size();
    }

    long session(int i) {
      return sessions[i];
    }

    Pushed push(int i) {
      return pushes.get(i);
    }
  }
}
