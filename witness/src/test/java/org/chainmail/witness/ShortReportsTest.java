package org.chainmail.witness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.frames.Protos;
import org.chainmail.frames.heads.ShortReports;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Statement;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.witness.Report;
import org.junit.jupiter.api.Test;

class ShortReportsTest {
  private final Random dice = new Random(1);
  private final Issuer issuer = Issuer.generate();
  private final ShortReports device = new ShortReports();
  private final ShortReports witness = new ShortReports();

  @Test
  void eachReportComesOutAsItWentInWithMoreNodesThanPlaces() {
    List<Signer> nodes = IntStream.range(0, 70).mapToObj(this::node).toList();
    for (int i = 0; i < 1000; i++) {
      Report whole = report(nodes.get(dice.nextInt(nodes.size())));
      whole = dice.nextInt(10) == 0 ? whole.toBuilder().clearReceipt().build() : whole;

      assertThat(witness.expand(device.shorten(whole), it -> it)).isEqualTo(whole);
    }
  }

  @Test
  void aNodeIsGivenOnceAndAnotherConnectionDoesNotKnowIt() {
    Report whole = report(node(1));
    var _ = device.shorten(whole);
    Report second = device.shorten(whole);

    assertThat(second.getSerializedSize()).isLessThan(whole.getSerializedSize() - 160);
    assertThatThrownBy(() -> witness.expand(second, it -> it))
        .isInstanceOf(MalformedException.class);
  }

  private Signer node(int number) {
    return issuer.newIdentity(Role.RELAY, "n" + number).signer();
  }

  private Report report(Signer node) {
    List<Statement> batch = Stream.generate(this::statement).limit(dice.nextInt(1, 9)).toList();
    Receipt receipt = Receipt.signAll(batch, node).get(dice.nextInt(batch.size()));
    return Report.newBuilder()
        .setConversation(Protos.bytes(receipt.conversation()))
        .setDigest(Protos.bytes(receipt.statement().digest()))
        .setReceipt(Protos.bytes(receipt.encode()))
        .addProofs(Protos.bytes(hash()))
        .build();
  }

  private Statement statement() {
    return new Statement(
        new ConversationId(dice.nextInt(300), hash()),
        new Head(dice.nextLong(1L << 40), hash()),
        hash(),
        dice.nextBoolean() ? Hash.ZERO : hash());
  }

  private Hash hash() {
    return new Hash(dice.nextLong(), dice.nextLong(), dice.nextLong(), dice.nextLong());
  }
}
