package org.chainmail.wire.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import org.chainmail.frames.channel.Dialler;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.identity.ServerName;

/** The JDK's WebSocket in the place of a browser's, which also shows nothing of TLS. */
public final class BrowserSocket implements WebSocket.Listener, AutoCloseable {
  private final BlockingQueue<Object> heard = new LinkedBlockingQueue<>();
  private final ByteArrayOutputStream unfinished = new ByteArrayOutputStream();
  private final WebSocket socket;

  public BrowserSocket(HttpClient client, String url) {
    socket = client.newWebSocketBuilder().buildAsync(URI.create(url), this).join();
  }

  public ServerName admit(Dialler dialler) throws Exception {
    send(dialler.hello());
    send(((Dialler.Reply) dialler.onMessage(next())).message());
    return ((Dialler.Admitted) dialler.onMessage(next())).server();
  }

  public void send(byte[] message) {
    socket.sendBinary(ByteBuffer.wrap(message), true).join();
  }

  /** Throws the reason if the server closed instead. */
  public byte[] next() throws Disconnect, InterruptedException {
    Object next = Objects.requireNonNull(heard.poll(30, SECONDS), "the server said nothing");
    if (next instanceof Disconnect why) {
      throw why;
    }
    return (byte[]) next;
  }

  public byte[] nextFrame(Dialler dialler) throws Disconnect, InterruptedException {
    while (true) {
      if (dialler.onMessage(next()) instanceof Dialler.Frame(byte[] frame)) {
        return frame;
      }
    }
  }

  @Override
  public CompletionStage<?> onBinary(WebSocket from, ByteBuffer part, boolean last) {
    byte[] bytes = new byte[part.remaining()];
    part.get(bytes);
    unfinished.writeBytes(bytes);
    if (last) {
      heard.add(unfinished.toByteArray());
      unfinished.reset();
    }
    from.request(1);
    return null;
  }

  @Override
  public CompletionStage<?> onClose(WebSocket from, int code, String text) {
    heard.add(Disconnect.fromClose(code, text));
    return null;
  }

  @Override
  public void close() {
    socket.abort();
  }
}
