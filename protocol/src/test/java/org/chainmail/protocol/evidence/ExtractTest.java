package org.chainmail.protocol.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Test;

class ExtractTest {
  private static final Ward WARD = new Ward();
  private static final Ward.Chain CHECKPOINT = WARD.found().say("early", 1023);

  private final List<Long> shown = new ArrayList<>();

  @Test
  void aLateRangeIsVerifiedFromACheckpoint() throws IOException {
    Ward.Chain chain = CHECKPOINT.say("late", 4200);
    assertThat(audit(chain, CHECKPOINT.state.snapshot(), 5200, 5202, UnaryOperator.identity()))
        .isInstanceOf(Audit.SoundExtract.class);
    assertThat(shown).containsExactly(5200L, 5201L, 5202L);

    ChainState other =
        WARD.found()
            .say("early", 1022)
            .order(new Control.Members(List.of(new UserId("bob")), List.of()))
            .state;
    assertThat(audit(chain, other.snapshot(), 5200, 5202, UnaryOperator.identity()))
        .isInstanceOf(Audit.Invalid.class);
    assertThat(audit(chain, CHECKPOINT.state.snapshot(), 1030, 1031, UnaryOperator.identity()))
        .isEqualTo(new Audit.Invalid("its checkpoint does not go with its range"));
  }

  @Test
  void noEntryOfTheRangeCanBeLeftOutOrComeFromAnotherBranch() throws IOException {
    Ward.Chain chain = WARD.found().say("give dose", 6);
    Ward.Chain branch = WARD.found().say("stop dose", 6);
    assertThat(audit(chain, new byte[0], 2, 4, UnaryOperator.identity()))
        .isInstanceOf(Audit.SoundExtract.class);
    assertThat(
            audit(
                chain,
                new byte[0],
                2,
                4,
                all -> List.of(all.get(0), all.get(1), all.get(2), all.get(4), all.get(5))))
        .isInstanceOf(Audit.Invalid.class);
    assertThat(audit(chain, new byte[0], 2, 4, _ -> branch.entries))
        .isEqualTo(new Audit.Invalid("its entries are not the ones that its receipt covers"));
  }

  private Audit.Finding audit(
      Ward.Chain chain, byte[] snapshot, int first, int last, UnaryOperator<List<Entry>> tamper)
      throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    Extent extent =
        new Extent(
            snapshot,
            first,
            chain.prove(last).orElseThrow(),
            "Ward 7",
            0,
            1,
            List.of(),
            List.of(),
            Optional.of(List.of()),
            Beyond.NOTHING);
    ExportWriter writer = new ExportWriter(chain.receipt(), Optional.of(extent), WARD.bob, file);
    List<Entry> entries = tamper.apply(chain.entries);
    for (int index = snapshot.length == 0 ? 0 : Limits.CHECKPOINT_INTERVAL;
        index <= last;
        index++) {
      writer.add(
          index > 0 && index < first ? entries.get(index).withBodyErased() : entries.get(index),
          Disclosure.NOTHING);
    }
    writer.finish();
    return new Audit(WARD.trust, _ -> false)
        .check(
            new ByteArrayInputStream(file.toByteArray()), (head, _, _) -> shown.add(head.index()));
  }
}
