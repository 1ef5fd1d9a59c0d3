package org.chainmail.device.sending;

import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.chainmail.client.Notice;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.UnsentChange;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.text.Legible;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.content.Partners;
import org.chainmail.protocol.Control;

/** Tells the user of the sends in an outbox that are no messages. */
public final class Changes {
  private Changes() {}

  /** Empty for a message, and for what the device does only for its own ends. */
  public static Optional<UnsentChange> unsent(Outgoing send) {
    boolean stopping = send.stopReason() != null && send.isPending();
    return describe(send)
        .map(
            it ->
                new UnsentChange(send.id(), it, send.writtenAtMillis(), stopping, send.outcome()));
  }

  public static String noticeOf(Outgoing send) {
    return "change-" + send.id();
  }

  /**
   * Leaves a notice if a change ended against its author's will when they may have stopped waiting.
   * Nothing in the conversation shows that a removal or a hold did not happen.
   */
  static void onSettled(Outgoing send, boolean awaited, ConversationState state) {
    Optional<String> ending =
        switch (send.outcome()) {
          case Outcome.Saved _ when send.stopReason() == Refusal.CANCELLED ->
              Optional.of("had already left when you cancelled it, and WAS MADE");
          case Outcome.Refused(Refusal why)
              when why != Refusal.CANCELLED && (!awaited || comesLate(why)) ->
              Optional.of("was NOT MADE, because " + why.explanation());
          default -> Optional.empty();
        };
    if (ending.isPresent() && !SendOutcomes.isFounding(send)) {
      describe(send)
          .map(it -> "In %s, your change (%s) %s.".formatted(nameOf(state), it, ending.get()))
          .map(Legible::line)
          .map(it -> new Notice(noticeOf(send), Notice.Kind.UNSENT, it, state.steps().wallMillis()))
          .ifPresent(state.listeners()::notice);
    }
  }

  static String nameOf(ConversationState state) {
    String title = state.view().title();
    return title.isEmpty()
        ? Partners.evenIfLocked(state)
            .map(it -> "your chat with " + it)
            .orElse("conversation " + state.id())
        : "“" + title + "”";
  }

  private static boolean comesLate(Refusal why) {
    return why == Refusal.EXPIRED || why == Refusal.EARLIER_SEND_VOIDED || why == Refusal.RESTORED;
  }

  private static Optional<String> describe(Outgoing send) {
    return switch (send.intent()) {
      case Outgoing.Post _ -> Optional.empty();
      case Outgoing.Retitle(String title) -> Optional.of("rename it “" + title + "”");
      case Outgoing.Change(Control control) -> describe(control);
    };
  }

  private static Optional<String> describe(Control control) {
    return switch (control) {
      case Control.Found found ->
          Optional.of("start the conversation").filter(_ -> found.notice().isEmpty());
      case Control.Members change ->
          Optional.of(
              Stream.concat(
                      change.removed().stream().map(user -> "remove " + user),
                      change.added().stream().map(seat -> describe(seat, change)))
                  .collect(Collectors.joining(", ")));
      case Control.Hold(boolean held) ->
          Optional.of(held ? "place a legal hold" : "lift the legal hold");
      case Control.Erase(long before) -> Optional.of("erase what is before #" + before);
      case Control.EraseEarlier order ->
          Optional.of("erase what is before #" + order.before() + " in " + order.part());
      default -> Optional.empty();
    };
  }

  private static String describe(Control.Seat seat, Control.Members change) {
    return change.present().contains(seat.user())
        ? "make " + seat.user() + (seat.admin() ? " an admin" : " a plain member")
        : "add " + seat.user() + (seat.admin() ? " as an admin" : "");
  }
}
