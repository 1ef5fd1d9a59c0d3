package org.chainmail.page;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.SendId;
import org.chainmail.client.Spans;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.client.Unsent;
import org.chainmail.client.content.AlertState;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.CallState;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Patient;
import org.chainmail.client.content.Place;
import org.chainmail.client.content.Unread;
import org.chainmail.client.people.Board;
import org.chainmail.client.store.Recent;
import org.chainmail.device.ConversationCore;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.content.ConversationReading;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.jspecify.annotations.Nullable;

/** Describes conversations to the page: a line for the list, or a page of the timeline. */
final class Presenter {
  private static final int PAGE_ENTRIES = 512;
  private static final int URGENT_LISTED = 100;
  private static final int CROSSINGS_KEPT = 2048;

  private final Session session;
  private final DeviceCore device;
  private final People people;
  private final Titles titles;
  private final Readings readings;
  private final MarkTraffic marks;
  private final Outboxes outboxes;
  private final MemberLists memberLists;
  private final Set<ConversationId> withLines = new HashSet<>();

  /** In a race of hundreds every message crosses hundreds, and a page is often asked for again. */
  private final Map<Hash, List<Long>> crossings = new Recent<>(CROSSINGS_KEPT);

  Presenter(
      Session session,
      People people,
      Titles titles,
      Readings readings,
      MarkTraffic marks,
      Outboxes outboxes) {
    this.titles = titles;
    this.session = session;
    this.device = session.device();
    this.people = people;
    this.readings = readings;
    this.marks = marks;
    this.outboxes = outboxes;
    memberLists = new MemberLists(session, people);
  }

  /** Empty until the conversation's founding has been saved. */
  Optional<Shown.Summary> summary(ConversationId id) {
    ConversationCore conversation = device.conversation(id);
    return conversation
        .summary()
        // A key without a chain is this device's own founding, which may yet lose to another's.
        .filter(
            summary ->
                summary.head().index() >= 0
                    || conversation.history().keys().isEmpty()
                    || summary.status().state().accuses())
        .filter(summary -> hasLine(conversation, summary))
        .map(summary -> summary(conversation, summary));
  }

  /** A line that a page has drawn must be kept current. */
  private boolean hasLine(ConversationCore conversation, Summary summary) {
    if (!withLines.contains(summary.id())
        && (summary.isWorthListing(session.user(), !conversation.history().keys().isEmpty())
            || !outboxes.of(conversation).isEmpty())) {
      withLines.add(summary.id());
    }
    return withLines.contains(summary.id());
  }

  private Shown.Summary summary(ConversationCore conversation, Summary summary) {
    ConversationId id = summary.id();
    List<Shown.Outgoing> outbox = outboxes.of(conversation);
    ConversationReading.Overview overview = readings.of(id).overview(summary);
    Annotations annotations = overview.annotations();
    Excerpts excerpts = new Excerpts(annotations, people);
    Unread unread = overview.unread();
    List<Spans.Span> spans = unread.spans().list();
    marks.onListed(id, unread.count() > 0);
    List<Shown.Outgoing> refused = inState(outbox, "refused");
    int went = inState(outbox, "went").size();
    int unknown = inState(outbox, "unknown").size();
    return new Shown.Summary(
        id.toString(),
        titles.of(summary),
        Patient.titleWithout(titles.of(summary)),
        summary.partner().isPresent(),
        titles.replacement(summary).map(ConversationId::toString).orElse(null),
        summary.shown(),
        spans.isEmpty() ? summary.shown() : spans.getFirst().from() - 1,
        unread.count(),
        spans,
        unread.unchecked(),
        overview
            .last()
            .map(Message::newsSinceMillis)
            .filter(at -> at > 0)
            .orElseGet(() -> conversation.history().metAtMillis().orElse(0L)),
        overview.last().map(excerpts::of).orElse(null),
        newest(annotations.owedBy(session.user())).stream().map(it -> owed(it, excerpts)).toList(),
        newest(annotations.awaitedBy(session.user())).stream()
            .filter(it -> !annotations.isSettledByAuthor(it) && !isBeingSettled(it, conversation))
            .map(it -> unanswered(it, excerpts))
            .toList(),
        outbox.size() - refused.size() - went - unknown,
        refused.size(),
        refused.stream().filter(Shown.Outgoing::urgent).count(),
        went,
        unknown,
        summary.status().state().accuses() && !isReportedFork(summary),
        Standings.hindrance(summary.status()),
        succession(conversation, summary),
        summary.successor().map(ConversationId::toString).orElse(null),
        earlierParts(id).stream().map(ConversationId::toString).toList(),
        !summary.calls(session.user()),
        device.attention().isMuted(summary),
        unread.mentions(),
        !summary.members().isEmpty() && !summary.members().containsKey(session.user()),
        Board.inTitle(summary.title())
            .map(
                _ ->
                    new Shown.Channel(
                        summary.isAdmin(session.user()),
                        conversation.readMarks().own().acknowledged()))
            .orElse(null),
        Patient.inTitle(summary.title()).map(Excerpts::view).orElse(null));
  }

  private static boolean isBeingSettled(Message call, ConversationCore conversation) {
    SendId remark = Citation.of(Citation.Kind.ACKNOWLEDGEMENT, call).remarkId();
    return conversation.unsent().stream().map(Unsent::id).anyMatch(remark::equals);
  }

  private List<ConversationId> earlierParts(ConversationId id) {
    List<ConversationId> parts = device.conversation(id).history().parts();
    return parts.subList(0, parts.indexOf(id));
  }

  private static List<Shown.Outgoing> inState(List<Shown.Outgoing> outbox, String state) {
    return outbox.stream().filter(send -> send.state().equals(state)).toList();
  }

  private static List<Message> newest(List<Message> urgent) {
    return urgent.subList(Math.max(0, urgent.size() - URGENT_LISTED), urgent.size());
  }

  private Shown.Unanswered unanswered(Message urgent, Excerpts excerpts) {
    CallState call = excerpts.annotations().callOf(urgent);
    return new Shown.Unanswered(
        excerpts.of(urgent),
        call.answers().given().size(),
        people.of(call.answers().outstanding()),
        call.alert().filter(AlertState::isOpen).map(AlertState::phoneAtMillis).orElse(null));
  }

  private Shown.Owed owed(Message urgent, Excerpts excerpts) {
    CallState call = excerpts.annotations().callOf(urgent);
    return new Shown.Owed(
        excerpts.of(urgent), call.alert().isPresent() && !call.bound().contains(session.user()));
  }

  /** For quoting any message from an index on. */
  Excerpts excerpts(Summary summary, long index) {
    return new Excerpts(readings.of(summary.id()).annotationsSince(index, summary), people);
  }

  /**
   * Of the entries asked for, those that exist. What is on the device never waits for what is not.
   */
  void page(ConversationCore conversation, long askedFrom, long askedThrough, Call call) {
    if (askedFrom < 0 || askedThrough < -1 || askedThrough - askedFrom >= PAGE_ENTRIES) {
      throw Problem.badRequest("A page is up to " + PAGE_ENTRIES + " entries, from index 0 on.");
    }
    Summary summary = Routes.summaryOf(conversation);
    long through = Math.min(askedThrough, summary.shown());
    long from = through >= summary.oldest() ? Math.max(askedFrom, summary.oldest()) : askedFrom;
    String knownMembers = call.request().optionalText("members").orElse("");
    Runnable answer =
        () ->
            readings.readBackTo(
                from,
                conversation,
                call,
                () -> call.answer(page(conversation, from, askedThrough, knownMembers)));
    if (from <= through && from < summary.oldest()) {
      session.requireOnline();
      conversation.history().from(from, (int) (through - from + 1), call.then(_ -> answer.run()));
    } else if (from <= through && summary.status().waitingFor().contains(Status.Wait.KEY)) {
      // The key may be on its way, and locked rows should not flash by.
      conversation.history().from(from, (int) (through - from + 1), call.then(_ -> answer.run()));
    } else {
      answer.run();
    }
  }

  /** In one step, so that a send is either among the rows or in the outbox. */
  private Shown.Page page(
      ConversationCore conversation, long from, long askedThrough, String knownMembers) {
    Summary summary = Routes.summaryOf(conversation);
    long through = Math.min(askedThrough, summary.shown());
    Excerpts excerpts = excerpts(summary, Math.min(from, summary.shown() + 1));
    List<Item> items = conversation.history().between(from, through);
    // What is quoted must be checked for corrections, which takes reading all that follows it.
    long oldestQuoted = Math.max(summary.oldest(), from - DeviceListener.LOOK_BACK);
    Rows.Source source =
        new Rows.Source(
            conversation.history(),
            oldestQuoted,
            index -> excerpts(summary, index),
            this::crossedBy,
            this::quoteEarlier);
    List<Shown.Row> rows = new Rows(source, excerpts, session.user()).of(items);
    long revision =
        readings.of(conversation.id()).revision()
            + device.addressBook().revision()
            + summary
                .duty()
                .map(
                    duty ->
                        duty.handoverSerial()
                            + duty.rota().serial()
                            + (callsBeingPassedOn(conversation) << Integer.SIZE))
                .orElse(0L);
    return new Shown.Page(
        from, through, rows, detail(summary, outboxes.of(conversation), revision, knownMembers));
  }

  /** They change rows before they land. The count falls too, so it has bits of its own. */
  private static long callsBeingPassedOn(ConversationCore conversation) {
    return conversation.unsent().stream()
        .flatMap(send -> Content.in(send.payload()).flatMap(Content::cites).stream())
        .filter(cited -> cited.kind() == Citation.Kind.ESCALATED)
        .count();
  }

  private static Shown.@Nullable Succession succession(
      ConversationCore conversation, Summary summary) {
    if (summary.predecessor().isEmpty()
        || summary.charter().restored().isPresent()
        || summary.oldest() > 0) {
      return null;
    }
    String earlier = summary.predecessor().get().conversation().toString();
    return conversation.history().between(0, 0).stream()
        .map(founding -> new Shown.Succession(earlier, founding.sender().subject().name()))
        .findFirst()
        .orElse(null);
  }

  /** A fork never mends, and an alarm that cannot be put away would teach people to ignore it. */
  private boolean isReportedFork(Summary summary) {
    return summary.status().state() == Status.State.FORKED
        && device.note(CheckRoutes.reportedNote(summary.id())).isPresent();
  }

  private List<Long> crossedBy(Message message) {
    return crossings.computeIfAbsent(
        message.hash(),
        _ ->
            device
                .conversation(message.conversation())
                .history()
                .crossedBy(message, Rows.CROSSED_REACH));
  }

  private Shown.Detail detail(
      Summary summary, List<Shown.Outgoing> unsent, long revision, String knownMembers) {
    MemberLists.Listed listed = memberLists.of(summary);
    return new Shown.Detail(
        listed.tag().equals(knownMembers) ? null : listed.members(),
        listed.tag(),
        Standings.of(summary.status(), people),
        unsent,
        summary.status().waitingFor().stream().map(Status.Wait::name).sorted().toList(),
        listed.cautions(),
        summary.rivals().stream().map(it -> it.id().toString()).toList(),
        revision,
        summary.duty().map(people::of).orElse(null),
        summary.charter().held(),
        summary.restore().isPresent(),
        predecessor(summary).map(old -> old.id().toString()).orElse(null));
  }

  /** The message before a restore that a later one cites, if the device has it. */
  private Optional<Shown.Excerpt> quoteEarlier(Place place) {
    ConversationCore part = device.conversation(place.part());
    Summary old = Routes.summaryOf(part);
    return place.index() < old.shown() - DeviceListener.LOOK_BACK
        ? Optional.empty()
        : part.history().messageAt(place.index()).map(excerpts(old, place.index())::of);
  }

  private Optional<Summary> predecessor(Summary summary) {
    return summary
        .charter()
        .restored()
        .flatMap(restored -> device.conversation(restored.predecessor()).summary())
        .filter(old -> old.successor().equals(Optional.of(summary.id())));
  }
}
