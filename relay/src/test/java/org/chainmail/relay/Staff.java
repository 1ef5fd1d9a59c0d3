package org.chainmail.relay;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Purpose;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.SignIn;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.relay.Append;

/** Certified devices, and the entries and runs that they would make. */
public final class Staff {
  public static final Hash EPOCH = Purpose.EPOCH_KEY.hash(new byte[32]);

  private final SigningKey authority;
  private final Map<String, Signer> signers = new HashMap<>();

  public Staff() {
    this(SigningKey.generate(Ed25519.fastest()));
  }

  Staff(SigningKey authority) {
    this.authority = authority;
  }

  public Trust trust() {
    return new Trust(authority.publicKey(), Ed25519.fastest());
  }

  public Signer device(String user) {
    return signer(Role.DEVICE, user, 32);
  }

  /** A stay at a shared PC. All of one user's are under the same spare key. */
  public Signer signIn(String user, long number) {
    byte[] encryptionKey = Arrays.copyOf(new byte[] {9}, 32);
    var spare =
        new Certificate.Claims(
            Role.DEVICE, new UserId(user), user, Certificate.noSigningKey(), encryptionKey);
    SigningKey key = SigningKey.generate(Ed25519.fastest());
    SignIn stay = new SignIn(number, Long.MAX_VALUE >> 2, key.publicKey());
    return new Signer(Certificate.issue(spare, authority).signedIn(stay, authority), key);
  }

  public Signer node(String name) {
    return signer(Role.RELAY, name, 0);
  }

  private Signer signer(Role role, String name, int encryptionKeyBytes) {
    return signers.computeIfAbsent(
        name,
        _ -> {
          SigningKey key = SigningKey.generate(Ed25519.fastest());
          var claims =
              new Certificate.Claims(
                  role,
                  new UserId(name),
                  name,
                  key.publicKey(),
                  Arrays.copyOf(new byte[] {9}, encryptionKeyBytes));
          return new Signer(Certificate.issue(claims, authority), key);
        });
  }

  public void revoke(Certificate device, DirectoryState directory) {
    Revocation revocation = Revocation.issue(device.id(), device.subject(), authority);
    directory.apply(
        DirectoryChange.newBuilder().addRevocations(Protos.bytes(revocation.encode())).build());
    directory.signHead(authority, 0);
  }

  /** Entry 0 of a conversation in shard 0, by the first of its members, who are all admins. */
  public Entry founding(List<String> members) {
    byte[] unique = SigningKey.generate(Ed25519.fastest()).seed();
    var seats = members.stream().map(user -> new Control.Seat(new UserId(user), true)).toList();
    var found = new Control.Found(seats, EPOCH, unique, Optional.empty());
    var id = ConversationId.foundedBy(0, found.encode());
    return control(members.getFirst(), ChainState.empty(id), found);
  }

  public Entry message(String user, ChainState base, String text) {
    Hash epoch = base.access().openEpochs().firstKey();
    return entry(user, base, Kind.MESSAGE, epoch, text.getBytes(StandardCharsets.UTF_8));
  }

  public Entry control(String user, ChainState base, Control control) {
    return entry(user, base, control.kind(), Hash.ZERO, control.encode());
  }

  public Entry removal(String admin, ChainState base, String user) {
    return control(admin, base, new Control.Members(List.of(new UserId(user)), List.of()));
  }

  public Entry newEpoch(String user, ChainState base) {
    Hash commitment = Purpose.EPOCH_KEY.hash(base.encode());
    return control(
        user, base, new Control.Epoch(commitment, base.access().closings(), new byte[0]));
  }

  private Entry entry(String user, ChainState base, Kind kind, Hash epoch, byte[] body) {
    Certificate device = device(user).certificate();
    return Entry.unsigned(base, device, base.lastSeq(device.id()) + 1, kind, epoch, body);
  }

  public Append.Builder run(Head previous, Entry entry) {
    return run(previous, entry, device(entry.sender().subject().name()));
  }

  public Append.Builder run(Head previous, Entry entry, Signer sender) {
    Entry signed = entry.signedAfter(previous, sender.key());
    return Append.newBuilder()
        .setConversation(Protos.bytes(entry.header().conversation()))
        .setIndex(previous.index() + 1)
        .setPrevious(Protos.bytes(previous.hash()))
        .addEntries(Protos.bytes(signed.encode()));
  }
}
