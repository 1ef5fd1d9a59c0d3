package org.chainmail.connectors.hl7;

import com.google.common.base.Splitter;
import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.chainmail.client.content.Place;
import org.chainmail.connectors.hl7.Chat.Post;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;

/**
 * The results that the bot has posted and its {@link Ledger} lacks, as after its folder was put
 * back. Their words do not show their codes or which came first, so they are put in doubt and never
 * struck out. Thread-safe.
 */
public final class ForgottenPosts {
  static final String IN_DOUBT =
      "  These results may have been replaced. ASK THE LABORATORY which stand.";

  private static final Duration BRIEFLY = Duration.ofSeconds(5);
  private static final Pattern VOIDED = Pattern.compile("^[A-Z ]+, ");

  private final Chat chat;
  private final CountDownLatch searched = new CountDownLatch(1);
  private final long startNanos = System.nanoTime();
  private final Duration patience;

  /** Corrections wait for the first search, but for no longer than this from now. */
  public ForgottenPosts(Chat chat, Duration patience) {
    this.chat = chat;
    this.patience = patience;
  }

  /** Goes through the messages that it has not before. For one thread. */
  public void search() throws Rejection, InterruptedException {
    chat.readOwn(this::file);
    searched.countDown();
  }

  /** Gives whether every ward has been searched. */
  boolean awaitSearch(Report arriving) throws InterruptedException {
    Duration limit = arriving.facts().revises() ? patience : Comparators.min(patience, BRIEFLY);
    return searched.await(startNanos + limit.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  private void file(List<Post> posts) {
    Map<String, Set<Place>> filed = new LinkedHashMap<>();
    for (Post post : posts) {
      if (isForgotten(post)) {
        for (String key : Heading.of(post.text()).keys()) {
          filed.computeIfAbsent(key, _ -> new LinkedHashSet<>(filedUnder(key))).add(post.place());
        }
      }
    }
    Map<String, byte[]> notes = new LinkedHashMap<>();
    filed.forEach(
        (key, places) ->
            notes.put(
                noteOf(key),
                new Encoder()
                    .list(places, (it, out) -> it.part().write(out).u64(it.index()))
                    .toBytes()));
    chat.putNotes(notes);
  }

  boolean isForgotten(Post post) {
    return !Ledger.hasNoted(chat, post.send());
  }

  /** Those that stand, and may be of the order that has that text. */
  List<Post> near(Order order, String text) throws Rejection, InterruptedException {
    List<Post> found = new ArrayList<>();
    for (Place place :
        Stream.concat(order.keys().stream(), Heading.of(text).keys().stream())
            .flatMap(key -> filedUnder(key).stream())
            .distinct()
            .toList()) {
      chat.standingFor(place).filter(this::isForgotten).ifPresent(found::add);
    }
    return found;
  }

  private List<Place> filedUnder(String key) {
    return chat.note(noteOf(key))
        .map(
            note ->
                Decoder.whole(
                    note,
                    "note of a result",
                    in -> in.list(_ -> new Place(ConversationId.read(in), in.u64()))))
        .orElse(List.of());
  }

  private static String noteOf(String key) {
    return "hl7.forgotten." + Names.hashOf(key);
  }

  /** Whether either may be meant to replace something in the other. */
  static boolean conflicts(Post post, Report report, Map<Piece, String> words) {
    Piece patient = new Piece(report.id(), Piece.PATIENT);
    if (!words.containsKey(patient) || post.text().endsWith(Draft.EMPTIED)) {
      return false;
    }
    Heading own = Heading.of(words.get(patient) + "\n" + words.get(patient.beside(Piece.TITLE)));
    Heading other = Heading.of(post.text());
    Order order = report.facts().order();
    if (own.isTest() != other.isTest()
        || !(own.number().isEmpty()
            || other.number().isEmpty()
            || order.filler().and(order.placer()).has(other.number()))) {
      return false;
    }
    List<String> lines =
        Splitter.on('\n').splitToStream(post.text()).map(ResultReader::readingIn).toList();
    List<String> alike =
        Standing.resultsOf(report).stream()
            .flatMap(it -> Optional.ofNullable(words.get(it)).stream())
            .filter(it -> lines.stream().anyMatch(line -> haveOneName(it, line)))
            .toList();
    boolean isSameTest = own.test().equals(other.test());
    if (report.facts().revises()) {
      return isSameTest || !alike.isEmpty();
    }
    return isSameTest
        && (own.taken().isEmpty() || other.taken().isEmpty() || own.taken().equals(other.taken()))
        && !areRepeatedIn(lines, alike);
  }

  /** Results of one name must keep their order, since nothing else here tells them apart. */
  private static boolean areRepeatedIn(List<String> lines, List<String> results) {
    Map<String, Integer> next = new HashMap<>();
    for (String result : results) {
      String name = result.substring(0, result.indexOf(": "));
      for (String line : ResultReader.readingIn(result).lines().toList()) {
        int from = next.getOrDefault(name, 0);
        int skipped = lines.subList(from, lines.size()).indexOf(line);
        if (skipped < 0) {
          return false;
        }
        next.put(name, from + skipped + 1);
      }
    }
    return true;
  }

  private static boolean haveOneName(String result, String line) {
    String bare = VOIDED.matcher(result).replaceFirst("");
    int colon = bare.indexOf(": ");
    return colon > 0
        && VOIDED.matcher(line).replaceFirst("").startsWith(bare.substring(0, colon + 2));
  }

  /** Empty if it says so already. */
  static Optional<String> inDoubt(Post post) {
    List<String> lines = new ArrayList<>(Splitter.on('\n').splitToList(post.text()));
    if (lines.contains(IN_DOUBT)) {
      return Optional.empty();
    }
    lines.add(Math.min(Piece.NOTES, lines.size()), IN_DOUBT);
    return Optional.of(String.join("\n", lines));
  }
}
