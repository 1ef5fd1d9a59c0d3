package org.chainmail.connectors.operations;

import com.google.common.base.Joiner;
import com.google.common.collect.Lists;
import java.text.Normalizer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.chainmail.client.Device;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendId;
import org.chainmail.client.people.Board;
import org.chainmail.client.people.NoticeCount;
import org.chainmail.client.text.Legible;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.Wording;
import org.chainmail.device.Boards;
import org.jspecify.annotations.Nullable;

/** Posts notices to an audience, and counts their readers. */
public final class BoardNotices {
  private BoardNotices() {}

  public record Posted(SendId id, List<SendId> sends, long saved) {
    public JsonObject json() {
      return new JsonObject().put("id", id).put("channels", sends.size()).put("saved", saved);
    }
  }

  public static Posted post(
      Caller action, Device device, String audience, @Nullable String id, String text)
      throws InterruptedException, ExecutionException {
    SendId notice = Messages.idOf(id);
    // A repeat must not fail for want of the relay, since the first may land.
    Optional<Board> earlier =
        device.boards().postedTo(notice).get().stream()
            .filter(it -> isNamed(it, audience))
            .findAny();
    Board board = earlier.isPresent() ? earlier.get() : ownBoard(action, device, audience);
    List<SendId> sends = device.boards().post(board, notice, text).get();
    Supplier<Stream<Outcome>> outcomes =
        () -> sends.stream().map(it -> device.outcome(it).join().orElse(Outcome.PENDING));
    boolean _ = action.waitsUntil(() -> outcomes.get().noneMatch(Outcome.PENDING::equals));
    outcomes
        .get()
        .filter(Outcome.Refused.class::isInstance)
        .distinct()
        .map(Wording::of)
        .forEach(action::tell);
    return new Posted(
        notice, sends, outcomes.get().filter(Outcome.Saved.class::isInstance).count());
  }

  public static NoticeCount count(
      Caller action, Device device, String audience, @Nullable String id)
      throws InterruptedException, ExecutionException {
    Board board = ownBoard(action, device, audience);
    SendId notice =
        device.boards().recent(board).get().stream()
            .flatMap(it -> it.content().flatMap(Boards::idIn).stream())
            .filter(it -> id == null || it.equals(SendId.parse(id)))
            .findFirst()
            .orElseThrow(() -> new CommandFailure("That audience has had no such notice lately."));
    return device.boards().count(board, notice).get();
  }

  public static JsonObject json(NoticeCount count) {
    return new JsonObject()
        .put("readers", count.readers())
        .put("unsent", count.unsent())
        .put("read", count.read())
        .put("acknowledged", count.acknowledged());
  }

  public static boolean isNotice(Message message) {
    return message.content().filter(it -> !it.urgent()).flatMap(Boards::idIn).isPresent();
  }

  private static Board ownBoard(Caller action, Device device, String audience)
      throws InterruptedException, ExecutionException {
    Optional<Board> board = boardNamed(action, device, audience);
    if (board.isEmpty()) {
      // It fails with the cause, if that is a title which this device cannot read yet.
      var _ =
          device.boards().channelsOf(Board.named(Legible.line(audience), SendId.random())).get();
    }
    return board.orElseThrow(
        () ->
            new CommandFailure(
                "You may post notices to no audience called '%s'.".formatted(audience)));
  }

  private static boolean isNamed(Board board, String name) {
    return isSameName(board.audience(), name) || board.tag().equals(name);
  }

  public static Optional<Board> boardNamed(Caller action, Device device, String name)
      throws InterruptedException, ExecutionException {
    action.await(device.catchUp());
    List<Board> found =
        device.boards().own().get().keySet().stream().filter(it -> isNamed(it, name)).toList();
    if (found.size() > 1) {
      throw new CommandFailure(
          "Several audiences have that name. Give one's tag, from its channels' titles: "
              + Joiner.on(", ").join(Lists.transform(found, Board::tag))
              + ".");
    }
    return found.stream().findAny();
  }

  /** But for case, and for differences that nobody can see. */
  public static boolean isSameName(String one, String other) {
    return asSeen(one).equalsIgnoreCase(asSeen(other));
  }

  private static String asSeen(String name) {
    return Normalizer.normalize(Legible.line(name), Normalizer.Form.NFC);
  }
}
