package org.chainmail.device;

import com.google.common.base.Joiner;
import com.google.common.collect.ImmutableSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Alert;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Latest;
import org.chainmail.client.content.OutgoingFile;
import org.chainmail.client.content.Version;
import org.chainmail.device.content.ConversationReading;
import org.chainmail.device.host.Callback;
import org.chainmail.device.queue.Deed;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.UserId;

/** Makes a request's message, by fetching what it cites and uploading its file. */
record Composing(Turn turn) {
  Payload awaitMessage(Deed.Say say) {
    if (turn.isRepeat()) {
      return awaitFirst(say);
    }
    Content content = say.words();
    content.mentioned().forEach(this::awaitMember);
    content.alert().flatMap(Alert::role).ifPresent(this::awaitRole);
    if (say.reply().isPresent()) {
      content = content.citing(Citation.of(Citation.Kind.REPLY, awaitAt(say.reply().get())));
    } else if (say.correct().isPresent()) {
      content = content.correcting(awaitCorrectable(say));
    }
    return (say.file().isPresent() ? content.with(awaitUpload(say)) : content).toPayload();
  }

  Payload awaitWithdrawal(long index) {
    Message message = awaitAt(index);
    if (!isOwn(message) || message.content().filter(it -> !it.isRemark()).isEmpty()) {
      throw new ChainmailException(
          "#" + index + " is not a message of yours, so nothing was withdrawn.");
    }
    return Content.withdrawing(message).toPayload();
  }

  private void awaitMember(UserId user) {
    if (!isMember(user)) {
      turn.awaitCurrent();
    }
    if (!isMember(user) && !turn.newest().comingMembers().contains(user)) {
      throw new ChainmailException(
          user + " is not a member and cannot be mentioned, so nothing was sent.");
    }
  }

  /** A slow relay does not hold the alert up. */
  private void awaitRole(String name) {
    Optional<Optional<Duty>> found =
        turn.attempt().awaitBriefly("next role", it -> turn.device().roles().named(name, it));
    if (found.filter(role -> role.isEmpty() || role.get().hasEnded()).isPresent()) {
      throw new ChainmailException("There is no on-call role “" + name + "”, so nothing was sent.");
    }
  }

  private boolean isMember(UserId user) {
    return turn.newest().summary().filter(it -> it.members().containsKey(user)).isPresent();
  }

  private boolean isOwn(Message message) {
    return message.author().equals(turn.parts().user());
  }

  /** Indexes start again after a restore, so one that several parts have is refused. */
  private Message awaitAt(long index) {
    List<Message> found = new ArrayList<>();
    for (ConversationId id : turn.found().citable()) {
      ConversationCore part = turn.handle(id);
      if (part.summary().filter(it -> index <= it.shown()).isEmpty()) {
        turn.attempt().<Summary>await("current " + id, part::catchUp);
      }
      List<Item> items =
          turn.attempt().await("cited " + id, result -> part.history().from(index, 1, result));
      Item.messagesIn(items).stream().filter(it -> it.index() == index).forEach(found::add);
    }
    if (found.isEmpty()) {
      throw new ChainmailException("There is no message #" + index + " there.");
    }
    if (found.size() > 1) {
      throw new ChainmailException(
          "Numbers start again after a restore, so #%d could be any of these, the oldest first. Nothing was done. Name its part by its id.\n%s"
              .formatted(
                  index, Joiner.on('\n').join(found.stream().map(Message::conversation).toList())));
    }
    return found.getFirst();
  }

  private Message awaitCorrectable(Deed.Say say) {
    Message original = awaitAt(say.correct().orElseThrow());
    if (!isOwn(original)) {
      throw new ChainmailException(
          "Only %s can correct #%d, so nothing was sent. Reply to it instead."
              .formatted(original.author(), original.index()));
    }
    ConversationCore part = turn.handle(original.conversation());
    // Readers make up for what is missed here, so an outage holds a correction up only briefly.
    if (turn.attempt().<Summary>awaitBriefly("versions", part::catchUp).isPresent()
        && say.file().isEmpty()
        && standsAlready(say, original, part)) {
      throw new ChainmailException("That changes nothing, so no correction was sent.");
    }
    return original;
  }

  /**
   * Going back to an earlier version's words is a change. So is anything while another version may
   * yet land, or may have done so unseen.
   */
  private boolean standsAlready(Deed.Say say, Message original, ConversationCore part) {
    List<Content> unsent =
        part.unsent().stream()
            .filter(send -> !(send.outcome() instanceof Outcome.Refused))
            .flatMap(send -> Content.in(send.payload()).stream())
            .toList();
    Latest latest =
        new ConversationReading(turn.parts().user(), part.history()).latest(original, unsent);
    return latest.isSettled()
        && latest
            .standing()
            .content()
            .filter(it -> hasItsWords(it, say) && (it.urgent() || !say.words().urgent()))
            .isPresent();
  }

  /** A correction keeps the mentions that it is not given, and any message may get a patient. */
  private static boolean hasItsWords(Content other, Deed.Say say) {
    Content words = say.words();
    return words.text().equals(other.text())
        && (ImmutableSet.copyOf(words.mentioned()).equals(ImmutableSet.copyOf(other.mentioned()))
            || (say.correct().isPresent() && words.mentioned().isEmpty()))
        && (words.alert().equals(other.alert())
            || (say.correct().isPresent() && words.alert().isEmpty()))
        && (words.patient().equals(other.patient()) || words.patient().isEmpty());
  }

  private Attachment awaitUpload(Deed.Say say) {
    OutgoingFile file = turn.attempt().awaitFile(false).orElseThrow();
    try {
      return turn.attempt()
          .await(
              "upload",
              saved ->
                  turn.device()
                      .upload(turn.named(), file.withUrgency(say.words().urgent()), saved));
    } catch (ChainmailException e) {
      throw new ChainmailException(
          "Nothing was sent, because the file was not saved: " + e.getMessage() + ".", e);
    }
  }

  /** A repeat uploads nothing, and gives what the first one said. */
  private Payload awaitFirst(Deed.Say say) {
    DeviceCore device = turn.device();
    // A rebuilt store knows where its sends are, but not what they said.
    if (device.outcome(turn.id()).orElse(null) instanceof Outcome.Saved saved
        && device.sentUnder(turn.id()).isEmpty()) {
      ConversationCore part = turn.handle(saved.receipt().conversation());
      if (part.summary()
          .filter(it -> it.oldest() <= saved.index() && saved.index() <= it.shown())
          .isEmpty()) {
        turn.attempt().<Summary>await("first's part", part::catchUp);
        turn.attempt()
            .await("first", (Callback<List<Item>> it) -> part.history().from(saved.index(), 1, it));
      }
    }
    Optional<Payload> first = device.sentUnder(turn.id());
    if (first.isPresent() && Content.in(first.get()).filter(it -> isSame(it, say)).isEmpty()) {
      throw new ChainmailException("That id belongs to another message, so this one was not sent.");
    }
    // One that has been cleared or erased keeps its outcome.
    return first.orElseGet(() -> Payload.ofText(say.words().text()));
  }

  /** What a correction only kept was not asked for, and may have changed since. */
  private boolean isSame(Content first, Deed.Say say) {
    boolean corrects = say.correct().isPresent();
    boolean urgent = say.words().urgent();
    boolean mayHaveKeptUrgency =
        corrects && first.version().filter(Version::choosesUrgency).isEmpty();
    boolean mayHaveKeptFile = corrects && first.version().filter(Version::choosesFile).isEmpty();
    return hasItsWords(first, say)
        && cited(first, Citation.Kind.REPLY).equals(say.reply())
        && cited(first, Citation.Kind.CORRECTION).equals(say.correct())
        && (first.urgent() == urgent || (mayHaveKeptUrgency && !urgent))
        && say.file()
            .map(name -> first.file().filter(sent -> isSame(sent, name)).isPresent())
            .orElse(mayHaveKeptFile || first.file().isEmpty());
  }

  private static Optional<Long> cited(Content content, Citation.Kind kind) {
    return content.cites().filter(it -> it.kind() == kind).map(Citation::index);
  }

  /** A program may have deleted a file that it has handed over. */
  private boolean isSame(Attachment sent, String name) {
    return turn.attempt()
        .awaitFile(true)
        .map(
            now ->
                sent.name().equals(now.name())
                    && sent.size() == now.size()
                    && turn.device().digestOf(sent).map(now.digest()::equals).orElse(true))
        .orElse(sent.name().equals(name));
  }
}
