package org.chainmail.device.sending;

import com.google.common.collect.Lists;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.chainmail.client.Message;
import org.chainmail.client.SendId;
import org.chainmail.client.content.Content;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.content.RecentMessages;
import org.chainmail.device.host.Callback;
import org.chainmail.device.link.AuthorityAsker;
import org.chainmail.device.step.Backoff;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Decoder;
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
  private static final List<Wake.Call.Stage> STAGES =
      List.of(
          Wake.Call.Stage.OPENED,
          Wake.Call.Stage.ANSWERED,
          Wake.Call.Stage.PASSED_ON,
          Wake.Call.Stage.CORRECTED);
  private static final long WORTH_WAKING_MILLIS = RecentMessages.SHIFT.toMillis();

  private static final Duration CATCHING_UP = Duration.ofSeconds(3);

  /** Each may name a whole ward, and together they must fit in a frame. */
  private static final int MORE_AT_ONCE = 8;

  /** What goes with this device's messages. Plain text has none. */
  public interface Duties {
    /** These urgent messages are about to leave. {@code then} lets them. */
    void arm(View view, List<Outgoing> urgent, Runnable then);

    void onPosted(View view, StoredEntry saved, SendId send, Outgoing.Post post);

    /** For a send that {@linkplain Wakes#mayKeepUrgency may}, by what the device now holds. */
    boolean keepsUrgency(Outgoing send);

    /** For a message that had left, and is urgent or may keep an urgency. */
    void onRefused(Outgoing send);
  }

  /** The state of open calls, which is worked out only as the authority is asked. */
  public interface Statements {
    /** Whether the device should not close before it has tried to make them. */
    boolean arePressing();

    Wake due();

    /** The authority has what was last due. */
    void onTaken();
  }

  private record Due(
      long sinceMillis,
      Set<UserId> users,
      Set<Wake.Call> calls,
      Set<Hash> settled,
      Set<Wake> more) {
    boolean isEmpty() {
      return users.isEmpty() && calls.isEmpty() && settled.isEmpty() && more.isEmpty();
    }
  }

  private final Steps steps;
  private final DeviceStore store;
  private final AuthorityAsker authority;
  private final Statements statements;
  private final Task task;
  private final Backoff retries;
  private final Set<UserId> addedWhileAsking = new HashSet<>();
  private final List<Runnable> awaitingAnswer = new ArrayList<>();
  private boolean asking;
  private boolean awaitsCatchUp;

  public Wakes(Steps steps, DeviceStore store, AuthorityAsker authority, Statements statements) {
    this.statements = statements;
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
    add(users, List.of(), List.of());
  }

  /** {@code settled} are urgent sends for which nothing need stay armed once this is done. */
  public void add(Collection<UserId> users, List<Wake.Call> calls, List<SendId> settled) {
    Due due = due(store);
    due.users.addAll(users);
    due.calls.addAll(calls);
    settled.forEach(send -> due.settled.add(nameOf(send)));
    addedWhileAsking.addAll(users);
    onAdded(due);
  }

  /** Mentions, summonses and answers. They go after any call on a role that they rest on. */
  public void add(Wake more) {
    Due due = due(store);
    due.more.add(more);
    onAdded(due);
  }

  private void onAdded(Due due) {
    save(new Due(steps.wallMillis(), due.users, due.calls, due.settled, due.more));
    awaitsCatchUp = false;
    retries.reset();
    task.soon();
  }

  /** For a send that may have been armed, and is to wake nobody. */
  public void disarm(SendId send) {
    add(List.of(), List.of(), List.of(send));
  }

  /** {@code then} runs whatever the authority answers. */
  public void arm(List<Wake.Armed> leaving, Runnable then) {
    authority.ask(
        AuthorityRequest.newBuilder().setWake(Wake.newBuilder().addAllArmed(leaving)),
        Callback.of(_ -> then.run(), _ -> then.run()));
  }

  public void resume() {
    task.soon();
  }

  /** What an earlier run left may have been answered since. A slow relay is not waited for. */
  public void resumeAfter(Consumer<Runnable> catchingUp) {
    awaitsCatchUp = true;
    Consumer<Boolean> once =
        steps.within(
            CATCHING_UP,
            false,
            _ -> {
              awaitsCatchUp = false;
              task.soon();
            });
    catchingUp.accept(() -> once.accept(true));
  }

  /** Whether the authority has yet to take a call that this device has saved. */
  public boolean hasUntakenCalls() {
    Due due = due(store);
    return !due.users.isEmpty()
        || due.calls.stream().anyMatch(it -> it.getStage() == Wake.Call.Stage.OPENED)
        || due.more.stream()
            .anyMatch(it -> it.getSummonsesCount() > 0 && it.getSummonses(0).hasAlert());
  }

  /** Once the authority has been asked about everyone, whatever it answered. */
  public void beforeClosing(Runnable then) {
    awaitingAnswer.add(then);
    awaitsCatchUp = false;
    if (statements.arePressing()) {
      retries.shorten(0);
    }
    task.soon();
  }

  private void ask() {
    Due due = due(store);
    if (due.isEmpty() && !statements.arePressing()) {
      letClose();
    }
    if (asking || awaitsCatchUp) {
      return;
    }
    if (!due.isEmpty() && steps.wallMillis() - due.sinceMillis > WORTH_WAKING_MILLIS) {
      due.users.clear();
      due.calls.clear();
      due.settled.clear();
      due.more.clear();
      save(due);
    }
    Wake stated = retries.isReady() ? statements.due() : null;
    if (stated == null || (due.isEmpty() && stated.getSerializedSize() == 0)) {
      letClose();
      return;
    }
    asking = true;
    addedWhileAsking.clear();
    List<UserId> asked = due.users.stream().limit(Limits.MEMBERS).toList();
    List<Wake.Call> told = due.calls.stream().limit(Limits.MEMBERS).toList();
    boolean isAll = asked.size() == due.users.size() && told.size() == due.calls.size();
    List<Hash> settled = due.settled.stream().limit(isAll ? Limits.MEMBERS : 0).toList();
    Wake.Builder wake =
        Wake.newBuilder().addAllUsers(Lists.transform(asked, UserId::name)).addAllCalls(told);
    settled.forEach(send -> wake.addSettled(Protos.bytes(send)));
    List<Wake> more = due.more.stream().limit(isAll ? MORE_AT_ONCE : 0).toList();
    wake.mergeFrom(stated);
    more.forEach(wake::mergeFrom);
    authority.ask(
        AuthorityRequest.newBuilder().setWake(wake),
        Callback.of(_ -> onWoken(asked, told, settled, more), _ -> onFailed()));
  }

  private void letClose() {
    awaitingAnswer.forEach(Runnable::run);
    awaitingAnswer.clear();
  }

  private void onWoken(
      List<UserId> asked, List<Wake.Call> told, List<Hash> settled, List<Wake> more) {
    Due due = due(store);
    statements.onTaken();
    more.forEach(due.more::remove);
    told.forEach(due.calls::remove);
    settled.forEach(due.settled::remove);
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
        ? new Due(
            0,
            new LinkedHashSet<>(),
            new LinkedHashSet<>(),
            new LinkedHashSet<>(),
            new LinkedHashSet<>())
        : Decoder.whole(
            note,
            NOTE,
            in ->
                new Due(
                    in.u64(),
                    new LinkedHashSet<>(in.list(UserId::read)),
                    new LinkedHashSet<>(in.list(Wakes::readCall)),
                    new LinkedHashSet<>(in.hasMore() ? in.list(Decoder::hash) : List.of()),
                    new LinkedHashSet<>(in.hasMore() ? in.list(Wakes::readMore) : List.of())));
  }

  private void save(Due due) {
    store.putNote(
        NOTE,
        new Encoder()
            .u64(due.sinceMillis)
            .list(due.users, UserId::write)
            .list(due.calls, Wakes::write)
            .list(due.settled, (send, out) -> out.hash(send))
            .list(due.more, (more, out) -> out.blob(more.toByteArray()))
            .toBytes());
  }

  private static Wake readMore(Decoder in) {
    try {
      return Wake.parseFrom(in.blob());
    } catch (InvalidProtocolBufferException e) {
      throw in.malformed("holds a damaged request");
    }
  }

  private static Wake.Call readCall(Decoder in) {
    Wake.Call call = call(UserId.read(in), in.hash(), in.choice(STAGES));
    return call.getStage() == Wake.Call.Stage.CORRECTED
        ? call.toBuilder().setReplacement(Protos.bytes(in.hash())).build()
        : call;
  }

  private static void write(Wake.Call call, Encoder out) {
    out.name(call.getRole())
        .hash(Protos.hash(call.getMessage()))
        .u8(STAGES.indexOf(call.getStage()));
    if (call.getStage() == Wake.Call.Stage.CORRECTED) {
      out.hash(Protos.hash(call.getReplacement()));
    }
  }

  public static boolean isUrgent(Outgoing send) {
    return send.intent() instanceof Outgoing.Post post && Content.isUrgent(post.payload());
  }

  public static boolean isAlert(Outgoing send) {
    return send.intent() instanceof Outgoing.Post post && Content.isAlert(post.payload());
  }

  /** A correction is also urgent if a version was which its device did not know of. */
  static boolean mayKeepUrgency(Outgoing send) {
    return send.intent() instanceof Outgoing.Post post
        && Content.versionIn(post.payload()).filter(it -> !it.urgent()).isPresent();
  }

  /** The authority knows a call by its send, if its sender went offline before the receipt. */
  public static List<Hash> namesOf(Message call) {
    return call.letter()
        .map(it -> List.of(call.hash(), nameOf(it.id())))
        .orElse(List.of(call.hash()));
  }

  /** What the authority knows a send by. */
  static Hash nameOf(SendId send) {
    return Hash.digest(send.bytes());
  }

  public static Wake.Call call(UserId role, Hash message, Wake.Call.Stage stage) {
    return Wake.Call.newBuilder()
        .setRole(role.name())
        .setMessage(Protos.bytes(message))
        .setStage(stage)
        .build();
  }
}
