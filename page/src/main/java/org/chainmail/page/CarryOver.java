package org.chainmail.page;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.chainmail.client.Notice;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Content;
import org.chainmail.client.store.Notices;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.View;
import org.chainmail.client.text.Legible;
import org.chainmail.device.sending.Changes;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;

/** Takes up the {@link Leftovers} of earlier stays at a shared PC, and keeps this one's current. */
final class CarryOver {
  private static final String LOCKED = "This computer locked before the file was saved.";

  private final Session session;
  private final StayStore store;
  private final Unfinished unfinished;
  private final DoubtfulMessages doubtful;
  private final Runnable onNotice;
  private byte[] lastLeft = new byte[0];

  CarryOver(Session session, StayStore store, Unfinished unfinished, Runnable onNotice) {
    this.session = session;
    this.store = store;
    this.unfinished = unfinished;
    this.onNotice = onNotice;
    doubtful = new DoubtfulMessages(session, unfinished);
  }

  void start(List<byte[]> earlier, Consumer<Leftovers> onChanged) {
    earlier.forEach(bytes -> Decoder.whole(bytes, "locked stay", this::takeUp));
    if (!unfinished.messages().isEmpty()) {
      var _ = session.device().listen(doubtful);
      unfinished.messages().forEach(doubtful::check);
      session.device().catchUp(session.resuming(_ -> quoteHomeless(), _ -> {}));
    }
    store.onCommit(
        () -> {
          Leftovers now = leftovers();
          if (!Arrays.equals(now.bytes(), lastLeft)) {
            lastLeft = now.bytes();
            onChanged.accept(now);
          }
        });
  }

  private Leftovers leftovers() {
    List<String> notices = new ArrayList<>();
    Notices.in(store).stream()
        .filter(notice -> notice.kind() == Notice.Kind.UNSENT)
        .forEach(notice -> notices.add(notice.text()));
    store.openSends().forEach(send -> asDoubtfulChange(send).ifPresent(notices::add));
    notices.addAll(session.device().requests().asNotSent("this computer locked first"));
    List<Draft> drafts = unfinished.drafts();
    List<WaitingMessage> messages = new ArrayList<>(unfinished.messages());
    store.openSends().forEach(send -> asWaiting(send).ifPresent(messages::add));
    Encoder out =
        new Encoder()
            .blob(new byte[0])
            .list(notices, (text, to) -> to.blob(Notes.bytes(text)))
            .list(drafts, Draft::write)
            .list(messages, WaitingMessage::write);
    int unsent = notices.size() + messages.size();
    return new Leftovers(out.toBytes(), unsent, unsent + drafts.size() > 0);
  }

  /** Release 0.2.0 left its drafts in the first field, and nothing after the second. */
  private CarryOver takeUp(Decoder in) {
    FormerNotes.draftsIn(in.blob()).forEach(unfinished::put);
    in.list(Notes::text).forEach(this::notice);
    if (in.hasMore()) {
      in.list(Draft::read).forEach(unfinished::put);
      in.list(from -> WaitingMessage.read(from, LOCKED)).forEach(unfinished::put);
    }
    return this;
  }

  /** Nothing in a conversation shows that a removal did not happen. */
  private Optional<String> asDoubtfulChange(Outgoing send) {
    View view = store.view(send.conversation());
    return Changes.unsent(send)
        .filter(_ -> send.isPending())
        .map(
            change ->
                "In “%s”, your change (%s) may NOT have been made before this computer locked. Check, and make it again if it was not."
                    .formatted(view == null ? "" : view.title(), change.description()))
        .map(Legible::line);
  }

  private static Optional<WaitingMessage> asWaiting(Outgoing send) {
    if (!(send.intent() instanceof Outgoing.Post post)) {
      return Optional.empty();
    }
    WaitingMessage.State state =
        send.outcome() instanceof Outcome.Refused(Refusal reason)
            ? new WaitingMessage.Stopped(Outboxes.inPlainWords(reason))
            : send.isUnknown()
                ? new WaitingMessage.Unknown()
                : new WaitingMessage.Doubtful(post.seen(), Optional.ofNullable(send.stopReason()));
    SendOptions options = SendOptions.DEFAULT.withId(send.id()).withStrict(post.strict());
    return Content.in(post.payload())
        .filter(content -> content.isAnswer() || !content.isRemark())
        .map(it -> new WaitingMessage(send.conversation(), it, Optional.empty(), options, state));
  }

  /** A new sign-in is not given the conversations that its user has left, or been removed from. */
  private void quoteHomeless() {
    for (WaitingMessage message : unfinished.messages()) {
      if (session.device().conversation(message.conversation()).summary().isEmpty()) {
        notice(
            "A message of yours may not have been sent, in a conversation that you are no longer in: "
                + Legible.line(message.content().describe()));
        unfinished.remove(message);
      }
    }
  }

  private void notice(String text) {
    String id = Hash.digest(Notes.bytes(text)).toString();
    long nowMillis = session.device().time().hospitalMillis();
    Notices.add(store, new Notice(id, Notice.Kind.UNSENT, text, nowMillis));
    onNotice.run();
  }
}
