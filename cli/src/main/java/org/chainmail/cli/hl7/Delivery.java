package org.chainmail.cli.hl7;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.chainmail.cli.hl7.Chat.Fate;
import org.chainmail.cli.hl7.Chat.Fate.Unsaved;
import org.chainmail.cli.hl7.Posting.Shown;
import org.chainmail.cli.hl7.Posting.Version;
import org.chainmail.client.SendId;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;

/**
 * When a report arrives, brings every ward that has seen its order up to date. It can be repeated.
 */
final class Delivery {
  /** What one ward has of the order. */
  private static final class Board {
    final Chat.Ward ward;
    final List<Shown> shown = new ArrayList<>();
    Optional<Rejection> obstacle = Optional.empty();

    Board(Chat.Ward ward) {
      this.ward = ward;
    }
  }

  private final Ledger ledger;
  private final Chat chat;
  private final Report arriving;
  private final Board target;
  private final Map<ConversationId, Board> boards = new LinkedHashMap<>();
  private final Map<Piece, String> words = new HashMap<>();

  /** A report that no ward was shown replaces nothing, since nobody has its words. */
  private final Set<Hash> counted = new HashSet<>();

  Delivery(Ledger ledger, Report arriving, List<String> itsWords, Chat.Ward ward) {
    this.ledger = ledger;
    this.arriving = arriving;
    chat = ledger.chat();
    target = new Board(ward);
    boards.put(ward.id(), target);
    counted.add(arriving.id());
    for (int i = 0; i < itsWords.size(); i++) {
      words.put(new Piece(arriving.id(), i), itsWords.get(i));
    }
  }

  /** One ward's failure keeps nothing from another. */
  void run() throws Rejection, InterruptedException {
    List<Report> reports = new ArrayList<>(ledger.relatedTo(arriving.facts()));
    reports.removeIf(it -> it.id().equals(arriving.id()));
    reports.add(arriving);
    for (Report report : reports) {
      for (Posting posting : ledger.postingsOf(report.id())) {
        look(posting);
      }
    }
    reports.removeIf(it -> !counted.contains(it.id()));
    Standing standing = new Standing(reports, words);
    for (Board board : boards.values()) {
      try {
        update(board, standing);
      } catch (Rejection e) {
        board.obstacle = Optional.of(e);
      }
    }
    for (Board board : boards.values()) {
      if (board.obstacle.isPresent()) {
        throw board == target
            ? board.obstacle.get()
            : board
                .obstacle
                .get()
                .after(
                    "it is posted, but %s may still show an earlier result. There, "
                        .formatted(board.ward.id()));
      }
    }
    noteTheAddress();
    target.ward.requireReaders();
  }

  /** So that an earlier report that is yet to arrive follows the patient there. */
  private void noteTheAddress() {
    Posting last = target.shown.getLast().posting();
    Set<Hash> addressed = Sets.union(last.addressed(), Set.of(arriving.id()));
    ledger.note(new Posting(last.id(), last.ward(), addressed, last.versions()));
  }

  private void look(Posting posting) throws InterruptedException {
    Chat.Ward ward = chat.ward(posting.ward());
    Board board = boards.computeIfAbsent(ward.id(), _ -> new Board(ward));
    try {
      for (Version version : posting.versions().reversed()) {
        Fate fate = chat.fateOf(version.send());
        if (fate == Unsaved.PENDING) {
          board.obstacle = Optional.of(Rejection.noReceiptYet());
        } else if (fate instanceof Fate.Saved saved) {
          Sets.union(version.results(), version.struck())
              .forEach(piece -> counted.add(piece.report()));
          saved.text().ifPresent(text -> see(board, new Shown(posting, version, text)));
          return;
        }
      }
    } catch (Rejection e) {
      board.obstacle = Optional.of(e);
    }
  }

  private void see(Board board, Shown message) {
    board.shown.add(message);
    message
        .version()
        .layout()
        .forEach(
            (piece, at) ->
                words.putIfAbsent(piece, message.text().substring(at.start(), at.end())));
  }

  private void update(Board board, Standing standing) throws Rejection, InterruptedException {
    Optional<Report> sentHere = Optional.of(arriving).filter(_ -> board == target);
    while (board.obstacle.isEmpty()) {
      Optional<WardView.Step> step = WardView.nextStep(board.shown, sentHere, standing, words);
      if (step.isEmpty()) {
        return;
      }
      take(step.get(), board);
    }
  }

  private void take(WardView.Step step, Board board) throws Rejection, InterruptedException {
    String text = step.draft().text();
    ResultPoster.requireFit(text);
    Posting before =
        step.corrects().isPresent() ? step.corrects().get().posting() : unused(board.ward.id());
    Set<Piece> earlier =
        step.corrects()
            .map(Shown::version)
            .<Set<Piece>>map(it -> Sets.union(it.results(), it.struck()))
            .orElse(Set.of());
    Map<Piece, Draft.Span> layout = step.draft().layout();
    SendId send = ResultPoster.idFor(chat, Names.hashOf(before.id(), arriving.id(), text));
    Version version =
        new Version(send, layout, Set.copyOf(Sets.difference(earlier, layout.keySet())));
    List<Version> versions = mayBeSaved(before);
    versions.add(version);
    Posting posting = new Posting(before.id(), board.ward.id(), before.addressed(), versions);
    ledger.note(posting);
    board.ward.save(
        version.send(), text, step.urgent(), step.corrects().map(it -> it.version().send()));
    step.corrects().ifPresent(board.shown::remove);
    see(board, new Shown(posting, version, text));
  }

  /** A report that is refused again and again needs only one. */
  private Posting unused(ConversationId ward) throws Rejection, InterruptedException {
    List<Posting> own = ledger.postingsOf(arriving.id());
    for (Posting posting : own) {
      if (mayBeSaved(posting).isEmpty()) {
        return posting;
      }
    }
    return new Posting(Ledger.postingId(arriving.id(), own.size()), ward, Set.of(), List.of());
  }

  /** The last version that was saved, and any later one that still can be. */
  private List<Version> mayBeSaved(Posting posting) throws Rejection, InterruptedException {
    List<Version> kept = new ArrayList<>();
    for (Version version : posting.versions().reversed()) {
      Fate fate = chat.fateOf(version.send());
      if (fate != Unsaved.NEVER_SENT && fate != Unsaved.REFUSED) {
        kept.addFirst(version);
      }
      if (fate instanceof Fate.Saved) {
        break;
      }
    }
    return kept;
  }
}
