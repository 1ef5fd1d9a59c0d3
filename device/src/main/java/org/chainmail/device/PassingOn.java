package org.chainmail.device;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.AlertRemarks;
import org.chainmail.client.content.AlertState;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.CallState;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.OtherReport;
import org.chainmail.client.content.Patient;
import org.chainmail.client.content.Place;
import org.chainmail.client.store.Outgoing;
import org.chainmail.device.content.RecentMessages;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.queue.Address;
import org.chainmail.device.queue.Deed;
import org.chainmail.device.queue.Request;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;

/**
 * Takes one of the user's alerts to its on-call role, whose people may be unable to read the ward.
 * They get a copy, as an urgent message in the user's own conversation with the role. Their answer
 * is brought back as a take, which the ward's order judges like any other, and they are told the
 * result. Each send's id follows from its cause, so every step can be repeated.
 */
final class PassingOn {
  /** The device that sent an alert goes first, so that the user's others make no second copy. */
  private static final long OTHER_DEVICES_LATER_MILLIS = 15_000;

  private static final long RETRY_MILLIS = 25_000;

  private final DeviceParts parts;
  private final Function<Message, Annotations> annotations;
  private final Runnable onNews;
  private final Map<SendId, Long> triedAtMillis = new HashMap<>();

  PassingOn(DeviceParts parts, Function<Message, Annotations> annotations, Runnable onNews) {
    this.parts = parts;
    this.annotations = annotations;
    this.onNews = onNews;
  }

  long dueMillis(Message alert, AlertState state) {
    return state.passOnAtMillis() + lagMillis(alert);
  }

  private long lagMillis(Message alert) {
    return alert.sender().id().equals(parts.setup.signer().certificate().id())
        ? 0
        : OTHER_DEVICES_LATER_MILLIS;
  }

  /** Does whatever is due. True while the role has a copy, or is about to. */
  boolean advance(Message alert, AlertState state, boolean mayCall) {
    if (state.terms().role().isEmpty()) {
      return false;
    }
    state.released().ifPresent(it -> release(it, idOf(alert, state, "released")));
    SendId id = idOf(alert, state, "copy");
    Optional<Place> place = state.copy().or(() -> savedAs(id));
    if (place.isEmpty()) {
      if (mayCall && state.isOpen()) {
        callIfDue(alert, state, id);
      }
      return isPending(id);
    }
    if (state.copy().isEmpty()) {
      post(alert, AlertRemarks.passingOn(alert, place), idOf(alert, state, "passed on"));
    }
    messageAt(place.get()).ifPresent(copy -> follow(alert, state, copy));
    return true;
  }

  private void callIfDue(Message alert, AlertState state, SendId id) {
    long now = parts.clock.now().hospitalMillis();
    Optional<Message> earlier = state.givenBack().isEmpty() ? earlierCopy(alert) : Optional.empty();
    long due =
        earlier.isEmpty() ? dueMillis(alert, state) : alert.newsSinceMillis() + lagMillis(alert);
    if (isPending(id) || (now < due && (earlier.isEmpty() || lagMillis(alert) > 0))) {
      return;
    }
    if (parts.store.outgoing(id) != null) {
      admitFailure(alert, state);
    } else if (earlier.isPresent()) {
      post(earlier.get(), copyOf(alert).correcting(earlier.get()), id);
    } else if (mayTry(id)) {
      Address role = new Address.Role(state.terms().role().orElseThrow(), Optional.empty());
      Deed call = new Deed.Say(copyOf(alert), Optional.empty(), Optional.empty(), Optional.empty());
      parts.queue.submit(
          new Request(role, call, optionsOf(id, alert)),
          thenLookAgain(() -> admitFailure(alert, state)));
    }
  }

  boolean isSending() {
    return triedAtMillis.keySet().stream().anyMatch(this::isPending);
  }

  private boolean mayTry(SendId id) {
    long now = parts.steps.nowMillis();
    triedAtMillis.values().removeIf(at -> now - at > RETRY_MILLIS);
    return triedAtMillis.putIfAbsent(id, now) == null;
  }

  private void admitFailure(Message alert, AlertState state) {
    post(alert, AlertRemarks.passingOn(alert, Optional.empty()), idOf(alert, state, "failed"));
  }

  /**
   * That of an earlier version, unless the ward took that one, which ended the call on the role.
   */
  private Optional<Message> earlierCopy(Message alert) {
    Annotations said = annotations.apply(alert);
    for (Message version : said.earlierVersions(alert).toList()) {
      AlertState state = said.alertOf(version).orElse(null);
      if (state == null || state.taking().filter(it -> !it.isOnCall()).isPresent()) {
        break;
      }
      Optional<Place> copy = state.copy().or(() -> savedAs(idOf(version, state, "copy")));
      if (copy.isPresent()) {
        return copy.flatMap(this::messageAt);
      }
    }
    return Optional.empty();
  }

  private Content copyOf(Message alert) {
    Annotations said = annotations.apply(alert);
    Content words = said.completed(alert).content().orElseThrow();
    String title = new CallStatements(parts).newest(alert.conversation()).title();
    List<String> lines = new ArrayList<>(warningsAbout(alert));
    lines.add(words.text());
    lines.add(
        "\nNobody in %s has taken this alert.%s Acknowledge to offer to take it, and a reply will say who has it."
            .formatted(
                title.isEmpty() ? "a private chat" : Patient.titleWithout(title),
                words.file().isPresent() ? " Its file is only there." : ""));
    Content copy = Content.of(String.join("\n", lines)).asUrgent();
    return words.patient().map(copy::about).orElse(copy);
  }

  /** Of a laboratory's other reports. */
  private List<String> warningsAbout(Message alert) {
    return annotations.apply(alert).otherReportsOf(alert).stream()
        .filter(OtherReport::warns)
        .map(it -> it.words() + ".")
        .toList();
  }

  private void follow(Message alert, AlertState state, Message copy) {
    CallState call = annotations.apply(copy).callOf(copy);
    Optional<UserId> answerer = call.answers().given().stream().map(Message::author).findFirst();
    if (state.isOpen()) {
      answerer.ifPresent(
          it -> post(alert, AlertRemarks.takingFor(it, alert), idOf(alert, state, "taken")));
    } else if (annotations.apply(alert).withdrawalOf(alert).isPresent()) {
      if (annotations.apply(copy).withdrawalOf(copy).isEmpty()) {
        post(copy, Content.withdrawing(copy), idOf(alert, state, "withdrawn"));
      }
      return;
    } else if (state.stage() == AlertState.Stage.TAKEN
        || state.stage() == AlertState.Stage.CALLED_OFF) {
      if (answerer.isEmpty()) {
        post(
            copy, Content.acknowledging(copy).with(CallState.REACHED), idOf(alert, state, "ended"));
      }
      List<UserId> toTell = call.answers().given().stream().map(Message::author).toList();
      reply(copy, Content.of(resultOf(state)).mentioning(toTell), idOf(alert, state, "result"));
    }
    if (state.isOpen() || state.taking().filter(AlertState.Taking::isOnCall).isPresent()) {
      for (String warning : warningsAbout(alert)) {
        if (copy.content().filter(it -> it.text().contains(warning)).isEmpty()) {
          reply(
              copy,
              Content.of(warning + " Ask the ward for it.").asUrgent(),
              idOf(alert, state, warning));
        }
      }
    }
  }

  private void release(AlertState.Released released, SendId id) {
    Content words =
        Content.of(
                "%s no longer has this alert: it is given back to the ward."
                    .formatted(nameOf(released.user())))
            .mentioning(List.of(released.user()));
    messageAt(released.copy()).ifPresent(copy -> reply(copy, words, id));
  }

  private String nameOf(UserId user) {
    return parts.loadedColleagues().of(List.of(user)).getFirst().label();
  }

  private String resultOf(AlertState state) {
    return state
        .taker()
        .map(this::nameOf)
        .map("%s has this alert."::formatted)
        .orElse("I have reached someone else about this alert, so it needs no taker.");
  }

  private void reply(Message copy, Content words, SendId id) {
    post(copy, words.citing(Citation.of(Citation.Kind.REPLY, copy)), id);
  }

  private void post(Message beside, Content content, SendId id) {
    if (parts.store.outgoing(id) == null && parts.queue.find(id).isEmpty() && mayTry(id)) {
      SendOptions options = optionsOf(id, beside);
      parts.queue.submit(
          new Request(
              new Address.Part(beside.conversation()), new Deed.Post(content.toPayload()), options),
          thenLookAgain(() -> {}));
    }
  }

  private SendWatcher thenLookAgain(Runnable onFailure) {
    return new SendWatcher() {
      @Override
      public void onSettled(Outcome outcome) {
        inAStep(onNews);
      }

      @Override
      public void onFailed(ChainmailException why) {
        inAStep(onFailure);
      }
    };
  }

  /** A watcher is told between steps. */
  private void inAStep(Runnable work) {
    parts.steps.run(
        parts.steps.nowMillis(), parts.steps.wallMillis(), parts.steps.task(work)::inNextStep);
  }

  private static SendOptions optionsOf(SendId id, Message about) {
    SendOptions options = SendOptions.DEFAULT.withId(id).withExpiry(RecentMessages.SHIFT);
    return about.isFromFeed() ? options.asFeed() : options;
  }

  private static SendId idOf(Message alert, AlertState state, String step) {
    Encoder cause = new Encoder().name("alert").hash(alert.hash());
    state.givenBack().ifPresent(it -> cause.hash(it.hash()));
    return SendId.startOf(Hash.digest(cause.blob(Payload.utf8(step)).toBytes()).bytes());
  }

  private boolean isPending(SendId id) {
    Outgoing send = parts.store.outgoing(id);
    return send == null ? parts.queue.find(id).isPresent() : send.isPending();
  }

  private Optional<Place> savedAs(SendId id) {
    Outgoing send = parts.store.outgoing(id);
    return send != null && send.outcome() instanceof Outcome.Saved saved
        ? Optional.of(new Place(saved.receipt().conversation(), saved.index()))
        : Optional.empty();
  }

  private Optional<Message> messageAt(Place place) {
    ConversationCore part = new ConversationCore(place.part(), parts);
    return part.summary()
        .filter(it -> it.shown() >= place.index())
        .flatMap(_ -> part.history().tryBetween(place.index(), place.index()))
        .flatMap(items -> Item.messagesIn(items).stream().findAny())
        .filter(it -> it.author().equals(parts.user()));
  }
}
