package org.chainmail.client;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.chainmail.client.host.CoreThread;
import org.chainmail.client.people.Board;
import org.chainmail.client.people.NoticeCount;
import org.chainmail.device.Boards;

/** Notices to all staff or to a department. Thread-safe, and no call blocks. */
public final class NoticeBoards {
  private final CoreThread thread;

  NoticeBoards(CoreThread thread) {
    this.thread = thread;
  }

  /**
   * Those to which this user may post, with their channels. Catch up first, or some may be missing.
   */
  public CompletableFuture<Map<Board, List<Summary>>> own() {
    return thread.call(core -> core.boards().own());
  }

  /**
   * Gives a send for each channel, for {@link Device#outcome}. A repeat under the same id posts
   * only where it was refused.
   */
  public CompletableFuture<List<SendId>> post(Board board, SendId id, String text) {
    return thread.call(core -> core.boards().post(board, id, text));
  }

  /** The boards to which this device has already been asked to post under an id. */
  public CompletableFuture<List<Board>> postedTo(SendId id) {
    return thread.call(core -> core.boards().postedTo(id));
  }

  /** None for a new board. It fails if the board may have one that this device cannot post to. */
  public CompletableFuture<List<Summary>> channelsOf(Board board) {
    return thread.call(
        core -> {
          core.boards().requireNoneLocked(board);
          return core.boards().own().containsKey(board)
              ? core.boards().channelsOf(board)
              : List.of();
        });
  }

  /** The newest first. {@link Boards#idIn} gives the id of each. */
  public CompletableFuture<List<Message>> recent(Board board) {
    return thread.call(core -> core.boards().recent(board));
  }

  public CompletableFuture<NoticeCount> count(Board board, SendId id) {
    return thread.ask((core, result) -> core.boards().count(board, id, result));
  }

  /** Also those before it. */
  public CompletableFuture<Void> acknowledge(Message notice) {
    return thread.await(
        (core, done) -> core.boards().acknowledge(notice.conversation(), notice.index(), done));
  }
}
