package org.chainmail.connectors.hl7;

import static org.chainmail.connectors.hl7.Names.hashOf;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.chainmail.client.SendId;
import org.chainmail.connectors.hl7.Chat.Fate;
import org.chainmail.connectors.hl7.Draft.Span;
import org.chainmail.connectors.hl7.Result.Stage;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Hash;

/** Takes over what release 0.5.0 posted of an order, when the next report of that order comes. */
record OldPostings(Ledger ledger) {
  private static final int COUNT_BITS = 14;
  private static final long DIVIDER = 0;

  /** One of a message's last lines. The analyte is a code, and how many results had it. */
  private record Line(long analyte, boolean critical) {}

  private record Old(Hash cause, boolean replaces, boolean preliminary, List<Line> lines) {
    static Old read(Decoder in) {
      return new Old(in.hash(), in.bool(), in.bool(), in.list(_ -> new Line(in.u64(), in.bool())));
    }
  }

  static long codeOf(String code, String group) {
    return Names.numberOf(code + "|" + group + "|") >>> COUNT_BITS;
  }

  void importOrderOf(Received next) throws Rejection, InterruptedException {
    for (String key : next.oldKeys()) {
      String name = "hl7.order." + hashOf(ledger.sender(), key);
      for (Old old : ledger.read(name, in -> in.list(Old::read)).orElse(List.of())) {
        if (ledger.report(old.cause).isEmpty()
            && settledFateOf(old.cause) instanceof Fate.Saved saved
            && saved.text().isPresent()
            && saved.correction().isEmpty()) {
          take(old, saved, saved.text().get(), next.facts().order());
        }
      }
    }
  }

  /** Whether it posted every one of these reports under that control id. */
  boolean showAll(Hash control, List<Received> reports) throws Rejection, InterruptedException {
    for (int i = 0; i < reports.size(); i++) {
      if (wardsShowing(control, i, reports.get(i)).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  /** Where it posted a message's report, with the values that it has now. */
  List<ConversationId> wardsShowing(Hash control, int number, Received report)
      throws Rejection, InterruptedException {
    List<ConversationId> wards = new ArrayList<>();
    Hash cause = hashOf(control, number);
    for (Hash each : List.of(cause, hashOf(cause, "replaces"))) {
      if (settledFateOf(each) instanceof Fate.Saved saved
          && saved.text().filter(it -> shows(it, report)).isPresent()) {
        wards.add(ledger.chat().ward(saved.place().part()).id());
      }
    }
    return wards;
  }

  private static boolean shows(String text, Received report) {
    return report.oldValues().stream()
        .allMatch(
            it -> Pattern.compile("(?m): " + Pattern.quote(it) + "( |$)").matcher(text).find());
  }

  private Fate settledFateOf(Hash cause) throws Rejection, InterruptedException {
    Fate fate = ledger.chat().fateOf(ResultPoster.idFor(ledger.chat(), cause));
    if (fate == Fate.Unsaved.PENDING) {
      throw Rejection.noReceiptYet();
    }
    return fate;
  }

  private void take(Old old, Fate.Saved saved, String text, Order next)
      throws Rejection, InterruptedException {
    List<String> lines = Splitter.on('\n').splitToList(text);
    int[] starts = new int[lines.size() + 1];
    for (int i = 0; i < lines.size(); i++) {
      starts[i + 1] = starts[i] + lines.get(i).length() + 1;
    }
    int first = lines.size() - old.lines.size();
    List<Span> spans =
        new ArrayList<>(List.of(span(starts, 0, 1), span(starts, 1, 2), span(starts, 2, first)));
    boolean corrected = lines.get(Piece.TITLE).matches("(CORRECTED|CANCELLED).*");
    Stage stage = corrected ? Stage.CORRECTED : old.preliminary ? Stage.PARTIAL : Stage.FINAL;
    List<Result> results = new ArrayList<>();
    Map<Long, Long> unseen = new LinkedHashMap<>();
    int from = 0;
    for (int to = 1; to <= old.lines.size(); to++) {
      long analyte = old.lines.get(from).analyte;
      if (to == old.lines.size() || old.lines.get(to).analyte != analyte) {
        if (analyte != DIVIDER) {
          spans.add(span(starts, first + from, first + to));
          boolean isPreliminary =
              lines.subList(first + from, first + to).stream()
                  .anyMatch(it -> it.endsWith(" preliminary"));
          results.add(
              result(
                  analyte,
                  isPreliminary ? Stage.PRELIMINARY : stage,
                  old.lines.subList(from, to).stream().anyMatch(Line::critical)));
          unseen.merge(analyte, analyte % (1 << COUNT_BITS) - 1, (left, _) -> left - 1);
        }
        from = to;
      }
    }
    // Neighbours with one code cannot be told apart, and yet each must count.
    unseen.forEach(
        (analyte, left) -> {
          for (long i = 0; i < left; i++) {
            spans.add(new Span(0, 0));
            results.add(result(analyte, stage, false));
          }
        });
    Map<Piece, Span> layout = new HashMap<>();
    spans.forEach(span -> layout.put(new Piece(old.cause, layout.size()), span));
    SendId send = ResultPoster.idFor(ledger.chat(), old.cause);
    ledger.note(
        new Posting(
            Ledger.postingId(old.cause, 0),
            saved.place().part(),
            Set.of(old.cause),
            List.of(new Posting.Version(send, layout, Set.of()))));
    ledger.file(
        new Report(
            old.cause,
            old.cause,
            0,
            new Report.Facts(
                orderOf(Heading.of(text), next),
                0,
                saved.writtenMillis(),
                corrected,
                old.preliminary,
                results)));
  }

  private static Span span(int[] starts, int firstLine, int endLine) {
    return firstLine < endLine ? new Span(starts[firstLine], starts[endLine] - 1) : new Span(0, 0);
  }

  private static Result result(long analyte, Stage stage, boolean critical) {
    var subject =
        new Result.Subject(
            Names.NONE, Names.NONE, Names.NONE, Names.NONE, analyte >>> COUNT_BITS, false, false);
    return new Result(subject, stage, Result.Effect.GIVES_A_VALUE, critical);
  }

  /** Its key had the patient, the number and the test. Its heading has what more is known. */
  private static Order orderOf(Heading heading, Order next) {
    return new Order(
        heading.isTest(),
        next.patient(),
        next.person(),
        next.filler(),
        next.placer(),
        next.test(),
        Names.NONE,
        Names.of(heading.taken()),
        List.of());
  }
}
