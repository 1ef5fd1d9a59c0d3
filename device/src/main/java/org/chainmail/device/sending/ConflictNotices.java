package org.chainmail.device.sending;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.client.Notice;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Notices;
import org.chainmail.client.store.View;
import org.chainmail.client.text.Legible;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Right;
import org.chainmail.device.chain.Seam;
import org.chainmail.device.chain.WantedRoster.Conflict;
import org.chainmail.device.chain.WardParts;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.UserId;

/** Tells an admin, once, of each seat that a restore has left for her to settle. */
final class ConflictNotices {
  private static final String NOTE = "conflicts-told/";

  /**
   * A device that first looks after this long takes it that the admins have chosen the lesser
   * right.
   */
  private static final Duration NEWS_FOR = Duration.ofDays(7);

  private ConflictNotices() {}

  /** It also withdraws the notices of those that have been settled. */
  static void update(List<Conflict> conflicts, ConversationState state) {
    DeviceStore store = state.store();
    ConversationId ward = Seam.allBefore(state.view(), store).getLast().old().id();
    Map<String, Conflict> open = new LinkedHashMap<>();
    conflicts.forEach(
        it -> open.put("conflict-" + ward.toString().substring(0, 12) + "-" + it.user(), it));
    Optional<List<String>> told = store.note(NOTE + ward, in -> in.list(Decoder::name));
    if (told.equals(Optional.of(List.copyOf(open.keySet())))) {
      return;
    }
    store.putNote(
        NOTE + ward, new Encoder().list(open.keySet(), (id, out) -> out.name(id)).toBytes());
    for (String id : told.orElse(List.of())) {
      if (open.remove(id) == null) {
        Notices.dismiss(store, id);
      }
    }
    long nowMillis = state.steps().wallMillis();
    if (told.isPresent()
        || WardParts.announcedAtMillis(state.view()) > nowMillis - NEWS_FOR.toMillis()) {
      open.forEach(
          (id, it) ->
              state
                  .listeners()
                  .notice(
                      new Notice(id, Notice.Kind.MEMBERS, describe(it, state.view()), nowMillis)));
    }
  }

  private static String describe(Conflict conflict, View ward) {
    String what =
        switch (conflict) {
          case Conflict.Overruled(_, Right holds) ->
              "%s before the relay was restored, and has since been %s by a device that did not know. %s"
                  .formatted(
                      holds == Right.OUT ? "removed" : "made a plain member",
                      given(holds),
                      remedy(holds));
          case Conflict.Unbacked(_, Right holds, UserId giver) ->
              "%s by %s before the relay was restored, and no admin now vouches for that. %s"
                  .formatted(given(holds), giver, remedy(holds));
          case Conflict.Undated(_, Right right, UserId author) ->
              ("%s by %s, who is no admin now, in an entry that turned up only after the relay was"
                      + " restored. It counts only if an admin does it again.")
                  .formatted(
                      switch (right) {
                        case OUT -> "removed";
                        case MEMBER -> "made a plain member";
                        case ADMIN -> "made an admin";
                      },
                      author);
          case Conflict.Doubted _ ->
              "added by a device that has since been revoked, perhaps too late. A colleague"
                  + " cannot send there until an admin removes them, or confirms them by adding them"
                  + " again.";
        };
    String where =
        ward.title().isEmpty() ? ward.id().toString().substring(0, 12) : "“" + ward.title() + "”";
    return Legible.line("In %s, %s was %s".formatted(where, conflict.user(), what));
  }

  private static String given(Right holds) {
    return holds == Right.OUT ? "added" : "made an admin";
  }

  private static String remedy(Right holds) {
    return holds == Right.OUT
        ? "They stay out unless an admin adds them again."
        : "They stay a plain member unless an admin promotes them again.";
  }
}
