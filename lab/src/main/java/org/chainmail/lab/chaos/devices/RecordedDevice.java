package org.chainmail.lab.chaos.devices;

import static org.chainmail.lab.chaos.devices.Recording.now;
import static org.chainmail.lab.chaos.devices.Texts.prefix;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.chainmail.client.Alarm;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceHost;
import org.chainmail.client.Message;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Summary;
import org.chainmail.lab.checker.Observation;
import org.chainmail.lab.checker.Stall;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.transport.Route;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A device on the public client API, with all that it does and is told put on record. */
final class RecordedDevice extends RecordingListener implements Route {
  private static final Logger LOG = LoggerFactory.getLogger(RecordedDevice.class);
  private static final int PAGE = 500;

  private final String name;
  private final Map<String, Order.Open.Relay> relays;
  private final Consumer<Observation> record;
  private final Device device;
  private final Map<ConversationId, Head> lastRead = new ConcurrentHashMap<>();
  private final Set<ConversationId> heardOf = ConcurrentHashMap.newKeySet();
  private final Set<ConversationId> announced = ConcurrentHashMap.newKeySet();
  private final Map<ConversationId, Long> readBackTo = new ConcurrentHashMap<>();
  private final Set<ConversationId> readingBack = ConcurrentHashMap.newKeySet();
  private final Set<SendId> changes = ConcurrentHashMap.newKeySet();
  private volatile String dialled = Stall.OFFLINE;
  private volatile boolean closed;

  /** Completes once all that was ordered so far is on disk. Only the thread that obeys uses it. */
  private CompletableFuture<Void> ordersQueued = CompletableFuture.completedFuture(null);

  RecordedDevice(Order.Open open, DeviceHost host, Consumer<Observation> record) {
    this.name = open.device();
    this.relays = open.relays();
    this.record = record;
    record.accept(new Observation.Opened(now(), name, open.user()));
    device = Device.at(Path.of(open.home())).host(host).route(this).listener(this).open();
    readHeads();
  }

  static Observation trouble(String device, Throwable failure) {
    LOG.error("{} failed a call", device, failure);
    return new Observation.Trouble(now(), device, Throwables.getRootCause(failure).toString());
  }

  void found(Order.Found order) {
    List<UserId> members = order.members().stream().map(UserId::new).toList();
    CompletableFuture<Send> founding =
        device.found(NewConversation.ofAdmins(order.title(), members));
    queue(founding.thenCompose(this::recordChange));
    watch(founding.thenCompose(Send::settled).thenRun(this::readHeads));
  }

  void send(Order.Send order) {
    Conversation conversation = device.conversation(ConversationId.parse(order.conversation()));
    // Nobody can write in a conversation that their device does not show yet.
    queue(
        conversation
            .summary()
            .handle((summary, _) -> summary == null ? -1 : summary.shown())
            .thenCompose(
                seen ->
                    seen >= 0
                        ? send(conversation, order, seen)
                        : CompletableFuture.completedFuture(null)));
  }

  private CompletableFuture<Void> send(Conversation conversation, Order.Send order, long seen) {
    String send = Texts.name(order.number());
    String text = Texts.of(send, order.length());
    boolean strict = order.manner() == Order.Manner.STRICT;
    String where = prefix(conversation.id());
    record.accept(
        new Observation.Sending(now(), name, where, send, Texts.digest(text), seen, strict));
    SendOptions options =
        SendOptions.DEFAULT.withStrict(strict).withSeen(seen).withId(Texts.idOf(send));
    Send sent = conversation.send(text, options);
    return sent.queued()
        .thenRun(
            () -> {
              record.accept(new Observation.Queued(now(), send));
              if (order.manner() == Order.Manner.THEN_CANCEL) {
                record.accept(new Observation.Cancelling(now(), send));
                sent.cancel();
              }
            });
  }

  void replace(Order.Replace order) {
    Conversation conversation = device.conversation(ConversationId.parse(order.conversation()));
    Control.Seat seat = new Control.Seat(new UserId(order.added()), true);
    queue(
        recordChange(
            conversation.changeMembers(List.of(new UserId(order.removed())), List.of(seat))));
  }

  private CompletableFuture<Void> recordChange(Send change) {
    return change
        .queued()
        .thenRun(
            () -> {
              changes.add(change.id());
              record.accept(new Observation.Changing(now(), name, change.id().toString()));
            });
  }

  private void queue(CompletableFuture<Void> queued) {
    watch(queued);
    ordersQueued = CompletableFuture.allOf(ordersQueued, queued.exceptionally(_ -> null));
  }

  void readHeads() {
    watch(device.conversations().thenAccept(summaries -> summaries.forEach(this::onSummary)));
  }

  void readBack(Order.ReadBack order) {
    for (String send : order.pending()) {
      SendId id = Texts.idOf(send);
      watch(
          device
              .outcome(id)
              .thenAccept(
                  known ->
                      known
                          .filter(o -> !o.equals(Outcome.PENDING))
                          .ifPresent(o -> onOutcome(send, o))));
    }
    watch(
        device
            .conversations()
            .thenAccept(all -> all.stream().filter(s -> s.shown() >= 0).forEach(this::readBack)));
    order.changes().stream().map(SendId::parse).forEach(changes::add);
    watch(
        ordersQueued
            .thenCompose(_ -> Outstanding.on(device, List.copyOf(changes)))
            .thenCompose(ids -> answer(order, ids)));
  }

  /** A founding that has landed is announced first, since orders may be waiting for it. */
  private CompletableFuture<Void> answer(Order.ReadBack order, List<SendId> undecided) {
    List<String> ids = undecided.stream().map(SendId::toString).toList();
    return device
        .conversations()
        .thenAccept(summaries -> summaries.forEach(this::onSummary))
        .thenRun(() -> record.accept(new Observation.Undecided(now(), name, order.orders(), ids)));
  }

  private void readBack(Summary summary) {
    if (summary.members().containsKey(device.user()) && readingBack.add(summary.id())) {
      watch(readPages(summary.id()).whenComplete((_, _) -> readingBack.remove(summary.id())));
    }
  }

  /** Stops at a message that lacks its key, so that a later order tries it again. */
  private CompletableFuture<Void> readPages(ConversationId id) {
    return device
        .conversation(id)
        .from(readBackTo.getOrDefault(id, 0L), PAGE)
        .thenCompose(
            items -> {
              for (var item : items) {
                if (item instanceof Message message && !show(message, false)) {
                  return CompletableFuture.completedFuture(null);
                }
                readBackTo.put(id, item.index() + 1);
              }
              return items.size() < PAGE ? CompletableFuture.completedFuture(null) : readPages(id);
            });
  }

  @Override
  protected String name() {
    return name;
  }

  @Override
  protected void record(LongFunction<Observation> event) {
    record.accept(event.apply(now()));
  }

  void close() {
    closed = true;
    device.close();
  }

  @Override
  public HostAndPort remap(HostAndPort address) {
    Order.Open.Relay relay = relays.get(address.toString());
    if (relay == null) {
      return address;
    }
    dialled = relay.node();
    return HostAndPort.fromString(relay.dial());
  }

  @Override
  public void onConnection(boolean online) {
    record.accept(new Observation.Connected(now(), name, online ? dialled : Stall.OFFLINE));
  }

  @Override
  public void onReceipt(Receipt receipt) {
    if (heardOf.add(receipt.conversation())) {
      record.accept(new Observation.Heard(now(), name, receipt.conversation().toString()));
    }
    super.onReceipt(receipt);
  }

  @Override
  public void onAlarm(ConversationId conversation, Alarm alarm) {
    record.accept(alarm(now(), conversation, alarm));
  }

  private void onSummary(Summary summary) {
    Head head = summary.head();
    Head before = lastRead.put(summary.id(), head);
    if (head.index() < 0 && before == null) {
      lastRead.remove(summary.id());
    } else if (!head.equals(before)) {
      onRead(summary);
    }
    if (head.index() >= 0 && !summary.title().isEmpty() && announced.add(summary.id())) {
      record.accept(new Observation.Founded(now(), name, summary.title(), summary.id().toString()));
    }
  }

  private void watch(CompletableFuture<?> call) {
    var _ =
        call.exceptionally(
            failure -> {
              if (!closed) {
                record.accept(trouble(name, failure));
              }
              return null;
            });
  }
}
