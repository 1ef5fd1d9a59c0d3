package org.chainmail.device.keys;

import com.google.common.collect.LinkedListMultimap;
import com.google.protobuf.ByteString;
import java.util.List;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.relay.Wrap;

/** The wraps that came just ahead of their epochs. One that is lost is fetched. */
public final class PushedWraps {
  private static final int KEPT = 128;

  private final LinkedListMultimap<ByteString, Wrap> byEpoch = LinkedListMultimap.create(0);

  /** A push also holds those of the user's other devices, which must not crowd out its own. */
  public void add(List<Wrap> wraps, Hash device) {
    List<ByteString> usable = List.of(Protos.bytes(device), Protos.bytes(Hash.ZERO));
    wraps.stream()
        .filter(wrap -> usable.contains(wrap.getDevice()))
        .forEach(wrap -> byEpoch.put(wrap.getEpoch(), wrap));
    byEpoch.values().subList(0, Math.max(0, byEpoch.size() - KEPT)).clear();
  }

  List<Wrap> naming(Hash epoch) {
    return byEpoch.get(Protos.bytes(epoch));
  }

  /** So that a bad one costs one try. */
  void forget(Hash epoch) {
    naming(epoch).clear();
  }
}
