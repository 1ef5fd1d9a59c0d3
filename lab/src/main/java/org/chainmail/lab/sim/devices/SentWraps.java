package org.chainmail.lab.sim.devices;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Set;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.Protos;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Wrap;

/** Every key that has left a device, whether or not the relay stored it: a liar would have. */
public final class SentWraps {
  private final SetMultimap<Hash, Hash> devicesByEpoch = LinkedHashMultimap.create();

  void onSent(DeviceFrame frame) {
    frame.getAppend().getWrapsList().forEach(this::add);
    frame.getGrant().getWrapsList().forEach(this::add);
  }

  private void add(Wrap wrap) {
    devicesByEpoch.put(Protos.hash(wrap.getEpoch()), Protos.hash(wrap.getDevice()));
  }

  /** The ids of the devices that could have an epoch's key. */
  public Set<Hash> holdersOf(Hash epoch) {
    return devicesByEpoch.get(epoch);
  }
}
