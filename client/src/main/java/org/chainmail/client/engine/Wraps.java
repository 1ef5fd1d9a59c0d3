package org.chainmail.client.engine;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.WrappingKey;
import org.chainmail.client.roster.Cutoffs;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.Protos;
import org.chainmail.wire.relay.Wrap;

/** The one place where a key is wrapped, so that its conditions hold for every wrap. */
final class Wraps {
  private Wraps() {}

  /**
   * Wraps a key to those of the devices that belong to confirmed members and are not revoked.
   *
   * @param signedHead this device's signed head, or no bytes
   */
  static List<Wrap> of(
      Room room,
      EpochKey key,
      byte[] signedHead,
      List<Certificate> devices,
      Predicate<UserId> isMember) {
    Engine engine = room.engine;
    Set<Hash> revokedHere = room.view().access().revoked();
    Cutoffs cutoffs = room.roster().cutoffs();
    List<Certificate> entitled =
        devices.stream()
            .filter(
                device ->
                    isMember.test(device.subject()) && !cutoffs.isUnconfirmed(device.subject()))
            .filter(
                device ->
                    !revokedHere.contains(device.id())
                        && !engine.revocations.isRevoked(device.id()))
            .distinct()
            .toList();
    WrappingKey.Unwrapped contents = new WrappingKey.Unwrapped(key, signedHead);
    ByteString epoch = Protos.bytes(key.commitment());
    return Bulk.stream(entitled)
        .flatMap(
            device ->
                WrappingKey.wrap(device, room.id, contents).stream()
                    .map(
                        box ->
                            Wrap.newBuilder()
                                .setDevice(Protos.bytes(device.id()))
                                .setEpoch(epoch)
                                .setSealed(Protos.bytes(box))
                                .build()))
        .toList();
  }
}
