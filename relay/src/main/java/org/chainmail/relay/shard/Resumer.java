package org.chainmail.relay.shard;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.peer.PeerMessage;
import org.chainmail.relay.peer.Push;
import org.chainmail.relay.peer.Resume;
import org.chainmail.relay.peer.Resumed;
import org.chainmail.relay.store.ChainStore;

/**
 * Answers the syncs of a crowd from its {@link Trails}. A device that missed nothing costs one
 * comparison, and a push that many missed is sent once. Thread-safe.
 */
final class Resumer {
  private static final long ANSWER_BYTES = 1 << 20;

  private final int shard;
  private final Recent recent;
  private final Outlet outlet;
  private final ShardServices services;
  private final Counter requests;
  private final Counter resumed;

  Resumer(int shard, Recent recent, Outlet outlet, ShardServices services) {
    this.shard = shard;
    this.recent = recent;
    this.outlet = outlet;
    this.services = services;
    requests = services.meters().counter("chainmail.resume.requests");
    resumed = services.meters().counter("chainmail.resume.devices");
  }

  /** Reads the disk for the pushes that are no longer in memory. */
  PeerMessage answer(String gateway, Resume request, ChainStore store) {
    requests.increment();
    if (outlet.isFull(gateway)) {
      return putOff(request);
    }
    Resumed.Builder answer = Resumed.newBuilder().setTicket(request.getTicket());
    Map<Change, Push.Builder> pushes = new TreeMap<>(Comparator.comparingLong(it -> it.number));
    int place = 0;
    for (long bytes = 0; place < request.getDevicesCount() && bytes < ANSWER_BYTES; place++) {
      Resume.Device device = request.getDevices(place);
      Optional<List<Change>> missed = missedBy(device);
      if (missed.isEmpty()) {
        answer.addUnknown(place);
      }
      for (Change change : missed.orElse(List.of())) {
        bytes += pushes.containsKey(change) ? Long.BYTES : change.pushBytes();
        pushes.computeIfAbsent(change, _ -> Push.newBuilder()).addSessions(device.getSession());
      }
    }
    resumed.increment(place - answer.getUnknownCount());
    Iterator<ByteString> frames =
        recent.frames().of(List.copyOf(pushes.keySet()), store).iterator();
    for (Push.Builder push : pushes.values()) {
      answer.getMissedBuilder().addPushes(push.setFrame(frames.next()));
    }
    return message(answer.setAnswered(place));
  }

  /** A revoked device's gateway has yet to hear, and its whole sync will be refused. */
  private Optional<List<Change>> missedBy(Resume.Device device) {
    return services.directory().isRevoked(Protos.hash(device.getId()))
        ? Optional.empty()
        : recent.trails().missed(new UserId(device.getUser()), device.getMark());
  }

  PeerMessage putOff(Resume request) {
    return message(Resumed.newBuilder().setTicket(request.getTicket()));
  }

  private PeerMessage message(Resumed.Builder answer) {
    return PeerMessage.newBuilder().setShard(shard).setResumed(answer).build();
  }
}
