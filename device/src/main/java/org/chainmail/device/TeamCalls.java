package org.chainmail.device;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Acknowledgements;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Excerpt;
import org.chainmail.client.people.TeamCall;
import org.chainmail.device.content.RecentMessages;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.queue.Address;
import org.chainmail.device.queue.Deed;
import org.chainmail.device.queue.FileSource;
import org.chainmail.device.queue.Request;
import org.chainmail.device.sending.Repeats;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;

/**
 * Sends one urgent message to several on-call roles, under the rules of {@link DeviceCore}. Each
 * role gets a call of its own, with its own backup and patience. The device keeps this shift's.
 */
public final class TeamCalls {
  public static final int MOST_ROLES = 20;
  private static final String NOTE = "team-calls";
  private static final int KEPT = 1000;

  private record Callee(UserId role, String name, String failure) {}

  /** It has no text, which an erasure would then have to find here too. */
  private record Kept(SendId id, long atMillis, List<Callee> callees) {
    static Kept read(Decoder in) {
      return new Kept(
          SendId.startOf(in.raw(SendId.BYTES)),
          in.u64(),
          in.list(
              each -> new Callee(UserId.read(each), each.name(), new String(each.blob(), UTF_8))));
    }

    void write(Encoder out) {
      out.raw(id.bytes()).u64(atMillis);
      out.list(
          callees,
          (it, to) -> to.name(it.role.name()).name(it.name).blob(it.failure.getBytes(UTF_8)));
    }

    SendId sendTo(UserId role) {
      return sendOf(id, role);
    }
  }

  /** The id of one role's message. */
  public static SendId sendOf(SendId call, UserId role) {
    return SendId.startOf(
        Hash.digest(new Encoder().raw(call.bytes()).name(role.name()).toBytes()).bytes());
  }

  private final DeviceCore device;
  private final DeviceParts parts;

  TeamCalls(DeviceCore device, DeviceParts parts) {
    this.device = device;
    this.parts = parts;
  }

  /**
   * Each role comes with its name, and none waits for another. A repeat under the same id calls
   * only those that were not.
   */
  public void start(SendId id, Map<UserId, String> roles, Content words) {
    start(id, roles, words, Map.of());
  }

  /** The same, in the {@linkplain RequestQueue#keepPlace places} that were kept for the roles. */
  public void start(
      SendId id, Map<UserId, String> roles, Content words, Map<UserId, SendId> places) {
    if (roles.isEmpty() || roles.size() > MOST_ROLES || words.text().isBlank()) {
      throw new MalformedException(
          "a team call needs some words, and 1 to " + MOST_ROLES + " roles");
    }
    Payload payload = words.asUrgent().toPayload();
    Kept call =
        new Kept(
            id,
            now(),
            roles.entrySet().stream()
                .map(it -> new Callee(it.getKey(), it.getValue(), ""))
                .toList());
    requireUnused(call, payload);
    save(
        Stream.concat(Stream.of(call), stored().stream().filter(it -> !it.id.equals(id)))
            .filter(this::isOfThisShift)
            .limit(KEPT)
            .toList());
    for (Callee callee : call.callees) {
      SendId send = call.sendTo(callee.role);
      if (device.outcome(send).isEmpty()) {
        Request leg =
            new Request(
                new Address.Role(callee.name, Optional.of(callee.role)),
                new Deed.Call(id, payload),
                SendOptions.DEFAULT.withId(send));
        Optional<SendId> place = Optional.ofNullable(places.get(callee.role));
        parts.queue.submit(leg, place, FileSource.NONE, SendWatcher.NONE);
      }
    }
  }

  private void requireUnused(Kept call, Payload words) {
    Optional<String> objection =
        Stream.concat(Stream.of(call), stored().stream().filter(it -> it.id.equals(call.id)))
            .flatMap(it -> it.callees.stream())
            .map(callee -> call.sendTo(callee.role))
            .flatMap(
                send ->
                    parts
                        .queue
                        .find(send)
                        .filter(it -> !it.deed().equals(new Deed.Call(call.id, words)))
                        .map(_ -> Repeats.ID_USED)
                        .or(() -> new Repeats(parts.store).objectionTo(send, words))
                        .stream())
            .findFirst();
    if (objection.isPresent()) {
      throw new MalformedException(objection.get());
    }
  }

  void onFailed(SendId id, UserId role, String why) {
    UnaryOperator<Callee> failed = it -> it.role.equals(role) ? new Callee(role, it.name, why) : it;
    save(
        stored().stream()
            .map(
                it ->
                    it.id.equals(id)
                        ? new Kept(id, it.atMillis, it.callees.stream().map(failed).toList())
                        : it)
            .toList());
  }

  /** Those of this shift that were made on this device, the newest first. */
  public List<TeamCall> recent() {
    return stored().stream().filter(this::isOfThisShift).map(this::standing).toList();
  }

  private boolean isOfThisShift(Kept call) {
    return parts.clock.now().earliestMillis() - call.atMillis < RecentMessages.SHIFT.toMillis();
  }

  public Optional<TeamCall> find(SendId id) {
    return stored().stream().filter(it -> it.id.equals(id)).findAny().map(this::standing);
  }

  private TeamCall standing(Kept call) {
    List<TeamCall.Leg> legs = call.callees.stream().map(it -> leg(call, it)).toList();
    List<String> texts =
        legs.stream()
            .flatMap(leg -> leg.call().flatMap(Message::content).stream())
            .map(Excerpt::wordsOf)
            .distinct()
            .toList();
    return new TeamCall(call.id, texts.size() == 1 ? texts.getFirst() : "", call.atMillis, legs);
  }

  private TeamCall.Leg leg(Kept call, Callee callee) {
    Optional<Outcome> outcome = device.outcome(call.sendTo(callee.role));
    Optional<Message> first =
        outcome.orElse(null) instanceof Outcome.Saved saved
            ? device.conversation(saved.receipt().conversation()).history().messageAt(saved.index())
            : Optional.empty();
    if (first.isEmpty()) {
      return new TeamCall.Leg(
          callee.role,
          callee.name,
          first,
          List.of(),
          List.of(),
          failureOf(call, callee, outcome),
          List.of());
    }
    Annotations said = new Reaching(parts).annotationsOf(first.get());
    Message standing = said.successorOf(first.get()).orElse(first.get());
    Acknowledgements answers =
        new Reaching(parts).annotationsOf(standing).acknowledgementsOf(standing);
    boolean isWithdrawn = standing.content().filter(Content::isWithdrawn).isPresent();
    return new TeamCall.Leg(
        callee.role,
        callee.name,
        Optional.of(standing),
        answers.outstanding(),
        isWithdrawn ? List.of() : answers.given().stream().map(Message::author).toList(),
        isWithdrawn
            ? Optional.of("it was withdrawn")
            : Optional.of("nobody but you is on call for it").filter(_ -> answers.expected() == 0),
        parts.unwoken.of(standing, answers));
  }

  private Optional<String> failureOf(Kept call, Callee callee, Optional<Outcome> outcome) {
    if (outcome.orElse(null) instanceof Outcome.Refused(Refusal why)) {
      return Optional.of(why.explanation());
    }
    if (outcome.isPresent()) {
      return outcome
          .filter(Outcome.UNKNOWN::equals)
          .map(_ -> "this device cannot tell whether it went");
    }
    return callee.failure.isEmpty()
        ? Optional.of(UnsentRequests.TOO_LATE)
            .filter(_ -> now() - call.atMillis > SendOptions.DEFAULT.expiry().toMillis())
        : Optional.of(callee.failure);
  }

  private long now() {
    return parts.clock.now().hospitalMillis();
  }

  private List<Kept> stored() {
    return parts.store.note(NOTE, in -> in.list(Kept::read)).orElse(List.of());
  }

  private void save(List<Kept> all) {
    parts.store.putNote(NOTE, new Encoder().list(all, Kept::write).toBytes());
  }
}
