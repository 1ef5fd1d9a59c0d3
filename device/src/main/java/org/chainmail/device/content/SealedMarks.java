package org.chainmail.device.content;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.chainmail.client.Mark;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Verifier;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.Done;
import org.chainmail.device.keys.Epochs;
import org.chainmail.device.link.CallerRequests;
import org.chainmail.device.step.Steps;
import org.chainmail.frames.Protos;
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
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.GetMarks;
import org.chainmail.wire.relay.Marks;
import org.chainmail.wire.relay.PutMark;
import org.chainmail.wire.relay.RelayFrame;

/** Read marks: signed by their device, encrypted for the members, and kept off the chain. */
public record SealedMarks(
    ConversationId id,
    Supplier<ConversationState> state,
    Signer signer,
    Steps steps,
    Verifier verifier,
    CallerRequests requests) {
  private static final int MOST_BYTES = 256;

  /** Their signatures are checked in one step. */
  private static final int PAGE_MARKS = 1000;

  public static void requireValid(byte[] mark) {
    MalformedException.requireAtMost(mark.length, MOST_BYTES, "a read mark's size in bytes");
  }

  public void put(byte[] mark, Callback<Done> result) {
    Optional<byte[]> box = seal(state.get(), mark);
    if (box.isEmpty()) {
      result.fail("this device has no key to use yet");
      return;
    }
    PutMark.Builder put =
        PutMark.newBuilder().setConversation(Protos.bytes(id)).setMark(Protos.bytes(box.get()));
    requests.ask(
        id.shard(),
        DeviceFrame.newBuilder().setPutMark(put),
        RelayFrame.KindCase.DONE,
        _ -> Optional.of(Done.DONE),
        result);
  }

  public void getAll(Callback<List<Mark>> result) {
    get(GetMarks.newBuilder().setLimit(PAGE_MARKS), new LinkedHashMap<>(), result);
  }

  public void getOwn(Callback<Optional<Mark>> result) {
    UserId self = signer.certificate().subject();
    get(
        GetMarks.newBuilder().setOwn(true),
        new LinkedHashMap<>(),
        result.from(marks -> marks.stream().filter(it -> it.user().equals(self)).findAny()));
  }

  /** Gives every page, or fails. */
  private void get(GetMarks.Builder get, Map<UserId, Mark> found, Callback<List<Mark>> result) {
    requests.ask(
        id.shard(),
        DeviceFrame.newBuilder().setGetMarks(get.setConversation(Protos.bytes(id))),
        RelayFrame.KindCase.MARKS,
        reply -> Optional.of(reply.getMarks()).filter(page -> leadsOn(page, get.getFrom())),
        result.after(
            page -> {
              open(state.get(), page.getMarksList(), found);
              if (page.getNext().isEmpty()) {
                result.accept(List.copyOf(found.values()));
              } else {
                get(get.setFrom(page.getNext()), found, result);
              }
            }));
  }

  private static boolean leadsOn(Marks page, ByteString from) {
    return page.getNext().isEmpty()
        || ByteString.unsignedLexicographicalComparator().compare(page.getNext(), from) > 0;
  }

  /** Empty while the device has no key that only the present members are known to hold. */
  private Optional<byte[]> seal(ConversationState state, byte[] mark) {

    byte[] signature = signer.sign(Purpose.READ_MARK, digest(state.id(), mark));
    byte[] signed =
        signer.certificate().write(new Encoder().version()).blob(mark).raw(signature).toBytes();
    return Optional.ofNullable(Epochs.forMarks(state.view(), state.roster().cutoffs()))
        .filter(_ -> state.view().isTrusted())
        .map(key -> Sealing.sealMark(key, signed, steps.secrets()));
  }

  /** What a former member had read stays read. Only a member ever had a key to seal a mark with. */
  private void open(ConversationState state, List<ByteString> sealed, Map<UserId, Mark> marks) {
    for (ByteString bytes : sealed) {
      try {
        Sealing.openMark(state.view().keyring().keys(), bytes.toByteArray())
            .flatMap(signed -> Decoder.whole(signed, "read mark", in -> read(state, in)))
            .ifPresent(mark -> marks.putIfAbsent(mark.user(), mark));
      } catch (MalformedException _) {
        // One member's nonsense must not hide the others' marks.
      }
    }
  }

  private Optional<Mark> read(ConversationState state, Decoder in) {
    in.version();
    Certificate device = Certificate.read(in);
    byte[] mark = in.blob();
    byte[] signature = in.raw(Ed25519.SIGNATURE_BYTES);
    boolean sound =
        !verifier.isRevoked(device.id())
            && verifier
                .trust()
                .signed(
                    device, Role.DEVICE, Purpose.READ_MARK, digest(state.id(), mark), signature);
    return sound ? Optional.of(new Mark(device.subject(), mark)) : Optional.empty();
  }

  private static Hash digest(ConversationId id, byte[] mark) {
    return Purpose.READ_MARK.hash(id.write(new Encoder()).raw(mark).toBytes());
  }
}
