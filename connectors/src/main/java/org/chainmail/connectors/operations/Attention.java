package org.chainmail.connectors.operations;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.chainmail.authority.rota.RotaTimes;
import org.chainmail.client.Device;
import org.chainmail.client.people.Absence;
import org.chainmail.client.people.Person;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;

/** Mutes and time off duty, as commands and programs give and get them. */
public final class Attention {
  private Attention() {}

  public static Optional<Absence> absenceOf(Caller action, Device device, UserId user)
      throws InterruptedException, ExecutionException {
    if (!action.await(device.colleagues().notOnStaff(List.of(user))).isEmpty()) {
      throw new CommandFailure(user + " is not on the staff.");
    }
    return action.await(device.colleagues().offDuty(List.of(user))).stream().findAny();
  }

  /** By this machine's zone, unless it has an offset. A time alone is the next such. */
  public static Instant timeIn(String typed) throws AuthorityRefusal {
    ZonedDateTime now = ZonedDateTime.now(ZoneId.systemDefault());
    RotaTimes times = new RotaTimes(now.getZone(), RotaTimes.USUAL_PATTERN);
    if (!typed.matches("\\d\\d?:\\d\\d")) {
      return Instant.ofEpochMilli(times.millisOf(typed));
    }
    Instant today = Instant.ofEpochMilli(times.millisOf(now.toLocalDate() + " " + typed));
    return today.isAfter(now.toInstant())
        ? today
        : Instant.ofEpochMilli(times.millisOf(now.toLocalDate().plusDays(1) + " " + typed));
  }

  public static JsonObject json(ConversationId conversation, boolean muted) {
    return new JsonObject().put("conversation", conversation).put("muted", muted);
  }

  public static JsonObject json(UserId user, Optional<Absence> absence) {
    return new JsonObject()
        .put("user", user)
        .put("off_until", absence.map(it -> Instant.ofEpochMilli(it.untilMillis())).orElse(null))
        .put("cover", absence.flatMap(Absence::cover).map(Person::user).orElse(null));
  }
}
