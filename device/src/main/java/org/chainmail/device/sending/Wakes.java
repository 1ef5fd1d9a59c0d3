package org.chainmail.device.sending;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.Payload;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.View;
import org.chainmail.device.host.Callback;
import org.chainmail.device.link.AuthorityAsker;
import org.chainmail.device.step.Backoff;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.Wake;

/**
 * Has the authority wake the phones of those who have been sent something urgent. The relay is not
 * asked, and so is not told. Who is still to be woken outlasts the process.
 */
public final class Wakes {
  private static final String NOTE = "to-wake";
  private static final Set<Citation.Kind> ENDING =
      Set.of(Citation.Kind.ACKNOWLEDGEMENT, Citation.Kind.CORRECTION, Citation.Kind.ESCALATED);
  private static final long WORTH_WAKING_MILLIS = 3_600_000;

  /** Told of each of this device's messages that is saved, unless it is only plain text. */
  public interface Posted {
    void onPosted(View view, Hash entry, Outgoing.Post post);
  }

  private record Due(long sinceMillis, Set<UserId> users, Set<Wake.Call> calls) {
    boolean isEmpty() {
      return users.isEmpty() && calls.isEmpty();
    }
  }

  private final Steps steps;
  private final DeviceStore store;
  private final AuthorityAsker authority;
  private final Task task;
  private final Backoff retries;
  private final Set<UserId> addedWhileAsking = new HashSet<>();
  private final List<Runnable> awaitingAnswer = new ArrayList<>();
  private boolean asking;

  public Wakes(Steps steps, DeviceStore store, AuthorityAsker authority) {
    this.steps = steps;
    this.store = store;
    this.authority = authority;
    task = steps.task(this::ask);
    retries = new Backoff(task, 1000, 60_000);
  }

  public static boolean areDue(DeviceStore store) {
    return !due(store).isEmpty();
  }

  public void add(Collection<UserId> users) {
    add(users, List.of());
  }

  public void add(Collection<UserId> users, List<Wake.Call> calls) {
    Due due = due(store);
    due.users.addAll(users);
    due.calls.addAll(calls);
    addedWhileAsking.addAll(users);
    save(new Due(steps.wallMillis(), due.users, due.calls));
    retries.reset();
    task.soon();
  }

  public void resume() {
    task.soon();
  }

  /** Once the authority has been asked about everyone, whatever it answered. */
  public void beforeClosing(Runnable then) {
    awaitingAnswer.add(then);
    task.soon();
  }

  private void ask() {
    if (asking) {
      return;
    }
    Due due = due(store);
    if (!due.isEmpty() && steps.wallMillis() - due.sinceMillis > WORTH_WAKING_MILLIS) {
      due.users.clear();
      due.calls.clear();
      save(due);
    }
    if (due.isEmpty() || !retries.isReady()) {
      awaitingAnswer.forEach(Runnable::run);
      awaitingAnswer.clear();
      return;
    }
    asking = true;
    addedWhileAsking.clear();
    List<UserId> asked = due.users.stream().limit(Limits.MEMBERS).toList();
    List<Wake.Call> told = due.calls.stream().limit(Limits.MEMBERS).toList();
    Wake.Builder wake =
        Wake.newBuilder().addAllUsers(Lists.transform(asked, UserId::name)).addAllCalls(told);
    authority.ask(
        AuthorityRequest.newBuilder().setWake(wake),
        Callback.of(_ -> onWoken(asked, told), _ -> onFailed()));
  }

  private void onWoken(List<UserId> asked, List<Wake.Call> told) {
    Due due = due(store);
    told.forEach(due.calls::remove);
    asked.stream().filter(user -> !addedWhileAsking.contains(user)).forEach(due.users::remove);
    save(due);
    asking = false;
    task.soon();
  }

  private void onFailed() {
    retries.fail();
    asking = false;
    task.soon();
  }

  private static Due due(DeviceStore store) {
    byte[] note = store.note(NOTE);
    return note == null
        ? new Due(0, new LinkedHashSet<>(), new LinkedHashSet<>())
        : Decoder.whole(
            note,
            NOTE,
            in ->
                new Due(
                    in.u64(),
                    new LinkedHashSet<>(in.list(UserId::read)),
                    new LinkedHashSet<>(in.list(d -> call(UserId.read(d), d.hash(), d.bool())))));
  }

  private void save(Due due) {
    store.putNote(
        NOTE,
        new Encoder()
            .u64(due.sinceMillis)
            .list(due.users, UserId::write)
            .list(
                due.calls,
                (call, out) ->
                    out.name(call.getRole())
                        .hash(Protos.hash(call.getMessage()))
                        .bool(call.getAnswered()))
            .toBytes());
  }

  /** The calls on a role's backup that a message opens or ends. */
  public static List<Wake.Call> callsIn(Payload message, Hash entry, UserId author, Access access) {
    List<Wake.Call> calls = new ArrayList<>();
    access
        .role()
        .ifPresent(
            role -> {
              Content.citationIn(message)
                  .filter(cited -> ENDING.contains(cited.kind()))
                  .ifPresent(cited -> calls.add(call(role, cited.hash(), true)));
              if (Content.isUrgent(message) && access.isAdmin(author)) {
                calls.add(call(role, entry, false));
              }
            });
    return calls;
  }

  private static Wake.Call call(UserId role, Hash message, boolean answered) {
    return Wake.Call.newBuilder()
        .setRole(role.name())
        .setMessage(Protos.bytes(message))
        .setAnswered(answered)
        .build();
  }

  /** Whose phones a message is to wake. Only an urgent one does, or its going on to a backup. */
  public static List<UserId> calledBy(
      Payload message, UserId author, Access access, Optional<Duty> duty) {
    if (!Content.isUrgent(message)) {
      boolean escalates =
          Content.citationIn(message)
              .filter(cited -> cited.kind() == Citation.Kind.ESCALATED)
              .isPresent();
      return duty.filter(_ -> escalates).map(Duty::nextCalled).orElse(List.of());
    }
    if (duty.isPresent() && access.isAdmin(author)) {
      return duty.get().firstCalled();
    }
    return access.members().keySet().stream()
        .filter(
            user ->
                duty.isPresent()
                    ? access.isAdmin(user)
                    : !access.charter().guest().equals(Optional.of(user)))
        .toList();
  }
}
