package org.chainmail.connectors.hl7;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.client.SendId;
import org.chainmail.client.content.Alert;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.OtherReport;
import org.chainmail.client.content.ReportLabel;
import org.chainmail.connectors.hl7.Chat.Fate;
import org.chainmail.connectors.hl7.Chat.Post;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;

/**
 * Posts a report to its own ward, and to every ward that has another report of its order. Each copy
 * lists the others, and so is saved together with all its marks. It can be repeated.
 */
final class Delivery {
  /** The newest are listed, which keeps a message within its limit. */
  private static final int MOST_LISTED = 1000;

  /** Another report of the order, and the messages that show it, in any ward. */
  private record Other(ReportLabel label, boolean isOfAnotherTest, List<Post> posts) {}

  private final Ledger ledger;
  private final Chat chat;
  private final ForgottenPosts forgotten;
  private final Report report;
  private final Received received;
  private final List<Post> own = new ArrayList<>();
  private final List<Other> others = new ArrayList<>();
  private final Map<ConversationId, Rejection> obstacles = new HashMap<>();

  Delivery(Ledger ledger, ForgottenPosts forgotten, Report report, Received received) {
    this.ledger = ledger;
    this.forgotten = forgotten;
    this.report = report;
    this.received = received;
    chat = ledger.chat();
  }

  /** One ward's failure, or the lack of a route, keeps nothing from another. */
  void run(ResultPoster.Routes routes) throws Rejection, InterruptedException {
    boolean revises = received.label().status().revises();
    boolean knowsEveryWard = forgotten.awaitSearch(revises);
    ledger.file(report);
    lookInTheLedger();
    knowsEveryWard &= lookForForgotten();
    Map<ConversationId, Chat.Ward> wards = new LinkedHashMap<>();
    others.stream()
        .flatMap(it -> it.posts.stream())
        .map(this::wardOf)
        .forEach(it -> wards.putIfAbsent(it.id(), it));
    Chat.Ward target;
    try {
      target = routes.to(received.ward());
      wards.remove(target.id());
      postTo(target);
    } finally {
      for (Chat.Ward ward : wards.values()) {
        try {
          postTo(ward);
        } catch (Rejection e) {
          obstacles.put(ward.id(), e);
        }
      }
    }
    // One that may pass goes first, so that the sender tries again.
    var behind =
        obstacles.entrySet().stream().min(Comparator.comparing(it -> it.getValue().isError()));
    if (behind.isPresent()) {
      throw behind
          .get()
          .getValue()
          .after(
              "it is posted, but %s may still show another report of its order unmarked. There, "
                  .formatted(behind.get().getKey()));
    }
    target.requireReaders();
    if (revises && !knowsEveryWard) {
      throw Rejection.error(
          "it is posted, but not every ward could be searched for its order's other reports");
    }
  }

  private void lookInTheLedger() throws InterruptedException {
    own.addAll(postsOf(report));
    for (Report other : ledger.bearingOn(report)) {
      List<Post> posts = postsOf(other);
      other
          .label()
          .or(() -> posts.stream().findFirst().map(Delivery::labelOf))
          .ifPresent(
              it ->
                  others.add(
                      new Other(it, other.order().isAnotherTestThan(report.order()), posts)));
    }
  }

  private List<Post> postsOf(Report shown) throws InterruptedException {
    List<Post> posts = new ArrayList<>();
    for (Ledger.Sent sent : ledger.sendsOf(shown.id())) {
      try {
        Fate fate = chat.fateOf(sent.id());
        if (fate == Fate.Unsaved.PENDING) {
          throw Rejection.noReceiptYet();
        } else if (fate instanceof Fate.Saved saved) {
          saved.standing().filter(it -> !posts.contains(it)).ifPresent(posts::add);
        }
      } catch (Rejection e) {
        obstacles.put(chat.ward(sent.ward()).id(), e);
      }
    }
    return posts;
  }

  /** False if some cannot be read. */
  private boolean lookForForgotten() throws InterruptedException {
    try {
      for (Post post : forgotten.ofTheOrderOf(received)) {
        List<Post> copies = post.text().equals(received.text()) ? own : shownBy(post).posts;
        if (!copies.contains(post)) {
          copies.add(post);
        }
      }
      return true;
    } catch (Rejection _) {
      return false;
    }
  }

  /** The ledger may have the report, though not this copy of it. */
  private Other shownBy(Post post) {
    Heading heading = Heading.of(post.text());
    boolean isOfAnotherTest = !heading.test().equals(Heading.of(received.text()).test());
    Other unknown = new Other(heading.label(), isOfAnotherTest, new ArrayList<>());
    Optional<Other> known =
        others.stream()
            .filter(it -> it.posts.stream().anyMatch(copy -> copy.text().equals(post.text())))
            .findFirst()
            .or(() -> others.stream().filter(unknown::equals).findFirst());
    if (known.isEmpty()) {
      others.add(unknown);
    }
    return known.orElse(unknown);
  }

  /** It is posted a second time only if the first lacks a mark, as after an unfinished search. */
  private void postTo(Chat.Ward ward) throws Rejection, InterruptedException {
    if (obstacles.containsKey(ward.id())) {
      throw obstacles.get(ward.id());
    }
    List<Post> copies = within(ward, own);
    List<OtherReport> marks = new ArrayList<>();
    List<UserId> takers = new ArrayList<>();
    boolean isDue = copies.isEmpty();
    boolean isUrgent = received.critical();
    for (Other other : others.subList(Math.max(0, others.size() - MOST_LISTED), others.size())) {
      List<Post> here = within(ward, other.posts);
      if (here.isEmpty()) {
        marks.add(markOf(other, Optional.empty()));
      }
      for (Post post : here) {
        marks.add(markOf(other, Optional.of(post.at())));
        isDue |= copies.stream().noneMatch(it -> it.lists(post) || post.lists(it));
        if (post.content().urgent() && mayOutdate(other)) {
          isUrgent = true;
          chat.takerOf(post).ifPresent(takers::add);
        }
      }
    }
    if (isDue) {
      SendId send = ResultPoster.idFor(chat, Names.hashOf(report.id(), ward.id(), copies.size()));
      ledger.note(report.id(), new Ledger.Sent(ward.id(), send));
      Content content = Content.of(received.text()).listing(marks);
      Optional<Alert> alert = chat.alert().map(it -> it.outdating(takers));
      ward.save(
          send,
          isUrgent ? alert.map(content::asAlert).orElseGet(content::asUrgent) : content,
          Heading.of(received.text()).patient(report.order()));
    }
  }

  /** Whoever was called for the other may be acting on it. */
  private boolean mayOutdate(Other other) {
    return !other.isOfAnotherTest || received.label().status().revises();
  }

  private OtherReport markOf(Other other, Optional<OtherReport.Posted> at) {
    return new OtherReport(received.label(), other.label, other.isOfAnotherTest, at);
  }

  private List<Post> within(Chat.Ward ward, List<Post> posts) {
    return posts.stream().filter(it -> wardOf(it).id().equals(ward.id())).toList();
  }

  private Chat.Ward wardOf(Post post) {
    return chat.ward(post.at().place().part());
  }

  private static ReportLabel labelOf(Post post) {
    return Heading.of(post.text()).label();
  }
}
