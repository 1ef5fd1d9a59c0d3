package org.chainmail.device.receiving;

import java.util.List;
import org.chainmail.client.Notice;
import org.chainmail.client.store.Notices;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.client.text.Legible;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.protocol.Access;

/** Tells the records keeper of an order to erase, since nobody reads all that a keeper holds. */
final class ErasureNotices {
  /** A keeper is in every ward, and a hospital may have them all erased on one day. */
  private static final int MOST_NOTICES = 50;

  private static final String OTHERS = "erasure-others";
  private static final String TEXT =
      "%s ordered messages erased in %s. Devices keep theirs for two to four weeks. If they must be"
          + " kept for longer, place a legal hold there now.";

  private ErasureNotices() {}

  static void onOrder(StoredEntry order, ConversationState state) {
    tell(order.entry().sender().subject().name(), order.index(), state);
  }

  /** A checkpoint shows that there was an order, but not whose or where. */
  static void onJoined(long checkpoint, ConversationState state) {
    if (state.view().access().erasedBefore() > 0) {
      tell("An admin", checkpoint, state);
    }
  }

  private static void tell(String author, long latestIndex, ConversationState state) {
    View view = state.view();
    Access.Member seat = view.access().members().get(state.user());
    if (seat == null
        || !view.access().charter().isKeeper(state.user())
        || latestIndex < seat.admittedAt()) {
      return;
    }
    String shortId = state.id().toString().substring(0, 12);
    List<Notice> given = Notices.in(state.store());
    boolean hasRoom =
        given.stream().filter(it -> it.kind() == Notice.Kind.ERASURE).count() < MOST_NOTICES;
    String id = hasRoom ? "erasure-" + shortId : OTHERS;
    String where =
        view.title().isEmpty()
            ? shortId
            : "“%s” (%s)".formatted(Legible.line(view.title()), shortId);
    String text =
        hasRoom
            ? TEXT.formatted(author, where)
            : TEXT.formatted("Admins", "further conversations, each of which shows its order");
    if (given.stream().noneMatch(notice -> notice.id().equals(id))) {
      Notices.add(
          state.store(), new Notice(id, Notice.Kind.ERASURE, text, state.steps().wallMillis()));
      state.listeners().tellNotices();
    }
  }
}
