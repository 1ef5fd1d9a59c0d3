package org.chainmail.device;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Function;
import org.chainmail.client.Alarm;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Content;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.RelayFrame;

/** A real core on a {@link TestHost}, and what its user has been told. */
final class TestDevice implements DeviceListener {
  final List<String> texts = new ArrayList<>();
  final Map<String, Long> dates = new LinkedHashMap<>();
  final List<String> unlocked = new ArrayList<>();
  final List<Alarm> alarms = new ArrayList<>();
  final Map<SendId, Outcome> outcomes = new LinkedHashMap<>();
  final Setup setup;
  final TestHost host;

  /** What the relay has sent, and the device has yet to be given. */
  final Queue<RelayFrame> inbox = new ArrayDeque<>();

  /** Changes or, by giving nothing, loses what the relay sends to this device. */
  Function<RelayFrame, Optional<RelayFrame>> onTheWay = Optional::of;

  Duration clockAhead = Duration.ZERO;
  boolean reachable = true;
  DeviceCore core;
  TestHost.Dialled connection;
  private final TestWard ward;

  TestDevice(TestWard ward, Setup setup, long seed) {
    this.ward = ward;
    this.setup = setup;
    host = new TestHost(seed);
    open();
  }

  /** As after a crash: only the store is kept. */
  void open() {
    host.dialled.clear();
    host.wakeAtMillis = Long.MAX_VALUE;
    inbox.clear();
    connection = null;
    core = new DeviceCore(setup, host);
    core.listen(this);
    step(
        () -> {
          core.start();
          core.resume();
        });
  }

  void step(Runnable events) {
    core.step(ward.nowMillis(), ward.wallMillis() + clockAhead.toMillis(), events);
  }

  <T> T call(Function<DeviceCore, T> query) {
    List<T> result = new ArrayList<>();
    step(() -> result.add(query.apply(core)));
    return result.getFirst();
  }

  SendId send(ConversationId id, String text) {
    return send(id, text, SendOptions.DEFAULT);
  }

  SendId send(ConversationId id, String text, SendOptions options) {
    return call(it -> it.conversation(id).send(Payload.ofText(text), options, SendWatcher.NONE));
  }

  SendId send(ConversationId id, Content content, Condition... conditions) {
    return call(
        it ->
            it.conversation(id)
                .requiring(conditions)
                .send(content.toPayload(), SendOptions.DEFAULT, SendWatcher.NONE));
  }

  Summary summary(ConversationId id) {
    return call(it -> it.conversation(id).summary().orElseThrow());
  }

  void cutOff() {
    reachable = false;
    inbox.clear();
    step(() -> connection.events.onClosed("the cable is out", false));
  }

  boolean isConnected() {
    return connection != null && !connection.closed;
  }

  Certificate certificate() {
    return setup.signer().certificate();
  }

  UserId user() {
    return certificate().subject();
  }

  @Override
  public void onMessage(Message message) {
    texts.add(message.text().orElse(message.legibility().name()));
    dates.put(texts.getLast(), message.writtenAtMillis());
  }

  @Override
  public void onUnlocked(Message message) {
    unlocked.add(message.text().orElseThrow());
  }

  @Override
  public void onAlarm(ConversationId conversation, Alarm alarm) {
    alarms.add(alarm);
  }

  @Override
  public void onSettled(ConversationId conversation, SendId send, Outcome outcome) {
    outcomes.put(send, outcome);
  }
}
