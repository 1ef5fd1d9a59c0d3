package org.chainmail.device;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Spans;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Extension;
import org.chainmail.client.content.ReadMark;
import org.chainmail.client.people.Board;
import org.chainmail.client.people.NoticeCount;
import org.chainmail.client.store.Outgoing;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.Done;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;

/**
 * Notices to a {@link Board}, under the rules of {@link DeviceCore}. A reader acknowledges in their
 * read mark, since an entry from each would be delivered to all the others.
 */
public final class Boards {
  /** It holds the notice's id, which is the same in every channel. */
  private static final String EXTENSION = "notice";

  private static final int ENTRIES_SEARCHED = 256;

  private final DeviceCore device;
  private final UserId self;

  Boards(DeviceCore device) {
    this.device = device;
    self = device.signer().certificate().subject();
  }

  /**
   * Nobody replies to all, and nobody writes to only one of a board's channels by mistake. A
   * channel keeps its title, since that is what makes it one.
   */
  static boolean fits(Outgoing.Intent intent, ConversationState channel) {
    return intent instanceof Outgoing.Change
        || Board.inTitle(channel.view().title()).isEmpty()
        || (intent instanceof Outgoing.Post post
            && (Content.isRemark(post.payload())
                || (channel.view().access().isAdmin(channel.user())
                    && Content.in(post.payload()).flatMap(Boards::idIn).isPresent())));
  }

  static void requireFit(Outgoing.Intent intent, ConversationState channel) {
    if (!fits(intent, channel)) {
      throw new MalformedException(
          intent instanceof Outgoing.Post
              ? "only notices are posted there, and nobody can reply. Write to a notice's sender instead"
              : "a channel of notices keeps its title, which is how its audience is found");
    }
  }

  public static Optional<SendId> idIn(Content notice) {
    return notice
        .extension(EXTENSION)
        .filter(it -> it.data().size() == SendId.BYTES)
        .map(it -> SendId.startOf(it.data().toByteArray()));
  }

  /** Those to which this user may post, with their channels. */
  public Map<Board, List<Summary>> own() {
    Map<Board, List<Summary>> boards = new LinkedHashMap<>();
    for (Summary each : device.conversations()) {
      if (each.isAdmin(self) && each.successor().isEmpty()) {
        Board.inTitle(each.title())
            .ifPresent(board -> boards.computeIfAbsent(board, _ -> new ArrayList<>()).add(each));
      }
    }
    return boards;
  }

  /** Gives a send for each channel. A repeat under the same id posts only where it was refused. */
  public List<SendId> post(Board board, SendId id, String text) {
    if (text.isBlank()) {
      throw new MalformedException("a notice needs some words");
    }
    Payload notice = Content.of(text).with(Extension.of(EXTENSION, id.bytes())).toPayload();
    List<SendId> sends = new ArrayList<>();
    for (Summary channel : channelsOf(board)) {
      ConversationCore conversation = device.conversation(channel.id());
      SendId send =
          SendId.startOf(
              Hash.digest(
                      conversation
                          .history()
                          .parts()
                          .getFirst()
                          .write(id.write(new Encoder()))
                          .toBytes())
                  .bytes());
      while (device.outcome(send).orElse(null) instanceof Outcome.Refused) {
        conversation.dismiss(send);
        send = send.next();
      }
      sends.add(
          conversation.send(notice, SendOptions.DEFAULT.asFeed().withId(send), SendWatcher.NONE));
    }
    return sends;
  }

  /** The newest first. */
  public List<Message> recent(Board board) {
    Map<SendId, Message> byId = new HashMap<>();
    channelsOf(board).forEach(channel -> noticesIn(channel).forEach(byId::putIfAbsent));
    return byId.values().stream()
        .sorted(Comparator.comparingLong(Message::atMillis).reversed())
        .toList();
  }

  /** It checks every reader's signed mark, one channel after another. */
  public void count(Board board, SendId id, Callback<NoticeCount> result) {
    count(channelsOf(board).iterator(), id, NoticeCount.NONE, result);
  }

  private void count(
      Iterator<Summary> rest, SendId id, NoticeCount sum, Callback<NoticeCount> result) {
    if (!rest.hasNext()) {
      result.accept(sum);
      return;
    }
    Summary channel = rest.next();
    List<UserId> readers = readersOf(channel);
    Message notice = noticesIn(channel).get(id);
    if (notice == null) {
      count(rest, id, sum.plus(new NoticeCount(readers.size(), readers.size(), 0, 0)), result);
      return;
    }
    device
        .conversation(notice.conversation())
        .readMarks()
        .fetchAll(
            result.after(
                marks -> count(rest, id, sum.plus(tally(notice, readers, marks)), result)));
  }

  private static NoticeCount tally(
      Message notice, List<UserId> readers, Map<UserId, ReadMark> marks) {
    int read = 0;
    int acknowledged = 0;
    for (UserId reader : readers) {
      ReadMark mark = marks.getOrDefault(reader, ReadMark.NONE);
      boolean answered = mark.acknowledged() > notice.index();
      acknowledged += answered ? 1 : 0;
      read += answered || mark.seen().contains(notice.index()) ? 1 : 0;
    }
    return new NoticeCount(readers.size(), 0, read, acknowledged);
  }

  /** For a notice and all before it in its part. It fails unless the relay has stored that. */
  public void acknowledge(ConversationId part, long index, Callback<Done> result) {
    ConversationCore channel = device.conversation(part);
    if (device.level().isBelow(Level.TWO)
        || channel.summary().filter(it -> index >= 0 && index <= it.shown()).isEmpty()) {
      throw new MalformedException("there is no such notice");
    }
    channel
        .readMarks()
        .shareWith(new ReadMark(Spans.NONE, 0, 0, index + 1), result.from(_ -> Done.DONE));
  }

  public static List<UserId> readersOf(Summary channel) {
    return channel.members().keySet().stream()
        .filter(it -> !channel.isAdmin(it) && !channel.isOnlyKeeper(it))
        .toList();
  }

  private List<Summary> channelsOf(Board board) {
    return Optional.ofNullable(own().get(board))
        .orElseThrow(() -> new MalformedException("you may not post notices to that audience"));
  }

  private Map<SendId, Message> noticesIn(Summary channel) {
    Map<SendId, Message> byId = new HashMap<>();
    for (ConversationId id : device.conversation(channel.id()).history().parts()) {
      ConversationHistory part = device.conversation(id).history();
      Summary held = part.summary();
      for (Message message :
          Item.messagesIn(
              part.between(
                  Math.max(held.oldest(), held.shown() - ENTRIES_SEARCHED), held.shown()))) {
        message
            .content()
            .flatMap(Boards::idIn)
            .ifPresent(notice -> byId.putIfAbsent(notice, message));
      }
    }
    return byId;
  }
}
