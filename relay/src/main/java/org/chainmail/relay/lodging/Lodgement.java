package org.chainmail.relay.lodging;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.storage.Positions;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Purpose;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;

/**
 * One node's word on how far the shards that it has led had been committed. It is signed, so that a
 * witness can withhold it, but cannot close a shard.
 */
record Lodgement(UserId node, ByteString cluster, Map<Integer, Position> positions) {

  byte[] signedBy(Signer signer) {
    Encoder all =
        new Encoder()
            .blob(cluster.toByteArray())
            .list(
                positions.entrySet(),
                (each, out) ->
                    out.u16(each.getKey())
                        .u64(each.getValue().getTerm())
                        .u64(each.getValue().getIndex()));
    Map<Integer, Position> summed = Maps.filterValues(positions, Position::hasChecksum);
    if (!summed.isEmpty()) {
      all.list(
          summed.entrySet(),
          (each, out) ->
              out.u16(each.getKey()).raw(Ints.toByteArray(each.getValue().getChecksum())));
    }
    byte[] claims = all.toBytes();
    byte[] signature = signer.sign(Purpose.LODGED_POSITIONS, Purpose.LODGED_POSITIONS.hash(claims));
    return new Encoder()
        .version()
        .blob(signer.certificate().encode())
        .blob(claims)
        .blob(signature)
        .toBytes();
  }

  /**
   * Empty unless a relay node signed it. One that has since been revoked counts too, as after the
   * loss of its host: a witness takes no word from it afterwards.
   */
  static Optional<Lodgement> verify(byte[] bytes, Trust trust) {
    return MalformedException.orEmpty(
        () ->
            Decoder.whole(
                bytes,
                "lodgement",
                in -> {
                  in.version();
                  Certificate node = Certificate.decode(in.blob());
                  byte[] claims = in.blob();
                  return trust.signed(
                          node,
                          Role.RELAY,
                          Purpose.LODGED_POSITIONS,
                          Purpose.LODGED_POSITIONS.hash(claims),
                          in.blob())
                      ? Optional.of(
                          Decoder.whole(claims, "lodgement", d -> read(node.subject(), d)))
                      : Optional.<Lodgement>empty();
                }));
  }

  private static Lodgement read(UserId node, Decoder in) {
    ByteString cluster = ByteString.copyFrom(in.blob());
    Map<Integer, Position> positions = new TreeMap<>();
    in.list(d -> Map.entry(d.u16(), Positions.of(d.u64(), d.u64())))
        .forEach(each -> positions.put(each.getKey(), each.getValue()));
    if (in.hasMore()) {
      for (var sum : in.list(d -> Map.entry(d.u16(), Ints.fromByteArray(d.raw(Integer.BYTES))))) {
        positions.computeIfPresent(
            sum.getKey(), (_, bare) -> bare.toBuilder().setChecksum(sum.getValue()).build());
      }
    }
    return new Lodgement(node, cluster, positions);
  }
}
