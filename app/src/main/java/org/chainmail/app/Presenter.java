package org.chainmail.app;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Streams;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.chainmail.app.http.Problem;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Spans;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Acknowledgements;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Pages;
import org.chainmail.client.content.Unread;
import org.chainmail.device.content.ConversationReading;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/** Describes conversations to the page: a line for the list, or a page of the timeline. */
final class Presenter {
  private static final int PAGE_ENTRIES = 512;
  private static final int URGENT_LISTED = 100;
  private static final int CROSSINGS_KEPT = 1_000_000;

  private final Device device;
  private final People people;
  private final Titles titles;
  private final Readings readings;
  private final MarkTraffic marks;
  private final Outboxes outboxes;

  /** In a race of hundreds every message crosses hundreds, and a page is often asked for again. */
  private final Cache<Hash, List<Long>> crossings =
      Caffeine.newBuilder()
          .maximumWeight(CROSSINGS_KEPT)
          .weigher((Hash _, List<Long> indexes) -> 1 + indexes.size())
          .build();

  Presenter(
      Device device,
      People people,
      Titles titles,
      Readings readings,
      MarkTraffic marks,
      Outboxes outboxes) {
    this.titles = titles;
    this.device = device;
    this.people = people;
    this.readings = readings;
    this.marks = marks;
    this.outboxes = outboxes;
  }

  View.Summary summary(ConversationId id) {
    Conversation conversation = device.conversation(id);
    List<View.Outgoing> outbox = outboxes.of(conversation);
    Summary summary = Await.result(conversation.summary());
    ConversationReading.Overview overview = readings.of(id).overview(summary);
    Annotations annotations = overview.annotations();
    Excerpts excerpts = new Excerpts(annotations, people);
    Unread unread = overview.unread();
    List<Spans.Span> spans = unread.spans().list();
    marks.onListed(id, unread.count() > 0);
    List<View.Outgoing> refused = inState(outbox, "refused");
    int went = inState(outbox, "went").size();
    return new View.Summary(
        id.toString(),
        titles.of(summary),
        summary.partner().isPresent(),
        titles.replacement(summary).map(ConversationId::toString).orElse(null),
        summary.shown(),
        spans.isEmpty() ? summary.shown() : spans.getFirst().from() - 1,
        unread.count(),
        spans,
        unread.unchecked(),
        overview
            .last()
            .map(Message::atMillis)
            .filter(at -> at > 0)
            .orElseGet(() -> Await.result(conversation.metAtMillis()).orElse(0L)),
        overview.last().map(excerpts::of).orElse(null),
        newest(annotations.owedBy(device.user())).stream().map(excerpts::of).toList(),
        newest(annotations.awaitedBy(device.user())).stream()
            .map(it -> unanswered(it, excerpts))
            .toList(),
        outbox.size() - refused.size() - went,
        refused.size(),
        refused.stream().filter(View.Outgoing::urgent).count(),
        went,
        summary.status().state().accuses() && !isReportedFork(summary),
        Standings.hindrance(summary.status()),
        succession(conversation, summary));
  }

  private static List<View.Outgoing> inState(List<View.Outgoing> outbox, String state) {
    return outbox.stream().filter(send -> send.state().equals(state)).toList();
  }

  private static List<Message> newest(List<Message> urgent) {
    return urgent.subList(Math.max(0, urgent.size() - URGENT_LISTED), urgent.size());
  }

  private View.Unanswered unanswered(Message urgent, Excerpts excerpts) {
    Acknowledgements answers = excerpts.annotations().acknowledgementsOf(urgent);
    return new View.Unanswered(
        excerpts.of(urgent), answers.given().size(), people.of(answers.outstanding()));
  }

  /** For quoting any message from an index on. */
  Excerpts excerpts(Summary summary, long index) {
    return new Excerpts(readings.of(summary.id()).annotationsSince(index, summary), people);
  }

  /**
   * Of the entries asked for, those that exist. What is on the device never waits for what is not.
   */
  View.Page page(Conversation conversation, long askedFrom, long askedThrough) {
    if (askedFrom < 0 || askedThrough < -1 || askedThrough - askedFrom >= PAGE_ENTRIES) {
      throw Problem.badRequest("A page is up to " + PAGE_ENTRIES + " entries, from index 0 on.");
    }
    // Before the summary, so that a send which lands meanwhile is in one or the other.
    List<View.Outgoing> outbox = outboxes.of(conversation);
    Summary summary = Await.result(conversation.summary());
    long through = Math.min(askedThrough, summary.shown());
    long from = through >= summary.oldest() ? Math.max(askedFrom, summary.oldest()) : askedFrom;
    if (from < summary.oldest() && from <= through) {
      Await.requireOnline(device);
    }
    Excerpts excerpts = excerpts(summary, Math.min(from, summary.shown() + 1));
    // Before the items, so that a key which arrives meanwhile makes this page's revision an old
    // one.
    long revision = readings.of(conversation.id()).revision();
    List<Item> items = Pages.between(conversation, from, through);
    // What is quoted must be checked for corrections, which takes reading all that follows it.
    long oldestQuoted = Math.max(summary.oldest(), from - DeviceListener.LOOK_BACK);
    Rows.Source source =
        new Rows.Source(
            conversation, oldestQuoted, index -> excerpts(summary, index), this::crossedBy);
    List<View.Row> rows = new Rows(source, excerpts, device.user()).of(items);
    List<View.Outgoing> unsent = notAmong(items, outbox);
    return new View.Page(from, through, rows, detail(summary, unsent, revision));
  }

  private static View.@Nullable Succession succession(Conversation conversation, Summary summary) {
    if (summary.predecessor().isEmpty() || summary.oldest() > 0) {
      return null;
    }
    String earlier = summary.predecessor().get().conversation().toString();
    return Pages.between(conversation, 0, 0).stream()
        .map(founding -> new View.Succession(earlier, founding.sender().subject().name()))
        .findFirst()
        .orElse(null);
  }

  /** A send that landed after the outbox was read must not be shown as pending beside its row. */
  private List<View.Outgoing> notAmong(List<Item> items, List<View.Outgoing> outbox) {
    Set<String> landed = new HashSet<>();
    for (Item item : items) {
      if (item instanceof Message message && message.sender().equals(device.certificate())) {
        message.letter().ifPresent(letter -> landed.add(letter.id().toString()));
      }
    }
    return outbox.stream()
        .filter(send -> send.index() != null || !landed.contains(send.id()))
        .toList();
  }

  /** A fork never mends, and an alarm that cannot be put away would teach people to ignore it. */
  private boolean isReportedFork(Summary summary) {
    return summary.status().state() == Status.State.FORKED
        && Await.result(device.note(CheckRoutes.reportedNote(summary.id()))).isPresent();
  }

  private List<Long> crossedBy(Message message) {
    return crossings.get(
        message.hash(),
        _ -> Await.result(device.conversation(message.conversation()).crossedBy(message)));
  }

  private View.Detail detail(Summary summary, List<View.Outgoing> unsent, long revision) {
    List<UserId> users = summary.members().keySet().stream().sorted().toList();
    List<View.Member> members =
        Streams.zip(
                people.of(users).stream(),
                users.stream(),
                (person, user) ->
                    new View.Member(
                        person, summary.isAdmin(user), summary.unconfirmed().contains(user)))
            .toList();
    return new View.Detail(
        members,
        Standings.of(summary.status(), people),
        unsent,
        summary.status().waitingFor().stream().map(Status.Wait::name).sorted().toList(),
        people.cautions(device.user(), summary),
        revision);
  }
}
