package org.chainmail.device;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.DeviceTime;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Notice;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Subscription;
import org.chainmail.client.Summary;
import org.chainmail.client.Trouble;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.OutgoingFile;
import org.chainmail.client.people.Chats;
import org.chainmail.client.people.OwnDevice;
import org.chainmail.client.store.Notices;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.StoreFailure;
import org.chainmail.client.store.View;
import org.chainmail.device.conversation.SoleConversations;
import org.chainmail.device.directory.AddressBook;
import org.chainmail.device.directory.ColleagueLookups;
import org.chainmail.device.heads.HeadChecks;
import org.chainmail.device.heads.KeptHeads;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.Done;
import org.chainmail.device.host.Host;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.link.Connector;
import org.chainmail.device.sending.CopiedStore;
import org.chainmail.device.sending.FileDigests;
import org.chainmail.device.sending.Founding;
import org.chainmail.device.sending.Repeats;
import org.chainmail.device.spare.SpareKeys;
import org.chainmail.device.step.Countdown;
import org.chainmail.device.wards.OnCallRoles;
import org.chainmail.device.wards.RecordSearch;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Audit;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.PushSubscription;
import org.chainmail.wire.authority.Revoke;

/**
 * A device without I/O. Events and the time go in through {@link #step}. Writes to the store,
 * frames, timers and notices come out. Every other call, but for those that say so, belongs inside
 * a step.
 *
 * <p>A result is returned if it needs only the store, and else goes to a {@link Callback}. Neither
 * must be shown before its step has committed: see {@link #afterCommit}. Bad input throws a {@code
 * MalformedException} before anything has changed.
 */
public final class DeviceCore {
  private static final String APPLICATION_NOTES = "app/";

  private final DeviceParts parts;

  public DeviceCore(Setup setup, Host host) {
    parts = new DeviceParts(this, setup, host);
  }

  /**
   * Runs some events, and then whatever is due, as one transaction of the store. A listener or a
   * callback may start the next.
   *
   * @param nowMillis monotonic, and not negative
   * @param wallMillis Unix time by the device's clock
   */
  public void step(long nowMillis, long wallMillis, Runnable events) {
    parts.steps.run(nowMillis, wallMillis, events);
  }

  /** For a step whose events take long. */
  public void setTime(long nowMillis, long wallMillis) {
    parts.steps.setTime(nowMillis, wallMillis);
  }

  public void afterCommit(Runnable effect) {
    parts.steps.afterCommit(effect);
  }

  /**
   * First of all. It takes up what the store shows to be unfinished, and dials at {@link #resume}.
   */
  public void start() {
    parts.start();
  }

  public void resume() {
    if (!parts.levels.isOutdated()) {
      parts.relay.connector().resume();
      heads().rounds().connect();
    }
  }

  /** Drops the connections, and dials no more until {@link #resume}. */
  public void suspend() {
    parts.suspend("the device is suspended");
  }

  /**
   * Once other members have the keys that they need from this device, and the witness has its
   * heads.
   */
  public void whenReadyToClose(Callback<Done> result) {
    List<Consumer<Runnable>> background =
        parts.relay.isOnline()
            ? List.of(
                parts.readiness::whenOthersAreServed,
                parts.spareKeys::beforeClosing,
                parts.background::beforeClosing)
            : List.of(parts.readiness::whenOthersAreServed);
    Countdown.forEach(background, Consumer::accept, () -> heads().flush(result));
  }

  /** The device ends, and closes its store, once this step has committed. */
  public void close() {
    parts.findings.save();
    parts.queue.beforeClosing();
    parts.steps.firstAfterCommit(
        () -> {
          parts.steps.end(new ChainmailException("the device is closed"));
          parts.release("the device is closed");
        });
  }

  /** Whether the device has caught up and has nothing under way, so that it only awaits pushes. */
  public boolean isAtRest() {
    return parts.conversations.size() == 0 && parts.sync.isComplete() && !parts.relay.isWaiting();
  }

  /** The same for one conversation, whatever is under way in others. */
  public boolean isAtRest(ConversationId id) {
    return !parts.conversations.isActive(id) && parts.sync.isComplete();
  }

  /**
   * While a conversation was at rest, the host took a push of plain messages that another device
   * had verified and read, and moved the stored view on. No real device does that. A load generator
   * must, to afford its devices: see journal/delivery-cost.md.
   */
  public void onPushStored(ConversationId id, long previousIndex, long atMillis) {
    parts.relay.onEarlierPush(atMillis);
    heads().rounds().advanced(id, previousIndex);
  }

  /**
   * Takes now the next step towards a spare connection and the best node, and says whether there
   * was one. A real device spreads those over minutes, which a load generator's set-up cannot.
   */
  public boolean hurrySpare() {
    return parts.relay.hurrySpare();
  }

  /** At any time, on any thread. */
  public Subscription listen(DeviceListener listener) {
    return parts.listeners.add(listener);
  }

  /** At any time, on any thread. */
  public Signer signer() {
    return parts.setup.signer();
  }

  /** Why the device has ended, if it has. At any time, on any thread. */
  public Optional<ChainmailException> ending() {
    return parts.steps.ending();
  }

  /** Empty while online. At any time, on any thread. */
  public Optional<String> connectionProblem() {
    return parts.relay.connector().problem();
  }

  /** Empty while online. At any time, on any thread. */
  public Optional<Trouble> trouble() {
    Optional<ChainmailException> ending = ending();
    if (ending.isPresent()) {
      boolean full =
          ending.get().getCause() instanceof StoreFailure failure
              && failure.kind() == StoreFailure.Kind.DISK_FULL;
      return Optional.of(full ? Trouble.DISK_FULL : Trouble.STOPPED);
    }
    if (parts.levels.isOutdated()) {
      return Optional.of(Trouble.OUTDATED);
    }
    Connector<?> relay = parts.relay.connector();
    Trouble passing = relay.isUserSuspended() ? Trouble.SUSPENDED : Trouble.NO_CONNECTION;
    return connectionProblem().map(_ -> relay.isRevoked() ? Trouble.REVOKED : passing);
  }

  /** The hospital's feature level, as far as the device has heard. */
  public Level level() {
    return parts.revocations.level();
  }

  public DeviceTime time() {
    return parts.clock.now();
  }

  /** It holds no state, and may be kept from step to step. */
  public ConversationCore conversation(ConversationId id) {
    return new ConversationCore(id, parts);
  }

  public List<Summary> conversations() {
    return parts.conversations.summaries(parts.store.conversations());
  }

  public List<ConversationId> conversationIds() {
    return parts.store.lastChangedFirst();
  }

  /** How many more a new device knows of, and has yet to begin fetching. */
  public int unfetchedConversations() {
    return parts.firstFetch.waiting();
  }

  public List<Summary> conversationsNamed(String name) {
    return parts.conversations.search().named(name);
  }

  /** Those of the user's conversations that a new one with this title would be mistaken for. */
  public List<Summary> conversationsTitledLike(String title) {
    return parts.conversations.search().titledLike(parts.user(), title);
  }

  /** The one that {@link #chatWith} would go on in. */
  public Optional<Summary> chat(UserId colleague) {
    return parts.conversations.search().chat(parts.user(), colleague);
  }

  /** Once the device is connected and has verified all that the relay lists. */
  public void catchUp(Callback<Done> result) {
    parts.readiness.whenCaughtUp(() -> result.accept(Done.DONE));
  }

  /** As {@link #catchUp}, but asks again, since a connection can be silent and seem open. */
  public void refresh(Callback<Done> result) {
    parts.sync.onResync(List.of());
    catchUp(result);
  }

  public boolean isCaughtUp() {
    return parts.readiness.isCaughtUp();
  }

  /** Once those whom this device added or removed have had their keys made, or it is offline. */
  public void handOutKeys(Callback<Done> result) {
    parts.readiness.whenOthersAreServed(() -> result.accept(Done.DONE));
  }

  public SendId newSendId() {
    return SendId.random(parts.steps.secrets());
  }

  public void found(NewConversation conversation, SendId send, SendWatcher watcher) {
    parts.founder().found(conversation, send, watcher);
  }

  /**
   * It is queued once the device has been connected. The watcher then hears its id. A repeat under
   * the same send id founds nothing, and hears of the first.
   */
  public void found(Founding founding, SendId send, SendWatcher watcher) {
    Outgoing earlier = new Repeats(parts.store).recallFounding(send);
    if (earlier == null && CopiedStore.isBehind(parts.store) && !parts.readiness.hasCaughtUp()) {
      parts.readiness.whenCaughtUp(
          () -> parts.steps.task(() -> found(founding, send, watcher)).in(0));
    } else if (earlier == null) {
      parts.founder().found(founding.under(send, parts.steps.secrets()), send, watcher);
    } else if (new Repeats(parts.store).isTakenByAnother(send, founding)) {
      afterCommit(() -> watcher.onFailed(new ChainmailException(Repeats.ID_USED)));
    } else {
      parts
          .conversations
          .get(earlier.conversation())
          .outbox()
          .enqueue(send, earlier.intent(), SendOptions.DEFAULT.expiry(), watcher);
    }
  }

  /** The user's one chat with a colleague, which is started if there is none. */
  public void chatWith(UserId colleague, Callback<ConversationId> result) {
    if (colleague.equals(parts.user())) {
      result.fail("a chat needs a colleague");
      return;
    }
    String otherwise = "no chat was opened";
    SoleConversations.Wanted wanted =
        new SoleConversations.Wanted(
            colleague,
            () ->
                chat(colleague)
                    .or(() -> parts.conversations.search().lockedChat(parts.user(), colleague))
                    .map(Summary::id),
            rival -> isChatWithoutKey(rival, colleague),
            // In a chat of two, neither is in charge of the other.
            draft -> draft.accept(NewConversation.ofAdmins("", List.of(colleague))),
            otherwise);
    Consumer<ConversationId> withColleague =
        id -> {
          if (parts.conversations.get(id).state.view().access().isMember(colleague)) {
            result.accept(id);
          } else {
            List<Control.Seat> seat = List.of(new Control.Seat(colleague, true));
            // A request that waits for this chat may be holding up its queue.
            conversation(id)
                .inTurnAfter(Duration.ZERO)
                .changeMembers(
                    List.of(), seat, newSendId(), SendWatcher.untilSaved(otherwise, result));
          }
        };
    parts.soleConversations().open(wanted, result.after(withColleague));
  }

  /** A new device cannot yet see that it has no title, but can see that it was never given one. */
  private boolean isChatWithoutKey(Summary rival, UserId colleague) {
    View view = parts.conversations.get(rival.id()).state.view();
    return Chats.isOpen(rival)
        && view.keyring().keys().isEmpty()
        && view.rename().isEmpty()
        && view.chosenMembers().equals(Set.of(parts.user(), colleague));
  }

  public Optional<Outcome> outcome(SendId send) {
    return Optional.ofNullable(parts.store.outgoing(send))
        .map(Outgoing::outcome)
        .or(() -> parts.queue.find(send).map(_ -> Outcome.PENDING));
  }

  /** Empty if the id is unused, or its message has been dismissed or erased. */
  public Optional<Payload> sentUnder(SendId send) {
    return new Repeats(parts.store).sentUnder(send);
  }

  /** For a caller that may repeat the send: the device notes what the file held. */
  public void upload(ConversationId to, OutgoingFile file, Callback<Attachment> result) {
    conversation(to)
        .chunks()
        .upload(
            file,
            result.after(
                saved -> {
                  new FileDigests(parts.store).put(saved, file.digest(), parts.steps.secrets());
                  result.accept(saved);
                }));
  }

  /** Of a file that went through {@link #upload}. */
  public Optional<Hash> digestOf(Attachment file) {
    return new FileDigests(parts.store).of(file);
  }

  public Audit audit() {
    return new Audit(parts.setup.trust(), parts.revocations.snapshot());
  }

  /** At any time, on any thread. */
  public HeadChecks heads() {
    return parts.findings.heads();
  }

  public ColleagueLookups colleagues() {
    return parts.loadedColleagues();
  }

  /** At any time, on any thread. It is empty until {@link #colleagues} has been called. */
  public AddressBook addressBook() {
    return parts.colleagues.get().book();
  }

  /** Whether the hospital's policy names this user as its records keeper. */
  public boolean keepsRecords() {
    return parts.decrees.policy().flatMap(RecordsPolicy::keeper).equals(Optional.of(parts.user()));
  }

  public OnCallRoles roles() {
    return new OnCallRoles(
        signer(),
        parts.setup.trust(),
        parts.steps,
        parts.conversations,
        parts.wardParts,
        parts.soleConversations(),
        parts.decrees,
        parts.directory,
        parts.callerRequests,
        parts.clock,
        parts::askAuthority);
  }

  /** For the records keeper. Each conversation that matches, or may. */
  public void findRecords(
      String titleWords, Optional<UserId> person, Callback<RecordSearch.Findings> result) {
    new RecordSearch(parts.conversations, parts.steps, titleWords, person, result).advance();
  }

  public List<Notice> notices() {
    return Notices.in(parts.store);
  }

  public void dismissNotice(String id) {
    Notices.dismiss(parts.store, id);
  }

  /** This user's unrevoked devices, oldest first. */
  public void ownDevices(Callback<List<OwnDevice>> result) {
    askAuthority(
        AuthorityRequest.newBuilder().setPerson(parts.user().name()),
        result.from(OwnDevice::allIn));
  }

  public void revoke(Hash device, String invitation, Callback<Done> result) {
    Revoke.Builder revoke =
        Revoke.newBuilder()
            .setSubject(parts.user().name())
            .setCertificate(Protos.bytes(device))
            .setInvitation(invitation);
    askAuthority(AuthorityRequest.newBuilder().setRevoke(revoke), result.from(_ -> Done.DONE));
  }

  /** At the address that the relay gives, so it waits for the device's first connection. */
  public void askAuthority(AuthorityRequest.Builder request, Callback<AuthorityReply> result) {
    parts.askAuthority(request, parts.steps.deferred(result));
  }

  public SpareKeys spareKeys() {
    return parts.spareKeys;
  }

  /** For a sign-in at a shared PC, after {@link #start}. */
  public void startFrom(List<KeptHeads> heads) {
    parts.findings.startFrom(heads);
  }

  /** Has a Web Push sent to these users' phones. An urgent message does so by itself. */
  public void wake(Collection<UserId> users) {
    parts.background.wakes().add(users);
  }

  /** Where messages wake this device: an empty endpoint for nowhere. Say so at each visit. */
  public void wakeThrough(PushSubscription subscription, Callback<Done> result) {
    parts.attention.wakeThrough(subscription, result);
    reaching().endNeedlessCalls();
  }

  public Attention attention() {
    return parts.attention;
  }

  public Reaching reaching() {
    return new Reaching(parts);
  }

  public AlertAnswers alerts() {
    return new AlertAnswers(parts);
  }

  public Boards boards() {
    return new Boards(this, parts);
  }

  public TeamCalls teamCalls() {
    return new TeamCalls(this, parts);
  }

  public EventFeed events() {
    return parts.events.get();
  }

  public RequestQueue requests() {
    return parts.queue;
  }

  public Optional<byte[]> note(String name) {
    return Optional.ofNullable(parts.store.note(APPLICATION_NOTES + name));
  }

  public void putNote(String name, byte[] value) {
    parts.store.putNote(APPLICATION_NOTES + name, value);
  }
}
