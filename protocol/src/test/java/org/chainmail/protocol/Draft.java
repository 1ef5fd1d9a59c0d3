package org.chainmail.protocol;

import java.util.function.Consumer;

/**
 * An entry whose every field a test may set, as a hostile sender could. It writes the layout by
 * itself, so it also checks {@link Entry#decode} against a second encoder.
 */
final class Draft {
  private final TestChain chain;
  private final Signer signer;

  Certificate sender;
  long seq;
  Kind kind;
  Hash epoch;
  Head base;
  Hash checkpoint;
  Hash roster;
  byte[] body;

  Draft(TestChain chain, Signer signer, Kind kind, Hash epoch, byte[] body) {
    ChainState state = chain.state();
    this.chain = chain;
    this.signer = signer;
    this.sender = signer.certificate();
    this.seq = state.nextSeq(sender).orElse(state.lastSeq(sender.id()) + 1);
    this.kind = kind;
    this.epoch = epoch;
    this.base = state.isEmpty() ? Head.ZERO : state.head();
    this.checkpoint = state.checkpoint();
    this.roster = kind.changesRoster() ? state.access().rosterHash() : Hash.ZERO;
    this.body = body;
  }

  Draft with(Consumer<Draft> change) {
    change.accept(this);
    return this;
  }

  /** As if sealed when the head had this index. */
  Draft basedOn(long index) {
    base = chain.stateAt(index).head();
    checkpoint = chain.stateAt(index).checkpoint();
    roster = kind.changesRoster() ? chain.stateAt(index).access().rosterHash() : Hash.ZERO;
    return this;
  }

  /** As version 1 wrote it. */
  Draft unlinked() {
    roster = Hash.ZERO;
    if (Control.decode(kind, body) instanceof Control.Revoke revoke) {
      body = revoke.revocation().encode();
    }
    return this;
  }

  /** Signs for the chain's head as it is now, which may be later than the draft's base. */
  Entry sign() {
    return withSignature(new byte[Ed25519.SIGNATURE_BYTES])
        .signedAfter(chain.state().head(), signer.key());
  }

  Entry withSignature(byte[] signature) {
    return Entry.decode(chain.id(), encode(signature));
  }

  byte[] encode(byte[] signature) {
    boolean linked = !roster.equals(Hash.ZERO);
    Encoder out = new Encoder().u8(linked ? 2 : 1).u64(seq).u8(kind.code()).hash(epoch);
    out.u64(base.index()).hash(base.hash()).hash(checkpoint);
    (linked ? out.hash(roster) : out).u8(1).blob(body);
    return out.raw(sender.encode()).raw(signature).toBytes();
  }
}
