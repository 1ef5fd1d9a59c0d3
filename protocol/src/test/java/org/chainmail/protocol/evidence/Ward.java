package org.chainmail.protocol.evidence;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ChainRules;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Link;
import org.chainmail.protocol.Merkle;
import org.chainmail.protocol.Purpose;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Verdict;

/** An authority, a relay node and two members, who write real chains. */
final class Ward {
  private static final Hash EPOCH = Purpose.EPOCH_KEY.hash(new byte[32]);

  final SigningKey authority = SigningKey.generate(Ed25519.portable());
  final Trust trust = new Trust(authority.publicKey(), Ed25519.portable());
  final Signer node = certify(Role.RELAY, "n1");
  final Signer alice = certify(Role.DEVICE, "alice");
  final Signer bob = certify(Role.DEVICE, "bob");

  Signer certify(Role role, String name) {
    SigningKey key = SigningKey.generate(Ed25519.portable());
    byte[] encryptionKey = new byte[role == Role.DEVICE ? 32 : 0];
    Certificate.Claims claims =
        new Certificate.Claims(role, new UserId(name), name, key.publicKey(), encryptionKey);
    return new Signer(Certificate.issue(claims, authority), key);
  }

  Chain found() {
    List<Control.Seat> seats =
        List.of(
            new Control.Seat(new UserId("alice"), true),
            new Control.Seat(new UserId("bob"), false));
    byte[] body = new Control.Found(seats, EPOCH, new byte[0], Optional.empty()).encode();
    ChainState empty = ChainState.empty(ConversationId.foundedBy(0, body));
    return new Chain(empty, List.of(), List.of()).append(Kind.FOUND, Hash.ZERO, body);
  }

  /** Immutable, so extending one twice makes a fork. Alice writes every entry. */
  final class Chain {
    final ChainState state;
    final List<Entry> entries;
    private final List<Link> links;

    private Chain(ChainState state, List<Entry> entries, List<Link> links) {
      this.state = state;
      this.entries = entries;
      this.links = links;
    }

    Chain say(String text, int times) {
      Chain chain = this;
      for (int i = 0; i < times; i++) {
        chain = chain.append(Kind.MESSAGE, EPOCH, text.getBytes(StandardCharsets.UTF_8));
      }
      return chain;
    }

    Chain order(Control control) {
      return append(control.kind(), Hash.ZERO, control.encode());
    }

    Receipt receipt() {
      return Receipt.sign(state.statement(), node);
    }

    Optional<PrefixProof> prove(long index) {
      Merkle.Subtrees tree = Merkle.Subtrees.of(at -> links.get((int) at));
      return Optional.of(PrefixProof.of(new Head(index, hashAt(index)), state.head(), tree));
    }

    HeadExchange exchange() {
      return new HeadExchange(receipt(), this::prove, trust, _ -> false);
    }

    HeadCode open(Signer member) {
      return exchange().open(new HeadExchange.Author(member, 1, state.access()), Optional.empty());
    }

    HeadCode reply(HeadCode code, Signer member) {
      return exchange()
          .reply(new HeadExchange.Author(member, 1, state.access()), code, exchange().judge(code));
    }

    private Hash hashAt(long index) {
      return links.get((int) index).hash();
    }

    private Chain append(Kind kind, Hash epoch, byte[] body) {
      Entry entry =
          Entry.unsigned(state, alice.certificate(), entries.size() + 1, kind, epoch, body)
              .signedAfter(state.head(), alice.key());
      Verdict.Extends next =
          (Verdict.Extends) ChainRules.extendUnsigned(state, entry, this::hashAt);
      return new Chain(next.state(), plus(entries, entry), plus(links, next.link()));
    }

    private static <T> List<T> plus(List<T> items, T item) {
      return Stream.concat(items.stream(), Stream.of(item)).toList();
    }
  }
}
