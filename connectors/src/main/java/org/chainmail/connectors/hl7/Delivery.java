package org.chainmail.connectors.hl7;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.SendId;
import org.chainmail.client.content.Patient;
import org.chainmail.client.content.Place;
import org.chainmail.connectors.hl7.Chat.Fate;
import org.chainmail.connectors.hl7.Chat.Fate.Unsaved;
import org.chainmail.connectors.hl7.Chat.Post;
import org.chainmail.connectors.hl7.Posting.Shown;
import org.chainmail.connectors.hl7.Posting.Version;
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
    final Set<Post> doubted = new LinkedHashSet<>();
    Optional<Rejection> obstacle = Optional.empty();

    Board(Chat.Ward ward) {
      this.ward = ward;
    }
  }

  private final Ledger ledger;
  private final Chat chat;
  private final ForgottenPosts forgotten;
  private final Report arriving;
  private final Received received;
  private final Board target;
  private final Map<ConversationId, Board> boards = new LinkedHashMap<>();
  private final Map<Piece, String> words = new HashMap<>();
  private final Map<Piece, String> struck = new HashMap<>();

  /** A report that no ward was shown replaces nothing, since nobody has its words. */
  private final Set<Hash> counted = new HashSet<>();

  /** Messages that have been corrected since the ledger last noted them, and to what. */
  private final Map<Shown, Post> overtaken = new HashMap<>();

  private boolean knowsEveryWard;

  Delivery(
      Ledger ledger, ForgottenPosts forgotten, Report arriving, Received received, Chat.Ward ward) {
    this.forgotten = forgotten;
    this.received = received;
    this.ledger = ledger;
    this.arriving = arriving;
    chat = ledger.chat();
    target = new Board(ward);
    boards.put(ward.id(), target);
    counted.add(arriving.id());
    for (int i = 0; i < received.words().size(); i++) {
      words.put(new Piece(arriving.id(), i), received.words().get(i));
    }
  }

  /** One ward's failure keeps nothing from another. */
  void run() throws Rejection, InterruptedException {
    knowsEveryWard = forgotten.awaitSearch(arriving);
    List<Report> reports = new ArrayList<>(ledger.relatedTo(arriving.facts()));
    reports.removeIf(it -> it.id().equals(arriving.id()));
    reports.add(arriving);
    for (Report report : reports) {
      for (Posting posting : ledger.postingsOf(report.id())) {
        look(posting);
      }
    }
    reports.removeIf(it -> !counted.contains(it.id()));
    Standing standing = weigh(reports);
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
    if (!knowsEveryWard && arriving.facts().revises()) {
      throw Rejection.error(
          "it is posted, but not every ward could be searched for the result that it replaces");
    }
  }

  /** Also works out which of the messages that the ledger lacks are to be put in doubt. */
  private Standing weigh(List<Report> reports) throws Rejection, InterruptedException {
    Set<Post> unknown = new LinkedHashSet<>(overtaken.values());
    try {
      unknown.addAll(forgotten.near(received.facts().order(), received.text()));
    } catch (Rejection _) {
      knowsEveryWard = false;
    }
    if (unknown.isEmpty() && boards.values().stream().allMatch(it -> it.obstacle.isEmpty())) {
      takeBackWhatWasNotMeant(reports);
    }
    Standing standing = standingOf(reports);
    if (unknown.isEmpty() || wasPostedBefore(standing)) {
      return standing;
    }
    if (!overtaken.isEmpty()) {
      words.keySet().removeIf(it -> !it.report().equals(arriving.id()));
      for (Board board : boards.values()) {
        board.shown.removeAll(overtaken.keySet());
        board.shown.forEach(it -> takeWordsOf(it, words));
      }
      standing = standingOf(reports);
    }
    for (Post post : unknown) {
      for (Report report : reports) {
        if (ForgottenPosts.conflicts(post, report, words)) {
          standing.putInDoubt(report);
          boardOf(post.place().part()).doubted.add(post);
        }
      }
    }
    return standing;
  }

  private Standing standingOf(List<Report> reports) throws InterruptedException {
    Standing standing = new Standing(reports, words, struck);
    for (Report report : reports) {
      if (keepsItsDoubt(report)) {
        standing.putInDoubt(report);
      }
    }
    return standing;
  }

  /** A culture's report does not settle what a forgotten post says of its sensitivities. */
  private boolean keepsItsDoubt(Report report) throws InterruptedException {
    Order order = report.facts().order();
    if (order.with(arriving.facts().order()) != Names.Agreement.DIFFERENT
        || boards.values().stream()
            .flatMap(it -> it.shown.stream())
            .filter(it -> it.text().contains(Draft.IN_DOUBT))
            .flatMap(it -> it.version().results().stream())
            .noneMatch(it -> it.report().equals(report.id()))) {
      return false;
    }
    String heading =
        words.getOrDefault(new Piece(report.id(), Piece.PATIENT), "")
            + "\n"
            + words.getOrDefault(new Piece(report.id(), Piece.TITLE), "");
    try {
      return forgotten.near(order, heading).stream()
          .anyMatch(it -> ForgottenPosts.conflicts(it, report, words));
    } catch (Rejection _) {
      return true;
    }
  }

  /**
   * A late report can show that a correction need not have meant what it has struck out. What may
   * have been withdrawn or deleted never comes back.
   */
  private void takeBackWhatWasNotMeant(List<Report> reports) {
    if (struck.isEmpty()
        || reports.stream()
            .flatMap(it -> it.facts().results().stream())
            .anyMatch(it -> it.effect() == Result.Effect.VOIDS)
        || words.values().stream().anyMatch(ResultReader::isEmpty)
        || reports.stream().allMatch(it -> Report.OLDEST_FIRST.compare(it, arriving) <= 0)) {
      return;
    }
    Map<Piece, String> all = new HashMap<>(struck);
    all.putAll(words);
    List<Report> others = reports.stream().filter(it -> !it.id().equals(arriving.id())).toList();
    Standing before = new Standing(others, all, struck);
    Standing now = new Standing(reports, all, struck);
    for (Report report : others) {
      List<Piece> back =
          Standing.resultsOf(report).stream()
              .filter(it -> !before.stands(it) && now.stands(it))
              .toList();
      struck.forEach(
          (piece, text) -> {
            boolean isHeading = !piece.isResult() && piece.report().equals(report.id());
            if (back.contains(piece) || (isHeading && !back.isEmpty())) {
              words.putIfAbsent(piece, text);
            }
          });
    }
  }

  /** A report that is sent again leads to the same sends, and so the ledger learns them again. */
  private boolean wasPostedBefore(Standing standing) throws Rejection, InterruptedException {
    Optional<WardView.Step> step =
        WardView.nextStep(target.shown, Optional.of(arriving), standing, words);
    return step.isPresent()
        && chat.fateOf(idOf(postingFor(step.get(), target), step.get())) instanceof Fate.Saved;
  }

  private Board boardOf(ConversationId part) {
    Chat.Ward ward = chat.ward(part);
    return boards.computeIfAbsent(ward.id(), _ -> new Board(ward));
  }

  /** So that an earlier report that is yet to arrive follows the patient there. */
  private void noteTheAddress() {
    Posting last = target.shown.getLast().posting();
    Set<Hash> addressed = Sets.union(last.addressed(), Set.of(arriving.id()));
    ledger.note(new Posting(last.id(), last.ward(), addressed, last.versions()));
  }

  private void look(Posting posting) throws InterruptedException {
    Board board = boardOf(posting.ward());
    try {
      for (Version version : posting.versions().reversed()) {
        Fate fate = chat.fateOf(version.send());
        if (fate == Unsaved.PENDING) {
          board.obstacle = Optional.of(Rejection.noReceiptYet());
        } else if (fate instanceof Fate.Saved saved) {
          Sets.union(version.results(), version.struck())
              .forEach(piece -> counted.add(piece.report()));
          if (saved.text().isPresent()) {
            Shown message = new Shown(posting, version, saved.text().get());
            see(board, message);
            recallWhatItStruck(message);
            saved
                .correction()
                .filter(forgotten::isForgotten)
                .ifPresent(it -> overtaken.put(message, it));
          }
          return;
        }
      }
    } catch (Rejection e) {
      board.obstacle = Optional.of(e);
    }
  }

  private void see(Board board, Shown message) {
    board.shown.add(message);
    takeWordsOf(message, words);
  }

  /** Without its number, a corrected sample could be a copy of any other in its series. */
  private void recallWhatItStruck(Shown message) throws InterruptedException {
    for (Version version : message.posting().versions()) {
      try {
        if (!version.equals(message.version())
            && chat.fateOf(version.send()) instanceof Fate.Saved saved) {
          saved
              .text()
              .ifPresent(it -> takeWordsOf(new Shown(message.posting(), version, it), struck));
        }
      } catch (Rejection _) {
        // That costs only a doubt, and must not hold up a result.
      }
    }
  }

  private static void takeWordsOf(Shown message, Map<Piece, String> words) {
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
        break;
      }
      take(step.get(), board);
    }
    for (Post post : board.doubted) {
      Optional<String> text = ForgottenPosts.inDoubt(post);
      if (text.isPresent()) {
        ResultPoster.requireFit(text.get());
        SendId send = ResultPoster.idFor(chat, Names.hashOf(post.send(), text.get()));
        board.ward.save(send, text.get(), patientOf(text.get()), false, Optional.of(post.place()));
      }
    }
  }

  private Patient patientOf(String text) {
    return Heading.of(text).patient(arriving.facts().order());
  }

  private Posting postingFor(WardView.Step step, Board board)
      throws Rejection, InterruptedException {
    return step.corrects().isPresent() ? step.corrects().get().posting() : unused(board.ward.id());
  }

  private SendId idOf(Posting posting, WardView.Step step) throws Rejection, InterruptedException {
    return ResultPoster.idFor(chat, Names.hashOf(posting.id(), arriving.id(), step.draft().text()));
  }

  private Optional<Place> placeCorrectedBy(WardView.Step step)
      throws Rejection, InterruptedException {
    if (step.corrects().isEmpty()) {
      return Optional.empty();
    }
    if (chat.fateOf(step.corrects().get().version().send()) instanceof Fate.Saved earlier) {
      return Optional.of(earlier.place());
    }
    throw Rejection.noReceiptYet();
  }

  private void take(WardView.Step step, Board board) throws Rejection, InterruptedException {
    String text = step.draft().text();
    ResultPoster.requireFit(text);
    Posting before = postingFor(step, board);
    Set<Piece> earlier =
        step.corrects()
            .map(Shown::version)
            .<Set<Piece>>map(it -> Sets.union(it.results(), it.struck()))
            .orElse(Set.of());
    Map<Piece, Draft.Span> layout = step.draft().layout();
    SendId send = idOf(before, step);
    Version version =
        new Version(send, layout, Set.copyOf(Sets.difference(earlier, layout.keySet())));
    List<Version> versions = mayBeSaved(before);
    versions.add(version);
    Posting posting = new Posting(before.id(), board.ward.id(), before.addressed(), versions);
    ledger.note(posting);
    board.ward.save(send, text, patientOf(text), step.urgent(), placeCorrectedBy(step));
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
