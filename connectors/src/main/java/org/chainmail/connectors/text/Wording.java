package org.chainmail.connectors.text;

import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.chainmail.client.Alarm;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.Send;
import org.chainmail.client.SendId;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.protocol.Charter;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Duty;
import org.jspecify.annotations.Nullable;

/** How outcomes and states are put, for people and for scripts. */
public final class Wording {
  private static final int SHORT_ID = 12;

  private Wording() {}

  public static String of(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Saved saved -> "saved at " + saved.index();
      case Outcome.Pending(boolean unknown) ->
          unknown ? "unknown: it may have been saved, and will not be tried again" : "pending";
      case Outcome.Refused(Refusal reason) -> "refused, because " + reason.explanation();
    };
  }

  public static boolean namedAStranger(Outcome outcome) {
    return outcome.equals(new Outcome.Refused(Refusal.UNKNOWN_USER));
  }

  public static JsonObject json(Send send, Outcome outcome) {
    return json(send.conversationId().orElse(null), send.id(), outcome);
  }

  public static JsonObject json(
      @Nullable ConversationId conversation, SendId send, Outcome outcome) {
    JsonObject line =
        new JsonObject()
            .put("outcome", null)
            .put("conversation", conversation)
            .put("index", null)
            .put("hash", null)
            .put("id", send);
    return switch (outcome) {
      case Outcome.Saved saved ->
          line.put("outcome", "saved")
              // After a restore, a send can land in another part than it was queued in.
              .put("conversation", saved.receipt().conversation())
              .put("index", saved.index())
              .put("hash", saved.hash());
      case Outcome.Pending(boolean unknown) ->
          line.put("outcome", "pending").put("fate_unknown", unknown);
      case Outcome.Refused(Refusal reason) ->
          line.put("outcome", "refused").put("reason", name(reason));
    };
  }

  public static String of(Duty duty) {
    if (duty.hasEnded()) {
      return "nobody holds " + duty.name();
    }
    return duty.holder()
            .map(holder -> holder + " holds " + duty.name())
            .orElse("nobody holds " + duty.name() + ", so everyone on its rota is called")
        + duty.backup().map(backup -> ", with " + backup + " as the backup").orElse("");
  }

  public static String shortId(ConversationId id) {
    return id.toString().substring(0, SHORT_ID);
  }

  public static String name(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  /** Apart, so that a command that prints no time does not load the zones. */
  private static final class Clock {
    static final DateTimeFormatter FORMAT =
        DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss", Locale.ROOT)
            .withZone(ZoneId.systemDefault());
  }

  public static String time(long epochMillis) {
    return Clock.FORMAT.format(Instant.ofEpochMilli(epochMillis));
  }

  /** For scripts. Null for zero, which stands for a time that is not known. */
  public static @Nullable Instant instant(long epochMillis) {
    return epochMillis == 0 ? null : Instant.ofEpochMilli(epochMillis);
  }

  /** What tells one of a user's devices from another. */
  public static String device(String label, long enrolledMillis, long lastUsedMillis) {
    return "%senrolled %s, last used %s"
        .formatted(
            label.isEmpty() ? "" : "\"" + label + "\", ",
            enrolledMillis == 0 ? "unknown" : time(enrolledMillis),
            lastUsedMillis == 0 ? "unknown" : time(lastUsedMillis));
  }

  /** Further lines are set apart, so that no message can pass for a second one by someone else. */
  public static String indented(String text) {
    return text.replace("\n", "\n    | ");
  }

  public static String state(Status status) {
    String state = name(status.state()).replace('_', ' ');
    return status
        .confirmation()
        .filter(_ -> status.state() == Status.State.CONFIRMED)
        .map(
            c ->
                "%s through %d by %s%s"
                    .formatted(
                        state,
                        c.throughIndex(),
                        c.by(),
                        c.signedAtMillis().isPresent()
                            ? " at " + time(c.signedAtMillis().getAsLong())
                            : ""))
        .orElse(state);
  }

  public static TextTable table(List<Summary> conversations) {
    TextTable table = new TextTable("ID", "HEAD", "MEMBERS", "STATE", "TITLE");
    for (Summary summary : conversations) {
      table.add(
          shortId(summary.id()),
          summary.head().index(),
          summary.members().size(),
          state(summary.status()),
          summary.title());
    }
    return table;
  }

  /** What a reader must know before acting on the conversation. */
  public static List<String> warnings(Summary summary) {
    return Stream.concat(ownWarnings(summary).stream(), staleList(summary.status()).stream())
        .toList();
  }

  /** It concerns the whole device. */
  public static Optional<String> staleList(Status status) {
    return status.staleRevocationsAsOfMillis().stream()
        .mapToObj(Wording::time)
        .map(
            "The list of revoked devices is from %s. A device revoked since may still read what you send."
                ::formatted)
        .findAny();
  }

  public static @Nullable Instant instantOrNull(OptionalLong epochMillis) {
    return epochMillis.isPresent() ? Instant.ofEpochMilli(epochMillis.getAsLong()) : null;
  }

  public static List<String> ownWarnings(Summary summary) {
    Status status = summary.status();
    List<String> warnings = new ArrayList<>();
    if (status.state().accuses()) {
      status.alarms().forEach(alarm -> warnings.add("TAMPER ALARM: " + of(alarm)));
      warnings.add("Confirm anything urgent by other means, and tell your security team.");
    }
    if (status.state() == Status.State.BROKEN_LINK) {
      warnings.add("If newer messages never come, an admin can run 'chainmail continue'.");
    }
    status
        .missing()
        .ifPresent(
            gap ->
                warnings.add(
                    "%s: entries %d to %d were saved, and the relay has not supplied them. %s"
                        .formatted(
                            gap.overdue() ? "MESSAGES MISSING" : "Behind",
                            gap.from(),
                            gap.through(),
                            summary.restore().isPresent()
                                ? "A restore lost them, so they come back only when a device that has them is online."
                                : "Sends wait.")));
    status.waitingFor().stream()
        .filter(wait -> wait != Status.Wait.RELAY)
        .forEach(wait -> warnings.add(of(wait)));
    return warnings;
  }

  public static String of(Status.Wait wait) {
    return "Waiting for " + wait.explanation() + ".";
  }

  public static String of(Alarm alarm) {
    return switch (alarm) {
      case Alarm.BrokenLink link ->
          "broken link at %d from node %s, because %s. The entry was not shown. (%s)"
              .formatted(link.index(), link.node(), link.reason(), time(link.atMillis()));
      case Alarm.Fork fork ->
          "forked, so the conversation is frozen. The histories differ at or before %d. %s An attack can cause this, and so can servers that were rolled back to old snapshots. (%s)"
              .formatted(
                  fork.evidence().index(), fork.evidence().describe(), time(fork.atMillis()));
    };
  }

  public static JsonObject json(Summary summary) {
    Status status = summary.status();
    return new JsonObject()
        .put("conversation", summary.id())
        .put("title", summary.title())
        .put("state", name(status.state()))
        .put("index", summary.head().index())
        .put("hash", summary.head().hash())
        .put("members", summary.members().keySet())
        .put("admins", summary.members().keySet().stream().filter(summary::isAdmin).toList())
        .put("keeper", summary.charter().keeper().map(Charter.Keeper::user).orElse(null))
        .put("held", summary.charter().held())
        .put("role", summary.duty().map(Duty::role).orElse(null))
        .put("restored", summary.restore().isPresent())
        .put("successor", summary.successor().orElse(null))
        .put("unconfirmed_members", summary.unconfirmed())
        .put("confirmed_through", status.confirmation().map(c -> c.throughIndex()).orElse(null))
        .put("confirmed_by", status.confirmation().map(c -> c.by()).orElse(null))
        .put("stale_revocations_as_of", instantOrNull(status.staleRevocationsAsOfMillis()))
        .put("missing_from", status.missing().map(Status.Missing::from).orElse(null))
        .put("waiting_for", status.waitingFor().stream().map(Wording::name).toList())
        .put("alarms", status.alarms().stream().map(Wording::of).toList());
  }
}
