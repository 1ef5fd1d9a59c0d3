package org.chainmail.authority;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * A loopback proxy that can be cut in silence. A connection that has lost bytes ends once it heals.
 */
final class Cable implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final int port;
  private final BooleanSupplier isCut;

  private final CompletableFuture<Void> delayed = new CompletableFuture<>();
  private final CompletableFuture<Void> delivered = new CompletableFuture<>();
  private final CompletableFuture<Void> answered = new CompletableFuture<>();
  private volatile boolean isDelaying;

  Cable(int port, BooleanSupplier isCut) throws IOException {
    this.port = port;
    this.isCut = isCut;
    Thread.startVirtualThread(this::accept);
  }

  HostAndPort address() {
    return HostAndPort.fromParts("127.0.0.1", listener.getLocalPort());
  }

  /** The next thing that the near end sends is kept. What follows it waits for the answer. */
  void delay() {
    isDelaying = true;
  }

  void awaitDelayed() {
    delayed.orTimeout(1, TimeUnit.MINUTES).join();
  }

  /** Returns once the far end has answered. */
  void deliverLate() {
    delivered.complete(null);
    answered.orTimeout(1, TimeUnit.MINUTES).join();
  }

  private void accept() {
    try {
      while (true) {
        Socket near = listener.accept();
        Thread.startVirtualThread(() -> connect(near));
      }
    } catch (IOException _) {
      // It has been closed.
    }
  }

  private void connect(Socket near) {
    try (near;
        Socket far = new Socket(InetAddress.getLoopbackAddress(), port)) {
      Thread.startVirtualThread(() -> pump(far, near));
      pump(near, far);
    } catch (IOException _) {
      // Nothing listens there.
    }
  }

  private void pump(Socket from, Socket to) {
    sockets.add(from);
    try (to) {
      to.setTcpNoDelay(true);
      byte[] buffer = new byte[16 << 10];
      for (int read; (read = from.getInputStream().read(buffer)) >= 0 && !isCut.getAsBoolean(); ) {
        if (!isDelaying) {
          to.getOutputStream().write(buffer, 0, read);
        } else if (from.getPort() != port) {
          delayed.complete(null);
          delivered.join();
          to.getOutputStream().write(buffer, 0, read);
          answered.join();
        } else if (delivered.isDone()) {
          answered.complete(null);
        }
      }
      while (isCut.getAsBoolean() && !listener.isClosed()) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
      }
    } catch (IOException _) {
      // One end has gone.
    }
    sockets.remove(from);
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
