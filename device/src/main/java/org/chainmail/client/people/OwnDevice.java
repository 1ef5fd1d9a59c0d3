package org.chainmail.client.people;

import java.util.List;
import org.chainmail.client.text.Legible;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.DeviceRecord;

/**
 * One of the user's devices or spare keys. A time is 0 if it is not known.
 *
 * @param lastUsedAtMillis to within an hour, by the relay's word. For a spare key, the last
 *     sign-in.
 * @param exposed whether it is a spare key that someone else may have held. It gets no new keys and
 *     signs nobody in, but opens earlier messages until another replaces it.
 */
public record OwnDevice(
    Hash id,
    String label,
    long enrolledAtMillis,
    long lastUsedAtMillis,
    boolean spareKey,
    boolean exposed) {
  /** From the authority's answer about one person. */
  public static List<OwnDevice> allIn(AuthorityReply reply) {
    return reply.getPeople().getPeople(0).getDevicesList().stream().map(OwnDevice::of).toList();
  }

  private static OwnDevice of(DeviceRecord record) {
    return new OwnDevice(
        Protos.hash(record.getId()),
        Legible.line(record.getLabel()),
        record.getEnrolledMs(),
        record.getLastUsedMs(),
        record.getSpareKey(),
        record.getExposed());
  }

  /** Enough of a device's id to tell it from the user's others. */
  public static String fingerprint(Hash id) {
    return id.toString().substring(0, 16);
  }
}
