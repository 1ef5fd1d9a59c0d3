package org.chainmail.lab.liar;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Credentials;
import org.chainmail.client.Letter;
import org.chainmail.client.Payload;
import org.chainmail.client.SendId;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.client.crypto.WrappingKey;
import org.chainmail.client.primitives.Entropy;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.KeysWanted;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.Wrap;

/** A device's keys in the hands of whoever runs the relay. It signs anything. */
record Forger(Credentials keys) {
  /** Where an entry of version 2 has its roster hash: after version, seq, kind, epoch and base. */
  private static final int ROSTER_AT = 1 + 8 + 1 + 32 + 40 + 32;

  Certificate device() {
    return keys.signer().certificate();
  }

  UserId user() {
    return device().subject();
  }

  static Control seating(UserId user, boolean admin) {
    return new Control.Members(List.of(), List.of(new Control.Seat(user, admin)));
  }

  Branch post(Branch branch, Control control) {
    return signed(branch, unsigned(branch, control.kind(), Hash.ZERO, control.encode()));
  }

  /** Posts a change of members as version 1 did. */
  Branch postUnlinked(Branch branch, Control control) {
    byte[] linked = unsigned(branch, control.kind(), Hash.ZERO, control.encode()).encode();
    byte[] old = Arrays.copyOf(linked, linked.length - Hash.BYTES);
    System.arraycopy(linked, ROSTER_AT + Hash.BYTES, old, ROSTER_AT, old.length - ROSTER_AT);
    old[0] = 1;
    return signed(branch, Entry.decode(branch.conversation(), old));
  }

  Branch say(Branch branch, EpochKey key, String text) {
    Letter letter =
        new Letter(
            SendId.random(), System.currentTimeMillis(), branch.head(), Payload.ofText(text));
    byte[] body =
        MessageBody.seal(key, branch.conversation(), device().id(), letter, Entropy.SOURCE);
    return signed(branch, unsigned(branch, Kind.MESSAGE, key.commitment(), body));
  }

  Branch openEpoch(Branch branch, EpochKey key, String title, List<EpochKey> earlier) {
    Sealing.EpochSecrets secrets =
        new Sealing.EpochSecrets(Optional.of(device().id()), title, earlier);
    byte[] sealed = Sealing.sealEpoch(key, secrets, Entropy.SOURCE);
    return post(
        branch, new Control.Epoch(key.commitment(), branch.state().access().closings(), sealed));
  }

  /** Enough entries that a new device joins at a checkpoint, which only this one has signed. */
  Branch padPastTwoCheckpoints(Branch branch) {
    Branch padded = branch;
    while (padded.head() < 2047 + 200) {
      padded = post(padded, new Control.Voided());
    }
    return padded;
  }

  static Wrap wrap(ConversationId conversation, EpochKey key, Certificate to) {
    byte[] sealed =
        WrappingKey.wrap(to, conversation, new WrappingKey.Unwrapped(key, new byte[0]))
            .orElseThrow();
    return Wrap.newBuilder()
        .setDevice(Protos.bytes(to.id()))
        .setEpoch(Protos.bytes(key.commitment()))
        .setSealed(Protos.bytes(sealed))
        .build();
  }

  RelayFrame wishFor(ConversationId conversation, List<Hash> epochs) {
    KeysWanted.Builder wish =
        KeysWanted.newBuilder()
            .setConversation(Protos.bytes(conversation))
            .setCertificate(Protos.bytes(device().encode()))
            .addAllEpochs(epochs.stream().map(Protos::bytes).toList());
    return RelayFrame.newBuilder().setKeysWanted(wish).build();
  }

  /** The key of an epoch, if anybody has wrapped it for this device. */
  Optional<EpochKey> keyOf(LyingRelay relay, ConversationId conversation, Hash epoch) {
    return relay.wraps(conversation).stream()
        .filter(wrap -> Protos.hash(wrap.getDevice()).equals(device().id()))
        .flatMap(
            wrap ->
                keys
                    .wrappingKey()
                    .unwrap(conversation, epoch, wrap.getSealed().toByteArray())
                    .stream())
        .map(WrappingKey.Unwrapped::key)
        .findAny();
  }

  private Entry unsigned(Branch branch, Kind kind, Hash epoch, byte[] body) {
    ChainState state = branch.state();
    long seq = state.nextSeq(device()).orElse(state.lastSeq(device().id()) + 1);
    return Entry.unsigned(state, device(), seq, kind, epoch, body);
  }

  private Branch signed(Branch branch, Entry entry) {
    return branch.forcing(List.of(entry.signedAfter(branch.state().head(), keys.signer().key())));
  }
}
