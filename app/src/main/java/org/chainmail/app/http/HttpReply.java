package org.chainmail.app.http;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.chainmail.page.Reply;

/** Takes an answer from any thread, and writes it on the request's own, which alone may wait. */
final class HttpReply implements Reply {
  private interface Write {
    /** False after the last. */
    boolean run() throws IOException;
  }

  private final HttpExchange exchange;
  private final BlockingQueue<Write> writes = new LinkedBlockingQueue<>();
  private volatile Runnable onGone = () -> {};

  HttpReply(HttpExchange exchange) {
    this.exchange = exchange;
  }

  @Override
  public void last(int status, String type, byte[] bytes) {
    writes.add(
        () -> {
          write(status, type, bytes.length == 0 ? -1 : bytes.length, bytes);
          exchange.close();
          return false;
        });
  }

  @Override
  public void part(byte[] bytes, Runnable onTaken) {
    writes.add(
        () -> {
          write(200, BYTES, 0, bytes);
          onTaken.run();
          return true;
        });
  }

  /** Closing the exchange would end the answer properly. */
  @Override
  public void abort() {
    writes.add(
        () -> {
          throw new IOException("the answer was cut short");
        });
  }

  @Override
  public void onGone(Runnable action) {
    onGone = action;
  }

  void writeAll() throws IOException {
    boolean more = true;
    try {
      while (more) {
        more = writes.take().run();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the server is closing");
    } finally {
      if (more) {
        onGone.run();
      }
    }
  }

  private void write(int status, String type, long length, byte[] bytes) throws IOException {
    if (exchange.getResponseCode() == -1) {
      exchange.getResponseHeaders().set("Content-Type", type);
      exchange.sendResponseHeaders(status, length);
    }
    if (bytes.length > 0) {
      exchange.getResponseBody().write(bytes);
      exchange.getResponseBody().flush();
    }
  }
}
