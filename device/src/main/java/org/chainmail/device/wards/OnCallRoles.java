package org.chainmail.device.wards;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.client.store.Labels;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.Continuations;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.WardParts;
import org.chainmail.device.conversation.ActiveConversations;
import org.chainmail.device.conversation.SoleConversations;
import org.chainmail.device.directory.AuthorityClock;
import org.chainmail.device.directory.DirectoryLookups;
import org.chainmail.device.directory.KnownDecrees;
import org.chainmail.device.host.Callback;
import org.chainmail.device.link.AuthorityAsker;
import org.chainmail.device.link.CallerRequests;
import org.chainmail.device.link.Requests;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.device.step.Steps;
import org.chainmail.frames.Protos;
import org.chainmail.frames.directory.Names;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.Handovers;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.Search;

/** The commands for on-call roles, under the rules of {@code DeviceCore}. */
public record OnCallRoles(
    Signer signer,
    Trust trust,
    Steps steps,
    ActiveConversations conversations,
    WardParts wardParts,
    SoleConversations sole,
    KnownDecrees decrees,
    DirectoryLookups directory,
    CallerRequests requests,
    AuthorityClock clock,
    AuthorityAsker authority) {

  /** For this long after a handover, another that does not know of it counts as racing it. */
  private static final long RACE_MILLIS = 60_000;

  private static final int NAME_CHARS = 255;
  private static final int NAMES_SEARCHED = 200;

  /** Those whose rotas list this user, as last heard. */
  public List<Duty> own() {
    return decrees.listing(signer.certificate().subject());
  }

  /** The roles whose names hold every word, and who holds each. */
  public void search(String text, int limit, Callback<List<Duty>> result) {
    requests.ask(
        Requests.NO_SHARD,
        DeviceFrame.newBuilder()
            .setSearch(Search.newBuilder().setText(text).setLimit(limit).setRoles(true)),
        RelayFrame.KindCase.DIRECTORY,
        reply -> Optional.of(decrees.dutiesIn(reply.getDirectory())),
        result);
  }

  public void named(String name, Callback<Optional<Duty>> result) {
    if (name.length() > NAME_CHARS) {
      result.accept(Optional.empty());
      return;
    }
    search(
        name,
        NAMES_SEARCHED,
        result.from(all -> all.stream().filter(it -> Names.sameRole(it.name(), name)).findAny()));
  }

  public static ChainmailException noSuchName() {
    return new ChainmailException("There is no on-call role of that name.");
  }

  public static ChainmailException notWrittenTo(UserId user) {
    return new ChainmailException(
        user
            + " has not written to that role yet. Name someone else's call by its \"conversation\".");
  }

  /** The user's one conversation with a role, which is started if there is none. */
  public void writeTo(UserId role, Callback<ConversationId> result) {
    sole.open(
        new SoleConversations.Wanted(
            role,
            () -> ownWith(role),
            _ -> false,
            draft -> lookUp(role, draft.from(this::draftFor)),
            "nothing was started"),
        result);
  }

  /** The conversations whose summaries have a duty, without summarising any other. */
  public List<Summary> withDuties() {
    return decrees.duties().stream()
        .flatMap(duty -> conversations.search().labelled(Labels.with(duty.role())).stream())
        .filter(it -> it.duty().isPresent())
        .toList();
  }

  /** The newest part of that conversation, if the device holds one. */
  public Optional<ConversationId> ownWith(UserId role) {
    return conversations.search().labelled(Labels.with(role)).stream()
        .filter(it -> goesOn(it) && isOwn(conversations.get(it.id()).state, role))
        .map(Summary::id)
        .sorted(Comparator.comparing(ConversationId::toString))
        .map(id -> wardParts.line(id).getLast())
        .filter(newest -> !isForked(newest))
        .findFirst();
  }

  private boolean isForked(ConversationId id) {
    View view = conversations.view(id);
    return view != null && view.standing().isForked();
  }

  /** One that a restore has closed goes on by itself, whatever it lacks. */
  private boolean goesOn(Summary thread) {
    if (!thread.status().isStopped()) {
      return true;
    }
    Set<Status.Wait> waits = thread.status().waitingFor();
    ConversationState state = conversations.get(thread.id()).state;
    return (waits.contains(Status.Wait.OPERATOR)
            || (thread.restore().isPresent() && !waits.contains(Status.Wait.SUCCESSOR)))
        && Continuations.of(state.view(), state.store()).isEmpty();
  }

  /** Anyone can put anyone into a conversation with a role, and then read along. */
  private boolean isOwn(ConversationState thread, UserId role) {
    Access access = thread.view().access();
    UserId self = thread.user();
    if (!access.isAdmin(self)
        || !thread.roster().cutoffs().roleIn(access).equals(Optional.of(role))) {
      return false;
    }
    List<StoredEntry> founding = thread.entries(0, 0);
    if (!founding.isEmpty()) {
      return founding.getFirst().entry().sender().subject().equals(self);
    }
    // The device joined at a checkpoint. A founder is an admin whom no later entry had to seat.
    Set<UserId> seatedLater = new HashSet<>();
    for (RosterStep step : thread.roster().steps()) {
      seatedLater.addAll(step.admitted());
      seatedLater.addAll(step.promoted());
    }
    return thread.roster().isVerified()
        && access.members().keySet().stream()
            .filter(user -> access.isAdmin(user) && !seatedLater.contains(user))
            .toList()
            .equals(List.of(self))
        && thread.roster().steps().stream()
            .filter(RosterStep::needsAdmin)
            .allMatch(step -> step.sender().equals(self) || seatedLater.contains(step.sender()));
  }

  private NewConversation draftFor(Duty duty) {
    List<UserId> members = new ArrayList<>(duty.rota().people());
    members.add(duty.role());
    return NewConversation.of(
        duty.name() + " · " + signer.certificate().claims().displayName(), members);
  }

  /**
   * Anyone on the rota may. It fails if someone else's handover comes first.
   *
   * @param seen the serial of the newest handover that the user has been shown, if they looked
   */
  public void handOver(
      UserId role,
      OptionalLong seen,
      UserId holder,
      Optional<UserId> backup,
      Callback<Duty> result) {
    lookUp(
        role,
        result.after(
            duty -> {
              if (isOvertaken(duty, seen)) {
                result.fail(whoHasIt(duty));
                return;
              }
              Handover.Request request =
                  Handover.Request.sign(role, duty.head(), holder, backup, signer);
              askAuthority(
                  AuthorityRequest.newBuilder().setHandOver(Protos.bytes(request.encode())),
                  result.after(
                      taken -> {
                        decrees.learn(new Duty(duty.rota(), taken.stream().findFirst()));
                        result.accept(decrees.duty(role).orElseThrow());
                      }));
            }));
  }

  private boolean isOvertaken(Duty duty, OptionalLong seen) {
    UserId self = signer.certificate().subject();
    Handover last = duty.handover().orElse(null);
    if (last == null || !duty.lists(self) || last.request().signer().subject().equals(self)) {
      return false;
    }
    return seen.isPresent()
        ? seen.getAsLong() != duty.handoverSerial()
        : duty.holder().filter(holder -> !holder.equals(self)).isPresent()
            && Math.abs(clock.now().hospitalMillis() - last.atMillis()) < RACE_MILLIS;
  }

  private static String whoHasIt(Duty duty) {
    return "nothing was changed, because \"%s\" has just been handed to %s. Do it again only if you mean to overrule that"
        .formatted(duty.name(), duty.handover().orElseThrow().request().holder());
  }

  /**
   * Who held the role when: up to 1,000 handovers before a number, newest first, each checked. A
   * restore can leave a gap in their numbers.
   */
  public void record(UserId role, long before, Callback<List<Handover>> result) {
    askAuthority(
        AuthorityRequest.newBuilder()
            .setHandovers(Handovers.newBuilder().setRole(role.name()).setBefore(before)),
        result.after(
            page -> {
              for (int i = 0; i < page.size(); i++) {
                Handover.Request request = page.get(i).request();
                if (!request.role().equals(role)
                    || (i + 1 < page.size()
                        && page.get(i + 1).head().index() >= request.previous().index()
                        && !request.previous().equals(page.get(i + 1).head()))) {
                  result.fail(
                      "the role's record is broken at handover " + page.get(i).head().index());
                  return;
                }
              }
              result.accept(page);
            }));
  }

  private void askAuthority(AuthorityRequest.Builder request, Callback<List<Handover>> result) {
    authority.ask(
        request,
        result.after(
            reply -> {
              List<Handover> signed =
                  reply.getSigned().getRecordsList().stream()
                      .map(it -> Handover.decode(it.toByteArray()))
                      .toList();
              if (steps.inBulk(signed).allMatch(it -> it.isAuthentic(trust))) {
                result.accept(signed);
              } else {
                result.fail("a handover is not properly signed");
              }
            }));
  }

  /** The revocation list comes with it, and shows whether the rota has been replaced. */
  private void lookUp(UserId role, Callback<Duty> result) {
    requests.<Optional<List<Certificate>>>limited(
        onReply -> directory.lookUp(Set.of(role), onReply),
        result.after(
            _ ->
                decrees
                    .rota(role)
                    .flatMap(_ -> decrees.duty(role))
                    .filter(duty -> !duty.hasEnded())
                    .ifPresentOrElse(
                        result::accept, () -> result.fail("there is no on-call role " + role))));
  }
}
