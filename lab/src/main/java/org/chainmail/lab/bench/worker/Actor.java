package org.chainmail.lab.bench.worker;

import com.google.common.net.HostAndPort;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.chainmail.client.Alarm;
import org.chainmail.client.Conversation;
import org.chainmail.client.Credentials;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceHost;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.MembershipChange;
import org.chainmail.client.Message;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Send;
import org.chainmail.client.SendOptions;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.View;
import org.chainmail.cluster.ClusterPlan;
import org.chainmail.device.DeviceCore;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.bench.control.Latencies;
import org.chainmail.lab.bench.control.Violation;
import org.chainmail.lab.bench.preload.SeededStore;
import org.chainmail.lab.bench.preload.Stamp;
import org.chainmail.lab.link.EmulatedLink;
import org.chainmail.lab.link.Ticker;
import org.chainmail.lab.workload.Draws;
import org.chainmail.lab.workload.Event;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.transport.Route;
import org.jspecify.annotations.Nullable;

/**
 * One simulated device: the real client library behind an emulated link. It does what the schedule
 * says, and checks what it is shown. It lives on one event loop.
 */
final class Actor implements DeviceListener, Route {
  /** One return from being offline. */
  static final class Comeback {
    final long atMicros;
    volatile int tookMicros = Latencies.INFINITE;
    private boolean caughtUp;

    Comeback(long atMicros) {
      this.atMicros = atMicros;
    }
  }

  final int number;
  final EventLoop loop;
  final Ticker ticker;
  final EmulatedLink link;
  final DeviceTrace trace;
  final DeviceStore store;
  final List<Comeback> comebacks = Collections.synchronizedList(new ArrayList<>(0));

  /** Completes once the device has credentials, which for a joiner is during the run. */
  final CompletableFuture<Device> device = new CompletableFuture<>();

  private final WorkerContext stage;
  private final DeviceHost host;
  private final LoopDeliveries sightings;
  private final FrameCounts frames;
  private final CompletableFuture<Void> connected = new CompletableFuture<>();
  private volatile @Nullable ConversationList list;
  private @Nullable Reader reader;
  private @Nullable PushShortcut shortcut;
  private boolean away;
  private @Nullable String lastTrouble = "the recipient had not enrolled";
  private int turns;

  /** When each message that came without its key was shown, by its place. */
  private final Map<Long, Integer> lockedTurns = new HashMap<>(0);

  private long unread;

  Actor(int number, WorkerContext stage, Lane lane, DeviceHost host, DeviceStore store) {
    this.host = host;
    this.number = number;
    this.stage = stage;
    this.store = store;
    loop = lane.loop();
    ticker = lane.ticker();
    sightings = lane.sightings();
    frames = lane.frames();
    link =
        new EmulatedLink(
            stage.script.attendance().link(number),
            Draws.LINKS.of(stage.run.workload().seed(), number),
            lane.ticker(),
            stage.detours.of(stage.script.attendance().owner(number)));
    trace = new DeviceTrace(number, stage, link, lane.watch());
  }

  /** The device stays offline until it is told to {@link #connect} or {@link #comeBack}. */
  void open(Credentials credentials) {
    Device opened =
        Device.with(credentials, store)
            .host(host, loop)
            .route(this)
            .listener(this)
            .suspended()
            .open();
    if (store instanceof SeededStore seeded) {
      PushShortcut own =
          new PushShortcut(seeded, opened.thread(), host.sharedChecks().orElseThrow());
      loop.execute(
          () -> {
            shortcut = own;
            seeded.watchSteps(own);
          });
    }
    device.complete(opened);
  }

  /** Looking a name up takes a thread, which thousands of devices in one process cannot have. */
  @Override
  public HostAndPort remap(HostAndPort address) {
    return address.getHost().equals(ClusterPlan.LOOPBACK_NAME)
        ? HostAndPort.fromParts(ClusterPlan.LOOPBACK, address.getPort())
        : address;
  }

  @Override
  public void prepare(Channel channel) {
    link.prepare(channel);
  }

  @Override
  public void onAdmitted(Channel channel, ServerRole server) {
    if (server != ServerRole.AUTHORITY) {
      ChannelPipeline pipeline = channel.pipeline();
      pipeline.addBefore(
          pipeline.lastContext().name(), null, new FrameTap(server, frames, stage.frames, this));
    }
  }

  void onRelayFrame(SharedFrames.Frame frame, Runnable passToCore) {
    if (shortcut == null) {
      passToCore.run();
    } else if (frame.kind() == RelayFrame.DELIVERY_FIELD_NUMBER) {
      for (Shown shown : shortcut.onDelivery(frame, passToCore)) {
        onShown(shown, ++turns, stage.clock.nowMicros());
      }
    } else {
      shortcut.onFrameForCore();
      passToCore.run();
    }
  }

  /** For progress lines only: another thread may see an old count. */
  int shown() {
    return turns;
  }

  /** For any thread. */
  @Nullable View view(ConversationId conversation) {
    return loop.inEventLoop()
        ? store.view(conversation)
        : loop.submit(() -> store.view(conversation)).syncUninterruptibly().getNow();
  }

  /** From now on, a message counts as delivered only once it is in this list. */
  ConversationList openList() {
    ConversationList opened = new ConversationList(device.join());
    list = opened;
    return opened;
  }

  /** Call it after the stop, off the loop. */
  void finishList() {
    Optional.ofNullable(list).ifPresent(ConversationList::finish);
  }

  /** Someone looks at this device's screen from now on. Call it on the loop. */
  void startReading(Reader looking) {
    reader = looking;
    looking.start();
  }

  boolean isAway() {
    return away;
  }

  void startAway(long unreadMessages) {
    away = true;
    unread = unreadMessages;
  }

  /** Completes once the device has caught up. */
  CompletableFuture<Void> connect() {
    with(Device::resume);
    return connected;
  }

  /** Gives false once the device has its spare connection, and is where it is best served. */
  CompletableFuture<Boolean> hurrySpare() {
    return device.join().thread().call(DeviceCore::hurrySpare);
  }

  void drop() {
    away = true;
    link.cut();
    with(Device::suspend);
  }

  void comeBack(long atMicros) {
    if (away) {
      away = false;
      comebacks.add(new Comeback(atMicros));
      link.restore();
      with(Device::resume);
    }
  }

  void send(Event.Send send) {
    with(
        own -> {
          if (!send.creates()) {
            post(own.conversation(stage.library.id(send.conversation())), send);
            return;
          }
          List<UserId> members = Arrays.stream(send.members()).mapToObj(stage.cast::name).toList();
          var _ =
              own.found(NewConversation.ofAdmins("Conversation " + send.conversation(), members))
                  .thenAccept(founding -> post(founding.conversation(), send));
        });
  }

  private void post(Conversation conversation, Event.Send send) {
    Stamp stamp = Stamp.of(send);
    stage.sends.sent(send, conversation.id());
    link.countAwaited(1);
    DeviceTrace.Sending traced = trace.new Sending();
    loop.execute(traced::onTurn);
    Send sending = conversation.send(stamp.payload(), SendOptions.DEFAULT.withId(stamp.id()));
    var _ =
        sending
            .settled()
            .thenAccept(
                outcome -> {
                  link.countAwaited(-1);
                  traced.onSettled(send.number(), sending.signatures());
                  long now = stage.clock.nowMicros();
                  if (!stage.isOver(now)) {
                    stage.sends.settled(send, outcome, sending.signatures(), now);
                    stage.epochs.note(this, send.conversation());
                  }
                });
  }

  /** What kept the device from its messages when it was retired, if it knew of anything. */
  Optional<String> lastTrouble() {
    return Optional.ofNullable(lastTrouble);
  }

  private @Nullable String troubleOf(Device own) {
    if (!own.isOnline()) {
      return "the recipient could not connect";
    }
    if (!comebacks.isEmpty() && !comebacks.getLast().caughtUp) {
      return "the recipient had returned, and was still catching up";
    }
    return own.thread().core().isAtRest()
        ? null
        : "the recipient was still waiting for entries, keys or an answer";
  }

  /** Takes the device offline for good. One that the library has stopped refuses any request. */
  void retire() {
    with(
        own -> {
          lastTrouble = troubleOf(own);
          if (own.note("").isCompletedExceptionally()) {
            stage.findings.add(
                Violation.FAILED_DEVICES,
                "device " + number + " has stopped: see its worker's log");
          }
          own.suspend();
        });
  }

  void with(Consumer<Device> action) {
    if (device.isDone()) {
      action.accept(device.join());
    } else {
      var _ = device.thenAccept(action);
    }
  }

  @Override
  public void onMessage(Message message) {
    long now = stage.clock.nowMicros();
    long place = Place.of(message.index(), message.hash());
    if (noteIfTooLate(place, now)) {
      return;
    }
    if (message.legibility() == Message.Legibility.AWAITING_KEY) {
      stage.script.ledger().recordLocked(number, place);
      lockedTurns.put(place, ++turns);
      return;
    }
    Stamp stamp = stage.checkContent(message);
    if (stamp != null) {
      Shown shown = new Shown(message, stamp, place);
      if (shortcut != null) {
        shortcut.onShown(shown);
      }
      onShown(shown, ++turns, now);
    }
  }

  /** It is delivered only now, and keeps the turn at which it was first shown. */
  @Override
  public void onUnlocked(Message message) {
    long place = Place.of(message.index(), message.hash());
    Integer turn = lockedTurns.remove(place);
    long now = stage.clock.nowMicros();
    Stamp stamp = turn == null || noteIfTooLate(place, now) ? null : stage.checkContent(message);
    if (turn != null && stamp != null) {
      onShown(new Shown(message, stamp, place), turn, now);
    }
  }

  private boolean noteIfTooLate(long place, long nowMicros) {
    boolean over = stage.isOver(nowMicros);
    if (over) {
      stage.script.ledger().recordTooLate(number, place);
    }
    return over;
  }

  private void onShown(Shown shown, int turn, long nowMicros) {
    if (noteIfTooLate(shown.place(), nowMicros)) {
      return;
    }
    switch (shown.stamp().source()) {
      case SCHEDULE -> {
        noteShown(shown.message(), (int) shown.stamp().serial(), shown.place(), turn, nowMicros);
        if (reader != null) {
          reader.onMessage(shown.message(), shown.stamp());
        }
      }
      case HISTORY -> {
        unread--;
        noteCatchUp();
      }
      case HOSTILE_MEMBER, READER -> {}
    }
  }

  private void noteShown(Message message, int send, long place, int turn, long nowMicros) {
    trace.onShown(message, send);
    if (list == null) {
      sightings.add(send, number, place, turn, nowMicros);
    } else {
      // Even after the stop, or a later message that was listed sooner would make this one lost.
      var _ =
          list.update(message.conversation())
              .thenRun(() -> sightings.add(send, number, place, turn, stage.clock.nowMicros()))
              .exceptionally(
                  failure -> {
                    stage.findings.add(
                        Violation.FAILED_DEVICES, "device " + number + " cannot list: " + failure);
                    return null;
                  });
    }
  }

  @Override
  public void onMembershipChange(MembershipChange change) {
    stage.landings.noteShown(change, stage.clock.nowMicros());
  }

  @Override
  public void onCaughtUp() {
    connected.complete(null);
    if (!away && !comebacks.isEmpty()) {
      comebacks.getLast().caughtUp = true;
      noteCatchUp();
    }
  }

  private void noteCatchUp() {
    Comeback last = comebacks.isEmpty() ? null : comebacks.getLast();
    long now = stage.clock.nowMicros();
    if (last != null && last.caughtUp && unread <= 0 && !stage.isOver(now)) {
      last.tookMicros = Math.min(last.tookMicros, Latencies.between(last.atMicros, now));
    }
  }

  @Override
  public void onAlarm(ConversationId conversation, Alarm alarm) {
    stage.findings.add(
        Violation.FALSE_ALARMS, "device " + number + " in " + conversation + ": " + alarm);
  }
}
