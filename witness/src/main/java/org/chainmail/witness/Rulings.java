package org.chainmail.witness;

import static org.chainmail.witness.WitnessTuning.RECORDS;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.frames.heads.PostLimits;
import org.chainmail.frames.heads.Ruling;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.chainmail.storage.Changes;
import org.chainmail.storage.Records;
import org.chainmail.wire.witness.Dossier;
import org.chainmail.wire.witness.RosterProof;

/** The rulings on one partition's conversations, among its facts. For one thread. */
record Rulings(Records facts) {
  static final int RULINGS = 'u'; // conversation -> a dossier that holds only them

  /** For one that has been checked. Returns whether it is new. */
  boolean keep(ConversationId subject, RosterProof proof) {
    Ruling added = Ruling.provedBy(proof, subject);
    List<RosterProof> kept = new ArrayList<>(of(subject));
    List<Ruling> held = kept.stream().map(each -> Ruling.provedBy(each, subject)).toList();
    if (held.stream().anyMatch(added::isNeedlessBeside)
        || held.stream().filter(each -> added.isLike(each) && !added.covers(each)).count()
            >= PostLimits.SUCCESSORS) {
      return false;
    }
    kept.removeIf(each -> added.displaces(Ruling.provedBy(each, subject)));
    kept.add(proof);
    facts.write(
        Changes.of(
            RECORDS, key(subject), Dossier.newBuilder().addAllRulings(kept).build().toByteArray()));
    return true;
  }

  List<RosterProof> of(ConversationId subject) {
    byte[] stored = facts.get(RECORDS, key(subject));
    try {
      return stored == null ? List.of() : Dossier.parseFrom(stored).getRulingsList();
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] key(ConversationId subject) {
    return subject.write(new Encoder(64).u8(RULINGS)).toBytes();
  }
}
