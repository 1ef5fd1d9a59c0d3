package org.chainmail.client.crypto;

import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.chainmail.client.primitives.Aead;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;

/**
 * An epoch's key, boxed once for each of several groups of devices.
 *
 * @param upload stands in for the epoch in the wraps of the groups' keys
 */
public record GroupBoxes(Hash upload, List<byte[]> boxes) {
  private static final byte[] CONTEXT = Sealing.tag("group");

  public static GroupBoxes seal(
      Hash upload, List<EpochKey> groups, EpochKey key, RandomGenerator random) {
    return new GroupBoxes(
        upload,
        groups.stream()
            .map(group -> Aead.seal(group.secret(), CONTEXT, key.secret(), random))
            .toList());
  }

  /** Empty if it is nonsense. */
  public static Optional<GroupBoxes> decode(byte[] bytes) {
    return MalformedException.orEmpty(
        () ->
            Optional.of(
                Decoder.whole(
                    bytes, "boxes", in -> new GroupBoxes(in.hash(), in.list(Decoder::blob)))));
  }

  public byte[] encode() {
    return new Encoder().hash(upload).list(boxes, (box, out) -> out.blob(box)).toBytes();
  }

  /** Empty unless that group has a box, and it holds that epoch's key. */
  public Optional<EpochKey> open(EpochKey group, Hash epoch) {
    return boxes.stream()
        .flatMap(box -> Aead.open(group.secret(), CONTEXT, box).stream())
        .filter(plain -> plain.length == EpochKey.BYTES)
        .map(EpochKey::new)
        .filter(key -> key.commitment().equals(epoch))
        .findFirst();
  }
}
