package org.chainmail.page;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Excerpt;
import org.chainmail.client.store.Recent;
import org.chainmail.device.ConversationCore;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.content.MessageSearch;
import org.chainmail.device.content.MessageSource;
import org.chainmail.protocol.ConversationId;

/** Searches titles and messages, and goes on with a search where it stopped. */
final class SearchRoutes {
  private static final int LONGEST_SECONDS = 120;
  private static final int SEARCHES_KEPT = 16;
  private static final long MILLIS_PER_STEP = 20;

  /** For history that is on its way from the relay. */
  private static final Duration FETCH_POLL = Duration.ofMillis(50);

  private final Session session;
  private final DeviceCore device;
  private final Presenter presenter;
  private final Titles titles;
  private final Readings readings;
  private final Map<String, MessageSearch> unfinished = new Recent<>(SEARCHES_KEPT);

  SearchRoutes(Session session, Presenter presenter, Titles titles, Readings readings) {
    this.session = session;
    this.device = session.device();
    this.presenter = presenter;
    this.titles = titles;
    this.readings = readings;
  }

  void addTo(Routes routes) {
    routes.add("GET search", this::search);
    routes.get("hit", this::quoteAgain);
    routes.get("hits", this::searchLater);
  }

  private void search(Call call) {
    Request request = call.request();
    long seconds = Math.clamp(request.number("seconds"), 1, LONGEST_SECONDS);
    MessageSearch search =
        request
            .optionalText("after")
            .map(this::resume)
            .orElseGet(() -> start(request.text("text")));
    read(search, session.host().nowMillis() + 1000 * seconds, call);
  }

  private MessageSearch start(String text) {
    Map<ConversationId, MessageSource> sources = new HashMap<>();
    MessageSearch search =
        new MessageSearch(
            id -> sources.computeIfAbsent(id, _ -> device.conversation(id).history()),
            device.conversations(),
            text);
    if (!device.isCaughtUp()) {
      search.onDeviceBehind();
    }
    return search;
  }

  private MessageSearch resume(String token) {
    MessageSearch search = unfinished.remove(token);
    if (search == null) {
      throw Problem.notFound("That search has ended. Type it again.");
    }
    return search;
  }

  /** In short steps, so that messages get through meanwhile. */
  private void read(MessageSearch search, long deadlineMillis, Call call) {
    long pauseAtMillis = session.host().nowMillis() + MILLIS_PER_STEP;
    MessageSearch.Progress progress = search.read(() -> session.host().nowMillis() < pauseAtMillis);
    boolean waits = progress == MessageSearch.Progress.NEEDS_RELAY;
    if (progress == MessageSearch.Progress.ENOUGH
        || (waits && !session.isOnline())
        || session.host().nowMillis() >= deadlineMillis) {
      quote(search, search.take(), new ArrayList<>(), call);
    } else {
      call.after(waits ? FETCH_POLL : Duration.ZERO, () -> read(search, deadlineMillis, call));
    }
  }

  /** A hit is shown with its corrections, which takes reading all that follows it. */
  private void quote(
      MessageSearch search, List<MessageSearch.Hit> hits, List<Shown.Hit> shown, Call call) {
    if (shown.size() == hits.size()) {
      answer(search, shown, call);
      return;
    }
    Message message = hits.get(shown.size()).message();
    ConversationCore conversation = device.conversation(message.conversation());
    readings.readBackTo(
        message.index(),
        conversation,
        call,
        () -> {
          shown.add(hit(search, conversation, message));
          quote(search, hits, shown, call);
        });
  }

  /** For a hit on screen, whose message may since have been corrected. */
  private void quoteAgain(ConversationCore part, Call call) {
    MessageSearch search =
        new MessageSearch(_ -> part.history(), List.of(), call.request().text("text"));
    long index = call.request().number("index");
    Citing.withStored(
        part,
        index,
        call,
        message ->
            readings.readBackTo(index, part, call, () -> call.answer(hit(search, part, message))));
  }

  /** Among the entries that have come since the results on screen were found. */
  private void searchLater(ConversationCore part, Call call) {
    MessageSearch search =
        new MessageSearch(_ -> part.history(), List.of(), call.request().text("text"));
    Summary summary = Routes.summaryOf(part);
    long from = Math.max(call.request().number("from"), summary.oldest());
    long through = Math.min(summary.shown(), from + MessageSource.PAGE_ENTRIES - 1);
    Supplier<List<Shown.Hit>> hits =
        () ->
            Item.messagesIn(part.history().between(from, through)).stream()
                .filter(message -> search.hit(message).isPresent())
                .map(message -> hit(search, part, message))
                .toList();
    readings.readBackTo(
        from, part, call, () -> call.answer(new Shown.LaterHits(hits.get(), through)));
  }

  private Shown.Hit hit(MessageSearch search, ConversationCore part, Message message) {
    Excerpts excerpts = presenter.excerpts(Routes.summaryOf(part), message.index());
    Shown.Excerpt excerpt = excerpts.of(message);
    String words =
        excerpts.annotations().completed(message).content().map(Excerpt::wordsOf).orElse("");
    String sought =
        search.matchesIn(words).stream()
            .findFirst()
            .map(it -> words.substring(it.start(), it.end()))
            .orElse("");
    return new Shown.Hit(part.id().toString(), excerpt, search.matchesIn(excerpt.text()), sought);
  }

  private void answer(MessageSearch search, List<Shown.Hit> hits, Call call) {
    String next = search.hasMore() ? device.newSendId().toString() : null;
    if (next != null) {
      unfinished.put(next, search);
    }
    call.answer(
        new Shown.SearchResults(
            device.conversations().stream()
                .filter(summary -> search.matches(titles.of(summary)))
                .map(summary -> summary.id().toString())
                .toList(),
            hits,
            next == null && search.unsearched() == 0 && !search.isBehind(),
            next,
            search.unsearched(),
            search.isBehind(),
            search.needsRelay() && !session.isOnline()));
  }
}
