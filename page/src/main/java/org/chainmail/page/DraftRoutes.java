package org.chainmail.page;

import org.chainmail.client.SendId;
import org.chainmail.client.content.Attachment;
import org.chainmail.device.ConversationCore;

/** Keeping what the user has typed or attached, and sharing it between tabs. */
record DraftRoutes(Unfinished unfinished, Uploads uploads) {
  private static final int PIECE_BYTES = 1024 * 1024;
  private static final long MOST_FILE_BYTES = 20L * Attachment.MAX_BYTES;

  void addTo(Routes routes) {
    routes.add("GET drafts", this::list);
    routes.post("draft", this::keep);
    routes.add("POST file-piece", this::keepPiece);
  }

  private void list(Call call) {
    call.answer(
        new Shown.Drafts(
            unfinished.draftsRevision(), unfinished.drafts().stream().map(this::view).toList()));
  }

  private Shown.Draft view(Draft draft) {
    return new Shown.Draft(
        draft.key(),
        draft.conversation().toString(),
        draft.contents(),
        draft.files().stream()
            .filter(file -> !unfinished.files().isWhole(file))
            .map(PickedFile::key)
            .toList());
  }

  /** A tab that has yet to hear that its draft was sent cannot bring it back. */
  private void keep(ConversationCore conversation, Call call) {
    Fields asked = call.request().json();
    Draft draft =
        new Draft(
            asked.text("draft"),
            conversation.id(),
            asked.text("contents"),
            asked.objects("files").stream().map(PickedFile::in).toList());
    boolean kept =
        !draft.contents().isEmpty() && !unfinished.wasSent(SendId.parse(asked.text("id")));
    if (kept) {
      // The page will call it "not sent", so no send that is under way may finish.
      unfinished.stopExpecting(SendId.parse(asked.text("id")));
      unfinished.put(draft);
    } else {
      unfinished.removeDraft(draft.key());
    }
    call.answer(new Shown.DraftChange(unfinished.draftsRevision(), kept));
  }

  /**
   * Answers with how much of the file is kept. A draft or a message names its files before they
   * come, so none is ever left behind without one.
   */
  private void keepPiece(Call call) {
    Request request = call.request();
    PickedFile file =
        unfinished
            .pickedFiles()
            .filter(it -> it.key().equals(request.text("key")))
            .findAny()
            .orElseThrow(() -> Problem.notFound("No draft or message has that file."));
    KeptFiles files = unfinished.files();
    if (unfinished.pickedFiles().mapToLong(files::bytesOf).sum() >= MOST_FILE_BYTES) {
      throw new Problem(413, "Too many files are waiting. Send or discard those first.");
    }
    files.add(file, request.number("offset"), request.bytes(PIECE_BYTES));
    uploads.onPieceOf(file);
    call.answer(files.bytesOf(file));
  }
}
