package org.chainmail.relay.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.chainmail.protocol.ChainRules;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Verdict;
import org.chainmail.relay.Staff;
import org.junit.jupiter.api.Test;

class ReceiptsTest {
  private final Staff staff = new Staff();

  @Test
  void smallConversationsShareASignatureAndAWardsReceiptHasNoPath() {
    List<ChainState> states = List.of(withMembers(2), withMembers(300), withMembers(5));

    List<Receipt> receipts = Receipts.sign(states, staff.node("n1"));

    assertThat(receipts)
        .allMatch(receipt -> receipt.isAuthentic(staff.trust()))
        .map(Receipt::statement)
        .containsExactlyElementsOf(states.stream().map(ChainState::statement).toList());
    assertThat(receipts.get(0).signature()).isEqualTo(receipts.get(2).signature());
    assertThat(receipts.get(1).path()).isEmpty();
  }

  @Test
  void aCommandMayHoldNothingButAWardsMessage() {
    assertThat(Receipts.sign(List.of(withMembers(300)), staff.node("n1")))
        .singleElement()
        .matches(receipt -> receipt.isAuthentic(staff.trust()));
  }

  private ChainState withMembers(int count) {
    Entry founding = staff.founding(IntStream.range(0, count).mapToObj(i -> "nurse" + i).toList());
    ChainState empty = ChainState.empty(founding.header().conversation());
    return ((Verdict.Extends) ChainRules.extendUnsigned(empty, founding, _ -> Hash.ZERO)).state();
  }
}
