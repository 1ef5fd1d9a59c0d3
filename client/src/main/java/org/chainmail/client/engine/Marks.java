package org.chainmail.client.engine;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Mark;
import org.chainmail.client.crypto.Entropy;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Purpose;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.Protos;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.GetMarks;
import org.chainmail.wire.relay.PutMark;
import org.chainmail.wire.relay.RelayFrame;

/** Read marks: signed by their device, encrypted for the members, and kept off the chain. */
final class Marks {
  private static final int MOST_BYTES = 256;

  private Marks() {}

  static CompletableFuture<Void> put(Engine engine, ConversationId id, byte[] mark) {
    MalformedException.requireAtMost(mark.length, MOST_BYTES, "a read mark's size in bytes");
    return engine
        .steps
        .call(() -> seal(engine.room(id), mark))
        .thenApply(
            box ->
                box.orElseThrow(() -> new ChainmailException("this device has no key to use yet")))
        .thenApply(
            box ->
                PutMark.newBuilder().setConversation(Protos.bytes(id)).setMark(Protos.bytes(box)))
        .thenCompose(
            put ->
                Errands.run(
                    engine,
                    id.slot(),
                    DeviceFrame.newBuilder().setPutMark(put),
                    RelayFrame.KindCase.DONE,
                    Optional::of))
        .thenAccept(_ -> {});
  }

  static CompletableFuture<List<Mark>> get(Engine engine, ConversationId id, boolean own) {
    GetMarks.Builder get = GetMarks.newBuilder().setConversation(Protos.bytes(id)).setOwn(own);
    return Errands.run(
        engine,
        id.slot(),
        DeviceFrame.newBuilder().setGetMarks(get),
        RelayFrame.KindCase.MARKS,
        reply -> Optional.of(open(engine.room(id), reply.getMarks().getMarksList())));
  }

  /** Empty while the device has no key that only the present members are known to hold. */
  private static Optional<byte[]> seal(Room room, byte[] mark) {
    Signer signer = room.engine.signer;
    byte[] signature = signer.sign(Purpose.READ_MARK, digest(room.id, mark));
    byte[] signed =
        signer.certificate().write(new Encoder().version()).blob(mark).raw(signature).toBytes();
    return Optional.ofNullable(Epochs.forMarks(room.view(), room.roster().cutoffs()))
        .filter(_ -> room.view().isTrusted())
        .map(key -> Sealing.sealMark(key, signed, Entropy.SOURCE));
  }

  /** Leaves out whatever is not the mark of a present member. */
  private static List<Mark> open(Room room, List<ByteString> sealed) {
    Map<UserId, Mark> marks = new LinkedHashMap<>();
    for (ByteString bytes : sealed) {
      try {
        Sealing.openMark(room.view().keyring().keys(), bytes.toByteArray())
            .flatMap(signed -> Decoder.whole(signed, "read mark", in -> read(room, in)))
            .ifPresent(mark -> marks.putIfAbsent(mark.user(), mark));
      } catch (MalformedException _) {
        // One member's nonsense must not hide the others' marks.
      }
    }
    return List.copyOf(marks.values());
  }

  private static Optional<Mark> read(Room room, Decoder in) {
    in.version();
    Certificate device = Certificate.read(in);
    byte[] mark = in.blob();
    byte[] signature = in.raw(Ed25519.SIGNATURE_BYTES);
    boolean sound =
        room.view().access().isMember(device.subject())
            && !room.engine.revocations.isRevoked(device.id())
            && room.engine.trust.signed(
                device, Role.DEVICE, Purpose.READ_MARK, digest(room.id, mark), signature);
    return sound ? Optional.of(new Mark(device.subject(), mark)) : Optional.empty();
  }

  private static Hash digest(ConversationId id, byte[] mark) {
    return Purpose.READ_MARK.hash(id.write(new Encoder()).raw(mark).toBytes());
  }
}
