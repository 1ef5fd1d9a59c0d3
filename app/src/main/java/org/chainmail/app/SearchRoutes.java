package org.chainmail.app;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.chainmail.app.http.Call;
import org.chainmail.app.http.LoopbackServer;
import org.chainmail.app.http.Problem;
import org.chainmail.client.Device;
import org.chainmail.client.Message;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Search;
import org.chainmail.device.content.MessageSearch;

/** Searches titles and messages, and goes on with a search where it stopped. */
final class SearchRoutes {
  private static final int LONGEST_SECONDS = 120;
  private static final int SEARCHES_KEPT = 16;

  private final Device device;
  private final Presenter presenter;
  private final Titles titles;
  private final Cache<String, Search> unfinished =
      Caffeine.newBuilder().maximumSize(SEARCHES_KEPT).build();

  SearchRoutes(Device device, Presenter presenter, Titles titles) {
    this.titles = titles;
    this.device = device;
    this.presenter = presenter;
  }

  void addTo(LoopbackServer server) {
    server.route("GET search", this::search);
  }

  private void search(Call call) throws IOException {
    long seconds = Math.clamp(call.number("seconds"), 1, LONGEST_SECONDS);
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
    List<Summary> conversations = Await.result(device.conversations());
    Search search =
        call.optionalText("after")
            .map(this::resume)
            .orElseGet(() -> new Search(device, conversations, call.text("text")));
    List<MessageSearch.Hit> hits = search.more(() -> System.nanoTime() - deadlineNanos < 0);
    String next = search.hasMore() ? UUID.randomUUID().toString() : null;
    if (next != null) {
      unfinished.put(next, search);
    }
    call.answer(
        new View.SearchResults(
            conversations.stream()
                .filter(summary -> search.matches(titles.of(summary)))
                .map(summary -> summary.id().toString())
                .toList(),
            hits.stream().map(hit -> shown(hit, search)).toList(),
            next == null && search.unsearched() == 0,
            next,
            search.unsearched(),
            search.needsRelay() && !device.isOnline()));
  }

  private Search resume(String token) {
    Search search = unfinished.asMap().remove(token);
    if (search == null) {
      throw Problem.notFound("That search has ended. Type it again.");
    }
    return search;
  }

  private View.Hit shown(MessageSearch.Hit hit, Search search) {
    Message message = hit.message();
    Summary summary = Await.result(device.conversation(message.conversation()).summary());
    View.Excerpt excerpt = presenter.excerpts(summary, message.index()).of(message, hit.excerpt());
    return new View.Hit(
        message.conversation().toString(), excerpt, search.matchesIn(excerpt.text()));
  }
}
