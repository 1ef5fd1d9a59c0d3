package org.chainmail.device;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.chainmail.client.Alarm;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Item;
import org.chainmail.client.Letter;
import org.chainmail.client.Message;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Overruled;
import org.chainmail.client.Payload;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Spans;
import org.chainmail.client.Summary;
import org.chainmail.client.Unsent;
import org.chainmail.client.UnsentChange;
import org.chainmail.client.content.CallState;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.ExpiryRemarks;
import org.chainmail.client.content.Patient;
import org.chainmail.client.content.Place;
import org.chainmail.client.store.Notices;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.RivalWards;
import org.chainmail.device.chain.Seats;
import org.chainmail.device.content.Chunks;
import org.chainmail.device.content.ConversationReading;
import org.chainmail.device.content.KeptChunks;
import org.chainmail.device.content.ReadMarkKeeper;
import org.chainmail.device.content.RecentMessages;
import org.chainmail.device.conversation.ActiveConversation;
import org.chainmail.device.conversation.ManualSuccessor;
import org.chainmail.device.heads.Kept;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.Done;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.keys.Titles;
import org.chainmail.device.queue.Address;
import org.chainmail.device.queue.Deed;
import org.chainmail.device.queue.Request;
import org.chainmail.device.queue.Waiting;
import org.chainmail.device.sending.Changes;
import org.chainmail.device.sending.ComingTitles;
import org.chainmail.device.sending.Repeats;
import org.chainmail.device.sending.Warrants;
import org.chainmail.device.step.Steps;
import org.chainmail.device.wards.Extraction;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Charter;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/**
 * The commands of one conversation, under the rules of {@link DeviceCore}. Sends and changes land
 * in the order of the calls.
 */
public final class ConversationCore {
  private final ConversationId id;
  private final DeviceParts parts;
  private final Steps steps;
  private final List<Condition> required;

  /** For a request at its turn: how long it has waited in the {@link RequestQueue}. */
  private final @Nullable Duration waited;

  ConversationCore(ConversationId id, DeviceParts parts) {
    this(id, parts, List.of(), null);
  }

  private ConversationCore(
      ConversationId id, DeviceParts parts, List<Condition> required, @Nullable Duration waited) {
    this.waited = waited;
    this.required = required;
    this.id = id;
    this.parts = parts;
    steps = parts.steps;
  }

  public ConversationId id() {
    return id;
  }

  /** What is queued through the handle that this gives goes only while these hold as well. */
  public ConversationCore requiring(Condition... conditions) {
    return requiring(List.of(conditions));
  }

  public ConversationCore requiring(List<Condition> conditions) {
    return new ConversationCore(
        id,
        parts,
        Stream.concat(required.stream(), conditions.stream()).distinct().toList(),
        waited);
  }

  /** This handle neither sees nor waits for the requests in the queue, which came later. */
  ConversationCore inTurnAfter(Duration wait) {
    return new ConversationCore(id, parts, required, wait);
  }

  private Duration waited() {
    return waited == null ? Duration.ZERO : waited;
  }

  /**
   * False if it need not wait in the queue. One that has an age may have to wait for later words.
   */
  private boolean waitsItsTurn(Deed deed, SendOptions options, SendWatcher watcher) {
    Address here = new Address.Part(id);
    if (waited != null
        || !(options.age().isPositive() || parts.queue.holdsUp(here))
        || parts.store.outgoing(options.id().orElseThrow()) != null) {
      return false;
    }
    Optional<ConversationId> seenIn = Optional.of(id).filter(_ -> options.seen().isPresent());
    parts.queue.submit(new Request(here, deed, options, seenIn, required), watcher);
    return true;
  }

  /** Those that a request which is given now comes after. */
  private List<Outgoing> waiting() {
    return waited != null ? List.of() : parts.queue.standIns(id);
  }

  /** Those of a send that is {@link #unsent}. */
  public List<Condition> conditionsOf(SendId send) {
    return Optional.ofNullable(parts.store.outgoing(send))
        .map(Outgoing::conditions)
        .or(() -> parts.queue.find(send).map(Request::conditions))
        .orElse(List.of());
  }

  public ConversationHistory history() {
    return new ConversationHistory(id, parts);
  }

  public ReadMarkKeeper readMarks() {
    return parts.readMarks(id);
  }

  public Chunks chunks() {
    // The founding names its predecessor before the device has judged that claim.
    Optional<ConversationId> predecessor =
        Optional.ofNullable(parts.conversations.view(id))
            .flatMap(view -> view.access().charter().restored())
            .map(Charter.Restored::predecessor);
    List<ConversationId> others =
        Stream.of(predecessor.stream().toList(), parts.wardParts.before(id), line())
            .flatMap(List::stream)
            .filter(part -> !part.equals(id))
            .distinct()
            .toList();
    return new Chunks(
        id, line().getLast(), others, steps, parts.callerRequests, new KeptChunks(parts.store));
  }

  /** The messages of some dates and their files, in a form that {@code Audit} checks. */
  public Extraction extract(long fromMillis, long untilMillis) {
    return new Extraction(
        parts.setup.signer(),
        parts.conversations,
        chunks(),
        reading(id),
        checked ->
            catchUp(
                checked.after(
                    _ -> steps.task(() -> WardCheck.runBriefly(id, parts, checked)).in(0))),
        fromMillis,
        untilMillis);
  }

  public SendId send(Payload given, SendOptions options, SendWatcher watcher) {
    Outcome.Saved first =
        options.id().flatMap(it -> new Repeats(parts.store).unreadable(it, given)).orElse(null);
    if (first == null) {
      return compose(given, options, watcher);
    }
    // A copied or rebuilt store may know where a send is, and lack that entry or its key.
    Runnable compare =
        () -> {
          try {
            compose(given, options, watcher);
          } catch (MalformedException e) {
            fail(watcher, String.valueOf(e.getMessage()));
          }
        };
    ConversationCore part = new ConversationCore(first.receipt().conversation(), parts);
    Callback<List<Item>> fetched = Callback.of(_ -> compare.run(), _ -> compare.run());
    part.catchUp(
        fetched.after(_ -> steps.task(() -> part.history().from(first.index(), 1, fetched)).in(0)));
    return options.id().orElseThrow();
  }

  private void fail(SendWatcher watcher, String why) {
    steps.afterCommit(() -> watcher.onFailed(new ChainmailException(why)));
  }

  private SendId compose(Payload given, SendOptions options, SendWatcher watcher) {
    Content draft = Content.draftIn(given).orElse(null);
    if (draft != null) {
      return correct(draft, withId(options), watcher);
    }
    if (options.skipped().contains(0)) {
      // A feed reads no title, and may name another patient in its text.
      return requiring(aboutItsTitle(given, options).stream().toArray(Condition[]::new))
          .post(given, options, watcher);
    }
    ImpliedPatient implied = new ImpliedPatient(history(), parts, options.id());
    boolean goesByItsQuestion =
        Content.citationIn(given).isPresent()
            && !required.contains(new Condition.About(Optional.empty()));
    Optional<ImpliedPatient.Question> question =
        goesByItsQuestion ? implied.ofReply(given, options) : Optional.empty();
    Payload payload = question.map(it -> implied.namingAsIn(it, given)).orElse(given);
    if (question.isPresent()
        && question
            .get()
            .condition()
            .patient()
            .equals(Content.in(payload).flatMap(Content::patient))) {
      return requiring(question.get().condition()).post(payload, options, watcher);
    }
    return aboutItsTitle(payload, options)
        .map(
            about ->
                requiring(about)
                    .post(implied.namingUnlessReply(about.patient(), payload), options, watcher))
        .orElseGet(() -> post(payload, options, watcher));
  }

  private SendOptions withId(SendOptions options) {
    return options.id().isPresent() ? options : options.withId(SendId.random(steps.secrets()));
  }

  /** Its place among the versions depends on all that was given before it. */
  private SendId correct(Content draft, SendOptions options, SendWatcher watcher) {
    if (waitsItsTurn(new Deed.Post(draft.toPayload()), options, watcher)) {
      return options.id().orElseThrow();
    }
    ConversationCore inTurn = inTurnAfter(waited());
    Correcting correcting = new Correcting(inTurn, parts, this::reading);
    Content version = correcting.written(draft, List.of(), options.age().plus(waited()));
    return inTurn
        .requiring(correcting.conditionsOf(draft, options, waited()))
        .post(version.toPayload(), options, watcher);
  }

  private SendId post(Payload payload, SendOptions options, SendWatcher watcher) {
    boolean isRepeat = options.id().map(parts.store::outgoing).isPresent();
    if (Content.citationIn(payload).isPresent() && !isRepeat) {
      Content.in(payload).ifPresent(new Correcting(this, parts, this::reading)::requireKeptFile);
    }
    ActiveConversation conversation =
        isRepeat || options.seen().isPresent()
            ? options.id().map(this::holding).orElseGet(this::active)
            : parts.conversations.get(line().getLast());
    long shown = conversation.state.shownBeforeStep();
    long seen = Math.max(0, Math.min(options.seen().orElse(shown), shown));
    Spans skipped = options.skipped().through(seen).joinedTo(Letter.MOST_SKIPPED_SPANS);
    Outgoing.Post post =
        new Outgoing.Post(
            payload,
            seen,
            skipped,
            options.missedBeforeRestore(),
            options.strict(),
            Chunks.citedBy(payload, options),
            List.of());
    SendId send = options.id().orElseGet(() -> SendId.random(steps.secrets()));
    if (isRepeat) {
      repeat(send, post, options, watcher);
    } else {
      Boards.requireFit(post, conversation.state);
      // A remark orders nothing.
      if (Content.isRemark(payload)
          || !waitsItsTurn(new Deed.Post(payload), options.withId(send), watcher)) {
        Duration age = options.age().plus(waited());
        conversation.outbox().enqueue(send, post, required, options.expiry().minus(age), watcher);
        backdate(send, age);
      }
    }
    return send;
  }

  private void repeat(SendId send, Outgoing.Post post, SendOptions options, SendWatcher watcher) {
    new Repeats(parts.store)
        .objectionTo(send, post.payload())
        .ifPresentOrElse(
            why -> fail(watcher, why),
            () -> holding(send).outbox().enqueue(send, post, required, options.expiry(), watcher));
  }

  /**
   * A message that names no patient is read as being about its conversation's, so it must not land
   * under another than its author knew of.
   */
  Optional<Condition.About> aboutItsTitle(Payload payload, SendOptions options) {
    for (Condition given : required) {
      if (given instanceof Condition.About about) {
        return Optional.of(about);
      }
    }
    String title = titleAsSeen(options);
    Optional<Patient> patient = Patient.inTitle(title);
    boolean knowsOfNone =
        !title.isEmpty()
            && parts.readiness.hasCaughtUp()
            && !options.skipped().contains(0)
            && newestState().view().access().role().isEmpty();
    boolean goesByTitle = (patient.isPresent() || knowsOfNone) && Content.goesByTitle(payload);
    if (!goesByTitle) {
      return Optional.empty();
    }
    Optional<String> known = patient.flatMap(_ -> titleToldOf(options));
    return Optional.of(new Condition.About(known.map(Patient::inTitle).orElse(patient)));
  }

  /** A program is handed only messages. Empty where what it had seen is all there is to go by. */
  private Optional<String> titleToldOf(SendOptions options) {
    boolean isTagging =
        !Patient.inTitle(titleAsMeant()).equals(Patient.inTitle(newestState().view().title()));
    return isTagging || options.skipped().contains(0)
        ? Optional.empty()
        : KnownTitle.asDeclared(options, id, history().parts(), parts);
  }

  /** A colleague's change of it counts only once the author has got that far. */
  private String titleAsSeen(SendOptions options) {
    return comingTitle()
        .or(
            () ->
                options.seen().stream()
                    .boxed()
                    .findAny()
                    .flatMap(seen -> Titles.asSeenAt(seen, active().state)))
        .orElseGet(() -> newestState().view().title());
  }

  /** With any change that waits in the outbox. Empty if the device cannot read it. */
  public String titleAsMeant() {
    return comingTitle().orElseGet(() -> newestState().view().title());
  }

  private Optional<String> comingTitle() {
    Optional<String> title = new ComingTitles(parts.store).in(line());
    if (waited != null) {
      return title;
    }
    for (Waiting change : parts.queue.waitingFor(id, Deed::retitles)) {
      String before = title.orElseGet(() -> newestState().view().title());
      if (change.request().deed() instanceof Deed.Retitle(String next)) {
        title = Optional.of(next);
      } else if (change.request().deed() instanceof Deed.Tag tag && !before.isEmpty()) {
        title = Optional.of(Patient.retitled(before, tag.patient()));
      }
    }
    return title;
  }

  /**
   * Makes a {@linkplain Content#correcting draft} the next version of its message, as {@link #send}
   * does. For a caller that sends it only later.
   *
   * @param alsoUnsent what the user has written that is not yet in the outbox
   */
  public Content written(
      Content draft,
      Function<ConversationId, ConversationReading> readings,
      List<Content> alsoUnsent) {
    return new Correcting(inTurnAfter(waited()), parts, readings)
        .written(draft, alsoUnsent, Duration.ZERO);
  }

  /** For a send that has just been queued, though its author wrote it some time ago. */
  private void backdate(SendId id, Duration age) {
    Outgoing send = age.isPositive() ? parts.store.outgoing(id) : null;
    if (send != null && send.isPending() && !send.exposed()) {
      parts.store.put(send.writtenEarlierBy(age));
    }
  }

  /** See {@link Correcting#keepsUrgency}. */
  boolean keepsUrgency(Content correction) {
    return new Correcting(this, parts, this::reading).keepsUrgency(correction);
  }

  private ConversationReading reading(ConversationId part) {
    return new ConversationReading(parts.user(), new ConversationHistory(part, parts));
  }

  /**
   * Removes, then seats. Seating someone whom this device holds to be a member only sets their
   * rights.
   */
  public void changeMembers(
      List<UserId> removed, List<Control.Seat> added, SendId send, SendWatcher watcher) {
    change(
        Seats.asMeant(
            new Control.Members(removed, added),
            newestState().view().access(),
            Stream.concat(parts.store.pending(id, Integer.MAX_VALUE).stream(), waiting().stream())
                .toList(),
            departed()),
        send,
        watcher);
  }

  /** Makes plain the seats of those who have left the hospital since they were given them. */
  public List<Control.Seat> withoutLapsedRights(List<Control.Seat> seats) {
    List<UserId> departed = departed();
    return seats.stream()
        .map(seat -> departed.contains(seat.user()) ? new Control.Seat(seat.user(), false) : seat)
        .toList();
  }

  /** Those whom a change that waits in the outbox would seat. */
  public List<UserId> comingMembers() {
    return open(_ -> List.of()).stream()
        .flatMap(
            send ->
                send.intent() instanceof Outgoing.Change(Control.Seating change)
                    ? change.seats().stream()
                    : Stream.empty())
        .map(Control.Seat::user)
        .toList();
  }

  public List<UserId> departed() {
    return Warrants.departuresDue(newestState(), parts.revocations).stream()
        .map(Revocation::subject)
        .toList();
  }

  private ConversationState newestState() {
    return parts.conversations.get(line().getLast()).state;
  }

  /** Sets whether members are admins, and confirms them. It never admits anyone. */
  public void changeRights(List<Control.Seat> seats, SendId send, SendWatcher watcher) {
    List<UserId> users = seats.stream().map(Control.Seat::user).toList();
    change(new Control.Members(List.of(), List.copyOf(seats), users), send, watcher);
  }

  /** Posts an entry that is no message. */
  public void change(Control control, SendId send, SendWatcher watcher) {
    Seats.requireValid(control);
    if (waitsItsTurn(new Deed.Change(control), SendOptions.DEFAULT.withId(send), watcher)) {
      return;
    }
    if (!(control instanceof Control.Erase(long before))) {
      enqueue(new Outgoing.Change(control), send, watcher);
      return;
    }
    ConversationState part = active().state;
    Control meant =
        part.isRestored()
            ? new Control.EraseEarlier(id, Math.min(before, part.view().head().index() + 1))
            : control;
    Place cut = new Place(id, before);
    boolean isGiven =
        required.stream()
            .anyMatch(it -> it instanceof Condition.SparesTheRest given && given.cut().equals(cut));
    (isGiven ? this : requiring(new Condition.SparesTheRest(cut, List.of())))
        .enqueue(new Outgoing.Change(meant), send, watcher);
  }

  /**
   * The highest index, up to the wanted one, before which this part can be erased without changing
   * how a later message reads. Empty if the device lacks a key, and so cannot tell.
   */
  public void erasableBefore(long wanted, Callback<OptionalLong> result) {
    parts.erasureLimits.get().find(id, wanted, result);
  }

  /**
   * After an order to erase has been saved: once the relay has taken it up, or fails with why not.
   */
  public void awaitErasure(Callback<Done> result) {
    parts.background.courier().whenCarriedOut(id, result);
  }

  /** For an admin. Only members from now on can read the new title. It keeps its patient. */
  public void rename(String title, SendId send, SendWatcher watcher) {
    Optional<Patient> patient = Patient.inTitle(titleAsMeant());
    String name =
        patient
            .map(it -> title.replace(" " + it.label(), "").replace(it.label(), "").strip())
            .orElse(title);
    if (name.isBlank()) {
      throw new MalformedException("a new title cannot be blank");
    }
    if (Patient.inTitle(name).isPresent()) {
      throw new MalformedException("a new title cannot change the patient: tag the conversation");
    }
    requiring(new Condition.About(patient)).retitle(Patient.retitled(name, patient), send, watcher);
  }

  /** For an admin: says which patient it is about, if any. It keeps the rest of its title. */
  public void tag(Optional<Patient> patient, SendId send, SendWatcher watcher) {
    String title = titleAsMeant();
    requiring(new Condition.Titled(title)).retitle(Patient.retitled(title, patient), send, watcher);
  }

  void retitle(String title, SendId send, SendWatcher watcher) {
    NewConversation.requireTitle(title);
    Outgoing.Retitle retitle = new Outgoing.Retitle(title);
    Boards.requireFit(retitle, newestState());
    if (!waitsItsTurn(new Deed.Retitle(title), SendOptions.DEFAULT.withId(send), watcher)) {
      enqueue(retitle, send, watcher);
      new ComingTitles(parts.store).add(send);
    }
  }

  private void enqueue(Outgoing.Intent intent, SendId send, SendWatcher watcher) {
    // The others say whom a message is for, and must not keep anyone from leaving.
    List<Condition> binding =
        required.stream()
            .filter(
                it ->
                    it instanceof Condition.Titled
                        || it instanceof Condition.About
                        || it instanceof Condition.NoRepeat
                        || it instanceof Condition.UndoesNothingSince
                        || it instanceof Condition.SparesTheRest)
            .toList();
    if (!isMisused(send, intent, watcher)) {
      Duration left = SendOptions.DEFAULT.expiry().minus(waited());
      holding(send).outbox().enqueue(send, intent, binding, left, watcher);
    }
  }

  /** The first request's outcome must not be given as that of another. */
  private boolean isMisused(SendId send, Outgoing.Intent intent, SendWatcher watcher) {
    boolean misused = new Repeats(parts.store).isTakenByAnother(send, intent);
    if (misused) {
      fail(watcher, Repeats.ID_USED);
    }
    return misused;
  }

  public void cancel(SendId send) {
    if (!parts.queue.cancel(send)) {
      holding(send).outbox().cancel(send);
    }
  }

  /** This device's messages that are not known to be saved, oldest first. */
  public List<Unsent> unsent() {
    List<Unsent> unsent = new ArrayList<>();
    for (Outgoing send : open(parts.store::setbacks)) {
      if (send.intent() instanceof Outgoing.Post post && !send.isOverruled()) {
        boolean stopping = send.stopReason() != null && send.isPending();
        unsent.add(
            new Unsent(
                send.id(),
                post.payload(),
                send.writtenAtMillis(),
                post.strict(),
                stopping,
                send.outcome()));
      }
    }
    return unsent;
  }

  /** The same for all else that it has queued. */
  public List<UnsentChange> unsentChanges() {
    return open(parts.store::unusualSetbacks).stream()
        .flatMap(send -> Changes.unsent(send).stream())
        .toList();
  }

  private List<Outgoing> open(Function<ConversationId, List<Outgoing>> setbacks) {
    List<Outgoing> open = new ArrayList<>();
    for (ConversationId each : Iterables.concat(parts.wardParts.before(id), line())) {
      open.addAll(setbacks.apply(each));
      open.addAll(parts.store.pending(each, Integer.MAX_VALUE));
    }
    open.addAll(waiting());
    return open;
  }

  /** Those of every part. */
  public List<Overruled> overruled() {
    List<Overruled> overruled = new ArrayList<>();
    for (ConversationId part : history().parts()) {
      for (Outgoing send : parts.store.unusualSetbacks(part)) {
        if (send.stopReason() != null && send.outcome() instanceof Outcome.Saved saved) {
          overruled.add(
              new Overruled(send.id(), send.stopReason(), part, saved.index(), saved.hash()));
        }
      }
    }
    return overruled;
  }

  private static boolean hasFailed(Outgoing send) {
    return send.outcome() instanceof Outcome.Refused || send.isUnknown();
  }

  /** Stops listing a send that is refused, overruled or of unknown fate. Its id stays used. */
  public void dismiss(SendId send) {
    Outgoing stored = parts.store.outgoing(send);
    if (stored != null && hasFailed(stored)) {
      parts.store.put(stored.dismissed());
      Notices.dismiss(parts.store, Changes.noticeOf(stored));
      if (stored.isUnknown()) {
        parts.conversations.get(stored.conversation()).outbox().endWarningIfAllAreKnown();
      }
      active().state.markChanged();
    } else if (stored != null && stored.isOverruled()) {
      parts.store.put(stored.stoppedFor(null));
      active().state.markChanged();
    }
  }

  /** It is sent once, however often it is asked for. */
  public void acknowledge(Message urgent, SendWatcher watcher) {
    answer(Content.acknowledging(urgent), watcher);
  }

  /** Ends one of the user's calls for everyone, since they have reached people in another way. */
  public void callOff(Message own, SendWatcher watcher) {
    Content reached = Content.acknowledging(own).with(CallState.REACHED);
    if (own.content().flatMap(Content::alert).isPresent()) {
      // An earlier one may have come after a take, and so have counted for nothing.
      send(reached.toPayload(), SendOptions.DEFAULT.withExpiry(RecentMessages.SHIFT), watcher);
    } else {
      answer(reached, watcher);
    }
  }

  private void answer(Content answer, SendWatcher watcher) {
    Citation cited = answer.cites().orElseThrow();
    Outgoing earlier = parts.store.outgoing(cited.remarkId());
    if (earlier != null && hasFailed(earlier)) {
      parts.store.forget(cited.remarkId());
    }
    remark(answer, watcher);
  }

  /**
   * Tells readers of each message that landed although it was cancelled or had expired, and gives
   * those.
   */
  public List<Overruled> explainOverruled() {
    return overruled().stream()
        .filter(it -> new ConversationCore(it.part(), parts).explain(it))
        .toList();
  }

  /** False for a remark, which nobody can act on wrongly. */
  private boolean explain(Overruled message) {
    Citation cited = Citation.remarkOn(message);
    Outgoing earlier = parts.store.outgoing(cited.remarkId());
    if (earlier != null && !isWorthRepeating(earlier)) {
      return true;
    }
    if (earlier != null) {
      parts.store.forget(earlier.id());
    }
    List<Item> own = active().timeline().stored(message.index(), message.index()).orElse(List.of());
    if (Item.messagesIn(own).stream()
        .anyMatch(it -> it.payload().filter(Content::isRemark).isPresent())) {
      dismiss(message.id());
      return false;
    }
    Content remark = Content.of("").citing(cited);
    Outgoing send = parts.store.outgoing(message.id());
    if (send != null && message.stop() == Refusal.EXPIRED) {
      remark =
          ExpiryRemarks.allowing(
              Math.max(0, send.expiresAtMillis() - send.writtenAtMillis()), remark);
    }
    remark(remark, SendWatcher.NONE);
    return true;
  }

  /** Not if the next would be refused at once too. A remark does no harm twice. */
  private static boolean isWorthRepeating(Outgoing remark) {
    return remark.isUnknown()
        || (remark.outcome() instanceof Outcome.Refused(Refusal why)
            && (why == Refusal.EXPIRED
                || why == Refusal.EARLIER_SEND_VOIDED
                || why == Refusal.SUPERSEDED));
  }

  public void remark(Citation cited, SendWatcher watcher) {
    remark(Content.of("").citing(cited), watcher);
  }

  /** A remark is as true after an outage as before it, so it waits for longer than a message. */
  private void remark(Content remark, SendWatcher watcher) {
    send(
        remark.toPayload(),
        SendOptions.DEFAULT
            .withId(remark.cites().orElseThrow().remarkId())
            .withExpiry(RecentMessages.SHIFT),
        watcher);
  }

  /** Founds a conversation with the same title and members, citing this one and any evidence. */
  public void continueInSuccessor(SendId send, SendWatcher watcher) {
    Callback<NewConversation> found =
        Callback.of(
            successor -> parts.founder().found(successor, send, watcher),
            why -> steps.afterCommit(() -> watcher.onFailed(why)));
    // The witness first: it may show that entries are missing, and the relay then gets its turn.
    // Another admin's successor is known only from the relay's list.
    parts.readiness.whenCaughtUp(
        () -> parts.findings.heads().kept(id, 0, shown -> describeSuccessor(shown, found)));
  }

  /**
   * For an admin of one of two {@linkplain Summary#rivals rivals}: removes its members, so that the
   * ward goes on only in the other.
   */
  public void retire(SendId send, SendWatcher watcher) {
    ConversationState state = newestState();
    if (new RivalWards(state).inUse().isEmpty()) {
      String why = "this ward goes on in no other conversation of yours, so it cannot be retired";
      steps.afterCommit(() -> watcher.onFailed(new ChainmailException(why)));
      return;
    }
    // Nobody can remove the records keeper, who must not be left without an admin.
    Access access = state.view().access();
    List<UserId> staying =
        access.charter().keeper().map(it -> List.of(it.user(), state.user())).orElse(List.of());
    changeMembers(
        List.copyOf(access.members().minusAll(staying).keySet()), List.of(), send, watcher);
  }

  private void describeSuccessor(Optional<Kept> kept, Callback<NewConversation> result) {
    boolean hasWitness = parts.findings.heads().hasWitness();
    active()
        .whenCaughtUp(
            result.after(
                _ -> ManualSuccessor.describe(active(), kept, hasWitness, leavers(), result)));
  }

  /** Empty if the device has not heard of this conversation. */
  public Optional<Summary> summary() {
    return Optional.of(active()).filter(it -> it.state.exists()).map(ActiveConversation::summary);
  }

  public void summary(Callback<Summary> result) {
    active().summarize(result);
  }

  /**
   * Once the device has verified all that the relay has, here and in every later part, and has
   * asked for any key that it lacks.
   */
  public void catchUp(Callback<Summary> result) {
    active()
        .whenCaughtUp(
            Callback.of(
                summary -> {
                  if (summary.restore().isPresent() && summary.successor().isEmpty()) {
                    catchUpWithList(result);
                  } else {
                    catchUpLater(summary, result);
                  }
                },
                why -> {
                  if (active().mayBeSeatedLater()) {
                    catchUpWithList(result);
                  } else {
                    result.fail(why);
                  }
                }));
  }

  /** A successor, and a seat in it that opens this part, are known only from the relay's list. */
  private void catchUpWithList(Callback<Summary> result) {
    Runnable then = () -> active().summarize(result.after(now -> catchUpLater(now, result)));
    parts.readiness.whenCaughtUp(() -> steps.task(then).in(0));
  }

  /** A later part that this user may not read does not keep them from this one. */
  private void catchUpLater(Summary summary, Callback<Summary> result) {
    Callback<Summary> then = Callback.of(_ -> result.accept(summary), _ -> result.accept(summary));
    summary
        .successor()
        .ifPresentOrElse(
            next -> steps.task(() -> new ConversationCore(next, parts).catchUp(then)).in(0),
            () -> result.accept(summary));
  }

  /** Ends the broken-link state once the chain has been mended. The alarms stay on record. */
  public void acknowledgeAlarms() {
    ActiveConversation conversation = active();
    View view = conversation.state.view();
    boolean mended =
        view.standing().alarms().stream()
            .allMatch(
                alarm ->
                    alarm instanceof Alarm.BrokenLink link
                        && (link.index() <= view.head().index() || conversation.gap.isCurrent()));
    if (mended && conversation.state.exists()) {
      conversation.state.put(view.with(view.standing().withAlarmsAcknowledged()));
    }
  }

  private List<UserId> leavers() {
    return parts.revocations.departuresIn(active().state.view().access()).stream()
        .map(Revocation::subject)
        .toList();
  }

  private List<ConversationId> line() {
    return parts.wardParts.line(id);
  }

  /** A send that is known stays one send, on whichever side of a restore it is repeated. */
  private ActiveConversation holding(SendId send) {
    Outgoing known = parts.store.outgoing(send);
    boolean related =
        known != null
            && !known.conversation().equals(id)
            && (line().contains(known.conversation())
                || parts.wardParts.line(known.conversation()).contains(id)
                || (known.outcome() instanceof Outcome.Saved
                    && parts.wardParts.mayFollow(known.conversation(), id)));
    return known != null && related ? parts.conversations.get(known.conversation()) : active();
  }

  private ActiveConversation active() {
    return parts.conversations.get(id);
  }
}
