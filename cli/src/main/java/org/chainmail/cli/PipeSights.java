package org.chainmail.cli;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Spans;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Patient;
import org.chainmail.client.content.Sight;
import org.chainmail.protocol.ConversationId;
import org.jspecify.annotations.Nullable;

/**
 * What the author of a pipe's request knew. That is taken as the request comes, since by its turn
 * its user may have read or tagged with another command.
 */
final class PipeSights {
  /** A sight counts in this part, whose handle requires the patient that its author knew of. */
  record Known(Conversation part, Sight sight) {}

  /**
   * With null for what could not be told yet.
   *
   * @param attention the serial of the record of duty or mutes that it would replace
   */
  record AsItCame(
      @Nullable Known known,
      @Nullable String title,
      boolean isDeferred,
      LaterChanges.@Nullable Start start,
      long attention) {
    static final AsItCame NOTHING = new AsItCame(null, null, false);

    AsItCame(@Nullable Known known, @Nullable String title, boolean isDeferred) {
      this(known, title, isDeferred, null, 0);
    }
  }

  private record Tag(Optional<Patient> patient, long nanos) {}

  private final Device device;
  private final PipeAddresses addresses;
  private final Map<ConversationId, Piped> shown = new ConcurrentHashMap<>();
  private final Map<ConversationId, Tag> ownTags = new HashMap<>();

  /** Waiting requests whose sight is yet to be taken. A later "seen" must not count for them. */
  private final AtomicInteger deferred = new AtomicInteger();

  PipeSights(Device device, PipeAddresses addresses) {
    this.device = device;
    this.addresses = addresses;
  }

  Piped shown(Conversation conversation) {
    return shown.computeIfAbsent(conversation.id(), _ -> new Piped(device, conversation));
  }

  /** For each line in order, on the thread that reads them. */
  AsItCame take(String line) throws InterruptedException {
    String title = null;
    try {
      PipeRequest request = PipeRequest.parse(line);
      if ("tag".equals(request.op()) || "members".equals(request.op())) {
        return asChangeCame(request);
      }
      if ("off_duty".equals(request.op()) || "on_duty".equals(request.op())) {
        return new AsItCame(null, null, false, null, LaterAttention.ofDuty(device).held());
      }
      if ("mute".equals(request.op()) || "unmute".equals(request.op())) {
        return new AsItCame(null, null, false, null, LaterAttention.ofMutes(device).held());
      }
      if (request.feed() || !("send".equals(request.op()) || "withdraw".equals(request.op()))) {
        return AsItCame.NOTHING;
      }
      List<Conversation> held = addresses.held(request);
      if (!held.isEmpty() && !PipeAddresses.isRepeat(device, request)) {
        boolean isNamed = request.conversation() != null;
        title = isNamed && goesByTitle(request) ? titleAsMeant(held.getLast()) : null;
        if (deferred.get() == 0 || !saysWhatWasSeen(request)) {
          return new AsItCame(now(held, request), title, false);
        }
      }
    } catch (ExecutionException | RuntimeException _) {
      // Its turn comes upon the same fault, and answers it in order.
    }
    deferred.incrementAndGet();
    return new AsItCame(null, title, true);
  }

  void onServed(AsItCame request) {
    if (request.isDeferred) {
      deferred.decrementAndGet();
    }
  }

  private AsItCame asChangeCame(PipeRequest request) {
    if (request.conversation() == null || PipeAddresses.isRepeat(device, request)) {
      return AsItCame.NOTHING;
    }
    Conversation named = device.conversation(ConversationId.parse(request.conversation()));
    if ("members".equals(request.op())) {
      return new AsItCame(null, null, false, LaterChanges.start(device, named), 0);
    }
    String title =
        DeviceAction.stored(named).isPresent()
            ? titleAsMeant(Successors.onFrom(device, named).getLast())
            : null;
    return new AsItCame(null, title, false);
  }

  /** At a tag's turn. It must not overwrite one that its author cannot have known of. */
  void requireNoTagSince(Conversation newest, AsItCame then, RequestTime came) {
    if (then.title == null || then.title.isEmpty()) {
      return;
    }
    Optional<Patient> known =
        ownTagSince(newest, came).map(Tag::patient).orElse(Patient.inTitle(then.title));
    if (!known.equals(Patient.inTitle(titleAsMeant(newest)))) {
      throw new CommandFailure(
          "The conversation's patient changed while this request waited. Nothing was done.");
    }
  }

  private Optional<Tag> ownTagSince(Conversation newest, RequestTime came) {
    return Optional.ofNullable(ownTags.get(newest.id()))
        .filter(own -> own.nanos - came.nanos() > 0);
  }

  void onTagged(Conversation part, Optional<Patient> patient) {
    ownTags.put(part.id(), new Tag(patient, System.nanoTime()));
  }

  /**
   * At the request's turn. A tag that an earlier request has made meanwhile is its author's own.
   *
   * @param wasHeldUp by earlier requests
   */
  Known of(
      List<Conversation> parts,
      PipeRequest request,
      AsItCame then,
      RequestTime came,
      boolean wasHeldUp)
      throws InterruptedException, ExecutionException {
    if (request.conversation() == null) {
      return ofUnnamed(parts, request, then.known, wasHeldUp);
    }
    Known known = then.known != null ? then.known : now(parts, request);
    if (then.title == null) {
      return known;
    }
    Conversation part = known.part;
    Optional<Patient> meant = Patient.inTitle(then.title);
    Optional<Tag> own = ownTagSince(Successors.onFrom(device, part).getLast(), came);
    if (own.isPresent()) {
      meant = own.get().patient;
      part = parts.getLast().part(part.id());
      if (meant.isPresent()) {
        return new Known(part.requiring(new Condition.About(meant)), known.sight);
      }
    } else if (then.title.isEmpty()) {
      return known;
    }
    return meant.equals(Patient.inTitle(titleAsMeant(part)))
        ? new Known(part, known.sight)
        : new Known(part.requiring(new Condition.About(meant)), known.sight);
  }

  /** A user or a role may lead to another conversation by now, and adds a condition of its own. */
  private Known ofUnnamed(
      List<Conversation> parts, PipeRequest request, @Nullable Known then, boolean wasHeldUp)
      throws InterruptedException, ExecutionException {
    Known now = now(parts, request);
    if (then != null && Successors.partsOf(device, now.part).contains(then.part)) {
      return new Known(now.part.part(then.part.id()), then.sight);
    }
    if (!wasHeldUp || saysWhatWasSeen(request)) {
      return now;
    }
    // Its author has read nothing here. Only a strict send needs to pass what is no news.
    return new Known(
        now.part,
        request.strict()
            ? shown(now.part).sightThrough(0)
            : new Sight(0, Spans.NONE, now.sight.missedBeforeRestore()));
  }

  private static boolean saysWhatWasSeen(PipeRequest request) {
    return request.seen() != null || request.reply() != null;
  }

  private Known now(List<Conversation> parts, PipeRequest request)
      throws InterruptedException, ExecutionException {
    Conversation newest = Successors.onFrom(device, parts.getLast()).getLast();
    if ("withdraw".equals(request.op())) {
      return new Known(newest, shown(newest).sight());
    }
    Sight sight = sight(parts, newest, request);
    Long seen = parts.size() == 1 && newest.equals(parts.getLast()) ? request.seen() : null;
    return new Known(
        goesByTitle(request) ? shown(newest).aboutThePatientSeen(seen, newest) : newest, sight);
  }

  static boolean goesByTitle(PipeRequest request) {
    return "send".equals(request.op())
        && request.correct() == null
        && request.reply() == null
        && request.about().isEmpty();
  }

  private String titleAsMeant(Conversation part) {
    return Printed.titleAsMeant(device, part);
  }

  /**
   * An index counts in the part that was named, and says nothing of a later one. One that could
   * count in several says nothing at all, and holds up no call.
   */
  private Sight sight(List<Conversation> parts, Conversation newest, PipeRequest request) {
    Long seen = request.seen();
    Long index = seen == null ? request.reply() : seen;
    if (index == null) {
      return shown(newest).sight();
    }
    List<Conversation> holding = parts.stream().filter(part -> shown(part).reaches(index)).toList();
    if (holding.size() > 1) {
      if (request.strict() && seen != null) {
        throw PipeAddresses.ambiguous("seen", holding);
      }
      return shown(newest).sight();
    }
    Conversation named = holding.isEmpty() ? parts.getLast() : holding.getFirst();
    if (seen != null) {
      shown(named).onSeen(seen);
    } else {
      shown(named).onReply(index);
    }
    Piped piped = shown(newest);
    return seen != null && newest.equals(named) ? piped.sightThrough(seen) : piped.sight();
  }
}
