package org.chainmail.device;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Spans;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Extension;
import org.chainmail.client.content.ReadMark;
import org.chainmail.client.people.Board;
import org.chainmail.client.people.NoticeCount;
import org.chainmail.client.store.Outgoing;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Seam;
import org.chainmail.device.conversation.ActiveConversation;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.Done;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.keys.Titles;
import org.chainmail.device.sending.ComingTitles;
import org.chainmail.device.sending.Repeats;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/**
 * Notices to a {@link Board}, under the rules of {@link DeviceCore}. A reader acknowledges in their
 * read mark, since an entry from each would be delivered to all the others.
 */
public final class Boards {
  /** It holds the notice's id, which is the same in every channel. */
  private static final String EXTENSION = "notice";

  private static final int ENTRIES_SEARCHED = 256;
  private static final int TRIES_RECALLED = 16;

  private final DeviceCore device;
  private final DeviceParts parts;
  private final UserId self;

  Boards(DeviceCore device, DeviceParts parts) {
    this.parts = parts;
    this.device = device;
    self = device.signer().certificate().subject();
  }

  /**
   * Nobody replies to all, and nobody writes to only one of a board's channels by mistake. A
   * channel keeps its title, since that is what makes it one.
   */
  static boolean fits(Outgoing.Intent intent, ConversationState channel) {
    return intent instanceof Outgoing.Change
        || !isChannel(channel)
        || intent.equals(new Outgoing.Retitle(channel.view().title()))
        || (intent instanceof Outgoing.Post post
            && (Content.isRemark(post.payload())
                || (channel.view().access().isAdmin(channel.user())
                    && Content.in(post.payload()).flatMap(Boards::idIn).isPresent())));
  }

  private static boolean isChannel(ConversationState state) {
    String title = state.view().title();
    return title.isEmpty()
        ? Titles.isLocked(state) && Titles.isMarkedAsChannel(state).orElse(false)
        : Board.inTitle(title).isPresent();
  }

  /** An earlier release's channel gets its own title again, in a box that is marked. */
  private void markIfUnmarked(ConversationCore channel) {
    ActiveConversation active = parts.conversations.get(channel.id());
    ComingTitles coming = new ComingTitles(parts.store);
    if (!Titles.isMarkedAsChannel(active.state).orElse(true)
        && coming.in(List.of(channel.id())).isEmpty()) {
      channel.rename(active.state.view().title(), device.newSendId(), SendWatcher.NONE);
    }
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
    boards
        .values()
        .forEach(it -> it.sort(Comparator.comparingInt(each -> Board.channelIn(each.title()))));
    return boards;
  }

  /** Only its title makes a conversation a channel, so one that cannot be read here may be any. */
  public void requireNoneLocked(Board board) {
    int shortest = Payload.utf8(board.titleOf(1)).length;
    for (Summary each : device.conversations()) {
      if (each.title().isEmpty()
          && each.isAdmin(self)
          && each.successor().isEmpty()
          && Titles.mayBeLockedWith(
              bytes -> bytes >= shortest && bytes <= shortest + 2,
              parts.conversations.get(each.id()).state)) {
        throw new MalformedException(
            "nothing was done, because this device lacks the key to %s, which may be one of that audience's channels. Try again once one of its members has been online"
                .formatted(each.id()));
      }
    }
  }

  /**
   * Gives a send for each channel in which no other device of this user has posted it. A repeat
   * under the same id posts only where it was refused.
   */
  public List<SendId> post(Board board, SendId id, String text) {
    if (text.isBlank()) {
      throw new MalformedException("a notice needs some words");
    }
    Payload notice = Content.of(text).with(Extension.of(EXTENSION, id.bytes())).toPayload();
    Map<SendId, ConversationCore> sends = new LinkedHashMap<>();
    for (Summary channel : channelsOf(board)) {
      SendId send = sendIn(channel, id);
      Optional<String> objection = new Repeats(parts.store).objectionTo(send, notice);
      if (objection.isPresent()) {
        throw new MalformedException(objection.get());
      }
      ConversationCore to = device.conversation(channel.id());
      if (device.outcome(send).isPresent() || !isPostedIn(to.history(), self, notice)) {
        sends.put(send, to);
      } else {
        dismissTriesBefore(send, to, id);
      }
    }
    sends.forEach(
        (send, channel) -> {
          dismissTriesBefore(send, channel, id);
          markIfUnmarked(channel);
          channel
              .requiring(new Condition.NotYetPosted())
              .send(notice, SendOptions.DEFAULT.asFeed().withId(send), SendWatcher.NONE);
        });
    return List.copyOf(sends.keySet());
  }

  private void dismissTriesBefore(SendId send, ConversationCore channel, SendId id) {
    tries(channel.id(), id).takeWhile(it -> !it.equals(send)).forEach(channel::dismiss);
  }

  /** As by an earlier sign-in at a shared PC, whose draft this one has. */
  static boolean isPostedIn(ConversationHistory channel, UserId author, Payload notice) {
    return Content.in(notice)
        .flatMap(Boards::idIn)
        .map(noticesIn(channel)::get)
        .filter(it -> it.author().equals(author) && it.payload().equals(Optional.of(notice)))
        .isPresent();
  }

  /** The boards to which this device has already been asked to post under an id. */
  public List<Board> postedTo(SendId id) {
    return own().entrySet().stream()
        .filter(
            board ->
                board.getValue().stream()
                    .anyMatch(it -> device.outcome(sendIn(it, id)).isPresent()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** The first try that is not refused. A copy of the store knows only of the one that landed. */
  private SendId sendIn(Summary channel, SendId id) {
    return tries(channel.id(), id)
        .limit(TRIES_RECALLED)
        .filter(it -> device.outcome(it).orElse(null) instanceof Outcome.Saved)
        .findFirst()
        .or(
            () ->
                tries(channel.id(), id)
                    .filter(it -> !(device.outcome(it).orElse(null) instanceof Outcome.Refused))
                    .findFirst())
        .orElseThrow();
  }

  private Stream<SendId> tries(ConversationId channel, SendId id) {
    ConversationId first = device.conversation(channel).history().parts().getFirst();
    return Stream.iterate(
        SendId.startOf(Hash.digest(first.write(id.write(new Encoder())).toBytes()).bytes()),
        SendId::next);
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
    Message notice = noticeIn(device.conversation(channel.id()).history(), id);
    if (notice == null) {
      count(rest, id, sum.plus(new NoticeCount(readers.size(), readers.size(), 0, 0)), result);
      return;
    }
    Set<UserId> later = new HashSet<>();
    Callback<Map<UserId, ReadMark>> then =
        result.after(
            marks -> count(rest, id, sum.plus(tally(notice, readers, marks, later)), result));
    addLaterAnswers(
        notice.conversation(),
        notice.index(),
        later,
        result.after(_ -> device.conversation(notice.conversation()).readMarks().fetchAll(then)));
  }

  /**
   * Adds those who have acknowledged a notice in a later part. That covers none which came back
   * only after the ward had gone on, since they may not have seen it.
   */
  private void addLaterAnswers(
      ConversationId part, long index, Set<UserId> readers, Callback<Done> result) {
    Seam seam =
        parts
            .wardParts
            .successorOf(part)
            .map(parts.conversations::view)
            .flatMap(next -> Seam.before(next, parts.store))
            .orElse(null);
    if (seam == null || index > seam.lastAgreed()) {
      result.accept(Done.DONE);
      return;
    }
    ConversationId next = seam.successor().id();
    device
        .conversation(next)
        .readMarks()
        .fetchAll(
            result.after(
                marks -> {
                  readers.addAll(Maps.filterValues(marks, it -> it.acknowledged() > 0).keySet());
                  addLaterAnswers(next, 0, readers, result);
                }));
  }

  private static NoticeCount tally(
      Message notice, List<UserId> readers, Map<UserId, ReadMark> marks, Set<UserId> later) {
    int read = 0;
    int acknowledged = 0;
    for (UserId reader : readers) {
      ReadMark mark = marks.getOrDefault(reader, ReadMark.NONE);
      boolean answered = mark.acknowledged() > notice.index() || later.contains(reader);
      acknowledged += answered ? 1 : 0;
      read += answered || mark.seen().contains(notice.index()) ? 1 : 0;
    }
    return new NoticeCount(readers.size(), 0, read, acknowledged);
  }

  /** For a notice and all before it in its part. It fails unless the relay has stored that. */
  public void acknowledge(ConversationId part, long index, Callback<Done> result) {
    ConversationCore channel = device.conversation(part);
    if (channel.summary().filter(it -> index >= 0 && index <= it.shown()).isEmpty()) {
      throw new MalformedException("there is no such notice");
    }
    channel
        .readMarks()
        .shareWith(
            new ReadMark(Spans.NONE, 0, 0, index + 1), result.from(_ -> acknowledgeBefore(part)));
  }

  /** For what this device shows. Those who count go by the mark in the later part. */
  private Done acknowledgeBefore(ConversationId part) {
    for (Seam seam : Seam.allBefore(parts.conversations.get(part).state.view(), parts.store)) {
      parts.readMarks(seam.old().id()).add(new ReadMark(Spans.NONE, 0, 0, seam.lastAgreed() + 1));
    }
    return Done.DONE;
  }

  public static List<UserId> readersOf(Summary channel) {
    return channel.members().keySet().stream()
        .filter(it -> !channel.isAdmin(it) && !channel.isOnlyKeeper(it))
        .toList();
  }

  /** Fails unless this user can post to every one, since a notice must not miss some in silence. */
  public List<Summary> channelsOf(Board board) {
    List<Summary> own = own().get(board);
    if (own == null) {
      throw new MalformedException("you may not post notices to that audience");
    }
    requireNoneLocked(board);
    int last =
        device.conversations().stream()
            .map(Summary::title)
            .filter(title -> Board.inTitle(title).equals(Optional.of(board)))
            .mapToInt(Board::channelIn)
            .max()
            .orElse(0);
    if (own.stream().map(it -> Board.channelIn(it.title())).distinct().count() < last) {
      throw new MalformedException(
          "nothing was done, because you are a sender in only some of that audience's channels. Have another sender seat it again");
    }
    return own;
  }

  /**
   * However far back, since changes of members can bury it sooner in one channel than in the next.
   */
  private static @Nullable Message noticeIn(ConversationHistory channel, SendId id) {
    for (ConversationId each : channel.parts()) {
      ConversationHistory part = channel.of(each);
      Summary held = part.summary();
      for (long last = held.shown(); last >= held.oldest(); last -= ENTRIES_SEARCHED) {
        long first = Math.max(held.oldest(), last - ENTRIES_SEARCHED + 1);
        for (Message message : Item.messagesIn(part.between(first, last))) {
          if (message.content().flatMap(Boards::idIn).equals(Optional.of(id))) {
            return message;
          }
        }
      }
    }
    return null;
  }

  private Map<SendId, Message> noticesIn(Summary channel) {
    return noticesIn(device.conversation(channel.id()).history());
  }

  private static Map<SendId, Message> noticesIn(ConversationHistory channel) {
    Map<SendId, Message> byId = new HashMap<>();
    for (ConversationId id : channel.parts()) {
      ConversationHistory part = channel.of(id);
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
