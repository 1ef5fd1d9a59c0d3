package org.chainmail.app;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Streams;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.chainmail.app.http.Problem;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.client.Unsent;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Legible;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/** Describes conversations to the page: a line for the list, or a page of the timeline. */
final class Presenter {
  private static final int PAGE_ENTRIES = 512;
  private static final int CROSSINGS_KEPT = 1_000_000;

  private final Device device;
  private final People people;
  private final Titles titles;
  private final ReadMarks marks;
  private final LoadingCache<ConversationId, Annotator> annotators;

  /** In a race of hundreds every message crosses hundreds, and a page is often asked for again. */
  private final Cache<Hash, List<Long>> crossings =
      Caffeine.newBuilder()
          .maximumWeight(CROSSINGS_KEPT)
          .weigher((Hash _, List<Long> indexes) -> 1 + indexes.size())
          .build();

  Presenter(Device device, People people, Titles titles, ReadMarks marks) {
    this.titles = titles;
    this.device = device;
    this.people = people;
    this.marks = marks;
    // Started afresh every shift, so that an app left running does not grow for ever.
    this.annotators =
        Caffeine.newBuilder()
            .expireAfterWrite(Annotator.SHIFT)
            .build(id -> new Annotator(device.conversation(id), device.user()));
  }

  View.Summary summary(ConversationId id) {
    Conversation conversation = device.conversation(id);
    CompletableFuture<List<Unsent>> outbox = conversation.unsent();
    Summary summary = Await.result(conversation.summary());
    Access.Member membership = summary.members().get(device.user());
    long admittedAt = membership == null ? summary.shown() : membership.admittedAt();
    long readHere = Math.max(marks.position(id), admittedAt);
    Annotations annotations = annotators.get(id).recent(summary, readHere);
    long read = Math.max(readHere, annotations.seenElsewhere());
    long shiftStart = System.currentTimeMillis() - Annotator.SHIFT.toMillis();
    List<Unsent> unsent = Await.result(outbox);
    long refused = unsent.stream().filter(it -> it.outcome() instanceof Outcome.Refused).count();
    return new View.Summary(
        id.toString(),
        titles.of(summary),
        summary.partner().isPresent(),
        titles.replacement(summary).map(ConversationId::toString).orElse(null),
        summary.shown(),
        read,
        annotations.unreadAfter(read),
        annotations.last(),
        annotations.toAcknowledge(admittedAt, shiftStart),
        annotations.unanswered(shiftStart),
        unsent.size() - refused,
        refused,
        summary.status().state().accuses() && !isReportedFork(summary),
        Standings.hindrance(summary.status()),
        succession(conversation, summary));
  }

  /**
   * Of the entries asked for, those that exist. What is on the device never waits for what is not.
   */
  View.Page page(Conversation conversation, long askedFrom, long askedThrough) {
    if (askedFrom < 0 || askedThrough < -1 || askedThrough - askedFrom >= PAGE_ENTRIES) {
      throw Problem.badRequest("A page is up to " + PAGE_ENTRIES + " entries, from index 0 on.");
    }
    // Before the summary, so that a send which lands meanwhile is in one or the other.
    CompletableFuture<List<Unsent>> outbox = conversation.unsent();
    Summary summary = Await.result(conversation.summary());
    long through = Math.min(askedThrough, summary.shown());
    long from = through >= summary.oldest() ? Math.max(askedFrom, summary.oldest()) : askedFrom;
    if (from < summary.oldest() && from <= through) {
      Await.requireOnline(device);
    }
    Annotator annotator = annotators.get(conversation.id());
    Annotations annotations = annotator.since(Math.min(from, summary.shown() + 1), summary);
    // Before the items, so that a key which arrives meanwhile makes this page's revision an old
    // one.
    long revision = annotator.revision();
    List<Item> items = Items.between(conversation, from, through);
    List<View.Row> rows =
        new Rows(conversation, annotations, people, this::crossedBy, summary.oldest()).of(items);
    List<Unsent> unsent = notAmong(items, Await.result(outbox));
    return new View.Page(from, through, rows, detail(summary, unsent, revision));
  }

  private static View.@Nullable Succession succession(Conversation conversation, Summary summary) {
    if (summary.predecessor().isEmpty() || summary.oldest() > 0) {
      return null;
    }
    String earlier = summary.predecessor().get().conversation().toString();
    return Items.between(conversation, 0, 0).stream()
        .map(founding -> new View.Succession(earlier, founding.sender().subject().name()))
        .findFirst()
        .orElse(null);
  }

  /** A send that landed after the outbox was read must not be shown as pending beside its row. */
  private List<Unsent> notAmong(List<Item> items, List<Unsent> outbox) {
    Set<SendId> landed = new HashSet<>();
    for (Item item : items) {
      if (item instanceof Message message && message.sender().equals(device.certificate())) {
        message.letter().ifPresent(letter -> landed.add(letter.id()));
      }
    }
    return outbox.stream().filter(send -> !landed.contains(send.id())).toList();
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

  private View.Detail detail(Summary summary, List<Unsent> unsent, long revision) {
    List<UserId> users = summary.members().keySet().stream().sorted().toList();
    List<View.Member> members =
        Streams.zip(
                people.of(users).stream(),
                users.stream().map(summary.members()::get),
                (person, member) -> new View.Member(person, member.admin()))
            .toList();
    return new View.Detail(
        members,
        Standings.of(summary.status(), people),
        unsent.stream().map(Presenter::outgoing).toList(),
        summary.status().waitingFor().stream().map(Status.Wait::name).sorted().toList(),
        people.cautions(device.user(), summary),
        revision);
  }

  private static View.Outgoing outgoing(Unsent unsent) {
    Content content = Content.in(unsent.payload()).orElse(Content.of(unsent.payload().toString()));
    String reason =
        unsent.outcome() instanceof Outcome.Refused(Refusal why) ? inPlainWords(why) : null;
    return new View.Outgoing(
        unsent.id().toString(),
        reason != null ? "refused" : unsent.stopping() ? "stopping" : "pending",
        reason,
        Legible.text(content.text()),
        content.urgent(),
        content.isAcknowledgement() ? content.cites().orElseThrow().index() : null,
        Excerpts.fileOf(content));
  }

  private static String inPlainWords(Refusal reason) {
    return switch (reason) {
      case POSITION_TAKEN -> "Something new arrived first. Read it, then decide.";
      case EXPIRED -> "It could not go in time. Check that it still applies.";
      case CANCELLED -> "You cancelled it.";
      case EARLIER_SEND_VOIDED -> "The message before it was not sent either.";
      default -> "That is because " + reason.explanation() + ".";
    };
  }
}
