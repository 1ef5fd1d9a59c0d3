package org.chainmail.relay.shard;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.relay.Keys;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.Wrap;

/**
 * Sends wraps to a conversation's members ahead of their epoch, so that none has to fetch its key
 * before it can read or write again. A device that misses this fetches as usual.
 */
record WrapPushes(Whereabouts whereabouts, DirectoryState directory) {
  void addTo(Dispatch dispatch, List<Wrap> wraps, Set<UserId> members) {
    ListMultimap<ByteString, Wrap> byDevice = Multimaps.index(wraps, Wrap::getDevice);
    List<Wrap> forAll = byDevice.get(Protos.bytes(Hash.ZERO));
    // A second would only be a way to make the relay send a lot.
    add(dispatch, forAll.stream().limit(1).toList(), members);
    if (forAll.size() < wraps.size()) {
      for (UserId user : members) {
        List<Wrap> own =
            directory.devices(user).stream()
                .filter(device -> !device.isSpareKey())
                .flatMap(device -> byDevice.get(Protos.bytes(device.id())).stream().limit(1))
                .toList();
        add(dispatch, own, Set.of(user));
      }
    }
  }

  private void add(Dispatch dispatch, List<Wrap> wraps, Set<UserId> users) {
    if (!wraps.isEmpty()) {
      RelayFrame frame =
          RelayFrame.newBuilder().setKeys(Keys.newBuilder().addAllWraps(wraps)).build();
      dispatch.add(frame.toByteString(), whereabouts.find(users));
    }
  }
}
