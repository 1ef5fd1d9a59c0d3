package org.chainmail.lab.sim.devices;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.Protos;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Wrap;

/** Every key that has left a device, whether or not the relay stored it: a liar would have. */
public final class SentWraps {
  /**
   * The first time that an epoch's key was sent for a device.
   *
   * @param knowingly whether the sender then knew that device to be revoked
   */
  public record Sent(long atMillis, boolean knowingly) {}

  private final Table<Hash, Hash, Sent> byEpochAndDevice = HashBasedTable.create();

  void onSent(DeviceFrame frame, long atMillis, Set<Hash> revoked) {
    List<Wrap> wraps =
        frame.hasGrant() ? frame.getGrant().getWrapsList() : frame.getAppend().getWrapsList();

    for (Wrap wrap : wraps) {
      Hash device = Protos.hash(wrap.getDevice());
      byEpochAndDevice
          .row(Protos.hash(wrap.getEpoch()))
          .putIfAbsent(device, new Sent(atMillis, revoked.contains(device)));
    }
  }

  public Optional<Sent> first(Hash epoch, Hash device) {
    return Optional.ofNullable(byEpochAndDevice.get(epoch, device));
  }
}
