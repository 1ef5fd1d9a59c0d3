package org.chainmail.lab.browser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.chainmail.app.AppServer;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceBuilder;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.Ports;

/** One person's device and the app that it serves. Through it a test acts without a browser. */
final class Clinician implements AutoCloseable {
  private final Path home;
  private Device device;
  private AppServer app;

  Clinician(Path home) throws IOException {
    this.home = home;
    start(UnaryOperator.identity(), Ports.free());
    device.catchUp().join();
  }

  Path home() {
    return home;
  }

  Device device() {
    return device;
  }

  URI link() {
    return app.link();
  }

  ConversationId found(String title, Clinician... others) {
    List<UserId> members = Stream.of(others).map(other -> other.device.user()).toList();
    return device.create(title, members).join().id();
  }

  /** Catches up first, so that the message crosses nothing. Gives its index. */
  long say(ConversationId id, Content content) {
    Conversation conversation = device.conversation(id);
    conversation.catchUp().join();
    Outcome outcome = content.sendTo(conversation, SendOptions.DEFAULT).settled().join();
    assertThat(outcome).isInstanceOf(Outcome.Saved.class);
    return ((Outcome.Saved) outcome).index();
  }

  long say(ConversationId id, String text) {
    return say(id, Content.of(text));
  }

  long correct(ConversationId id, long index, String text) {
    return say(id, Content.of(text).citing(cite(id, Citation.Kind.CORRECTION, index)));
  }

  void acknowledge(ConversationId id, long index) {
    say(id, Content.of("").citing(cite(id, Citation.Kind.ACKNOWLEDGEMENT, index)));
  }

  Citation cite(ConversationId id, Citation.Kind kind, long index) {
    Conversation conversation = device.conversation(id);
    conversation.catchUp().join();
    return Citation.of(kind, conversation.from(index, 1).join().getFirst());
  }

  /** Numbered from 1 and ended by a full stop, as fast as they will go. */
  void sayMany(ConversationId id, String prefix, int count) {
    for (int i = 1; i <= count; i++) {
      var settled = device.conversation(id).send(prefix + i + ".").settled();
      if (i % 500 == 0 || i == count) {
        assertThat(settled.join()).isInstanceOf(Outcome.Saved.class);
      }
    }
  }

  void goOffline() {
    device.suspend();
    await().atMost(Chromium.PATIENCE).until(() -> !device.isOnline());
  }

  void comeBack() {
    device.resume();
  }

  void restart(UnaryOperator<DeviceBuilder> options) throws IOException {
    close();
    start(options);
  }

  /** After {@link #close}, with no port given. */
  void start(UnaryOperator<DeviceBuilder> options) throws IOException {
    start(options, 0);
  }

  private void start(UnaryOperator<DeviceBuilder> options, int port) throws IOException {
    device = options.apply(Device.at(home)).open();
    app = AppServer.start(device, home, port);
  }

  @Override
  public void close() {
    app.close();
    device.close();
  }
}
