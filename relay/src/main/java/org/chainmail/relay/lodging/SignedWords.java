package org.chainmail.relay.lodging;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.chainmail.consensus.keeping.Keepers.Ask;
import org.chainmail.frames.Protos;
import org.chainmail.frames.keeping.KeeperFrames;
import org.chainmail.frames.keeping.Word;
import org.chainmail.frames.keeping.Word.Entry;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Purpose;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Trust;
import org.chainmail.wire.witness.SignedWord;
import org.chainmail.wire.witness.SignedWord.Claims;

/** Signs what a node gives the keepers, and checks what they give back. */
final class SignedWords {
  private SignedWords() {}

  static SignedWord fence(Ask ask, long ballot, Signer signer) {
    return sign(claims(ask, ballot), signer);
  }

  static SignedWord word(Ask ask, Word word, Function<Entry, ByteString> digests, Signer signer) {
    Claims.Builder claims =
        claims(ask, word.ballot()).setCommitted(KeeperFrames.mark(word.committed()));
    for (Entry entry : word.tail()) {
      claims
          .addTailBuilder()
          .setMark(KeeperFrames.mark(entry.mark()))
          .setDigest(digests.apply(entry));
    }
    word.formerLeaders()
        .forEach((node, end) -> claims.putFormerLeaders(node, KeeperFrames.mark(end)));
    return sign(claims, signer);
  }

  static ByteString digest(ByteString command) {
    return Protos.bytes(Hash.digest(command.toByteArray()));
  }

  private static Claims.Builder claims(Ask ask, long ballot) {
    return Claims.newBuilder().setCluster(ask.cluster()).setShard(ask.shard()).setBallot(ballot);
  }

  private static SignedWord sign(Claims.Builder claims, Signer signer) {
    byte[] bytes = claims.build().toByteArray();
    return SignedWord.newBuilder()
        .setClaims(Protos.bytes(bytes))
        .setCertificate(Protos.bytes(signer.certificate().encode()))
        .setSignature(Protos.bytes(signer.sign(Purpose.KEPT_WORD, Purpose.KEPT_WORD.hash(bytes))))
        .build();
  }

  /** Empty unless a relay node signed it, as with a {@link Lodgement}. */
  static Optional<Claims> verify(SignedWord signed, Trust trust) {
    return MalformedException.orEmpty(
        () ->
            !signed.getClaims().isEmpty()
                    && trust.signed(
                        Certificate.decode(signed.getCertificate().toByteArray()),
                        Role.RELAY,
                        Purpose.KEPT_WORD,
                        Purpose.KEPT_WORD.hash(signed.getClaims().toByteArray()),
                        signed.getSignature().toByteArray())
                ? Optional.of(KeeperFrames.claimsOf(signed))
                : Optional.empty());
  }

  /** A command that is not the one that was signed counts as withheld. */
  static Word wordOf(Claims claims, List<ByteString> commands) {
    List<ByteString> checked = new ArrayList<>();
    for (int i = 0; i < claims.getTailCount(); i++) {
      boolean whole =
          i < commands.size() && digest(commands.get(i)).equals(claims.getTail(i).getDigest());
      checked.add(whole ? commands.get(i) : ByteString.EMPTY);
    }
    return KeeperFrames.wordOf(claims, checked);
  }
}
