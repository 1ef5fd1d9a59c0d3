package org.chainmail.connectors.hl7;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.chainmail.client.content.Place;
import org.chainmail.connectors.hl7.Chat.Post;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;

/**
 * The reports that the bot has posted and its {@link Ledger} lacks: those of release 0.5.0, and
 * those since the copy that its folder was put back from. Their headings tell their orders.
 * Thread-safe.
 */
public final class ForgottenPosts {
  private static final Duration BRIEFLY = Duration.ofSeconds(5);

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
  boolean awaitSearch(boolean isForARevision) throws InterruptedException {
    Duration limit = isForARevision ? patience : Comparators.min(patience, BRIEFLY);
    return searched.await(startNanos + limit.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  private void file(List<Post> posts) {
    Map<String, Set<Place>> filed = new LinkedHashMap<>();
    for (Post post : posts) {
      if (!Ledger.hasNoted(chat, post.send())) {
        for (String key : Heading.of(post.text()).keys()) {
          filed
              .computeIfAbsent(key, _ -> new LinkedHashSet<>(filedUnder(key)))
              .add(post.at().place());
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

  /** The versions that stand. */
  List<Post> ofTheOrderOf(Received report) throws Rejection, InterruptedException {
    List<Post> found = new ArrayList<>();
    for (Place place :
        Stream.concat(report.order().keys().stream(), Heading.of(report.text()).keys().stream())
            .flatMap(key -> filedUnder(key).stream())
            .distinct()
            .toList()) {
      chat.standingFor(place)
          .filter(it -> !found.contains(it) && Heading.of(it.text()).mayBeOf(report.order()))
          .ifPresent(found::add);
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
}
