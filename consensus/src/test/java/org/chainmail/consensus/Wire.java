package org.chainmail.consensus;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Supplier;

/** A loopback proxy for one node's dialling of another, which can swallow either direction. */
final class Wire implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final Runnable beforeHangUp;

  Wire(String from, String to, int port, BiPredicate<String, String> isCut, Runnable beforeHangUp)
      throws IOException {
    this.beforeHangUp = beforeHangUp;
    Thread.startVirtualThread(
        () -> {
          while (!listener.isClosed()) {
            try {
              connect(
                  listener.accept(), port, () -> isCut.test(from, to), () -> isCut.test(to, from));
            } catch (IOException _) {
              // Closed.
            }
          }
        });
  }

  InetSocketAddress address() {
    return (InetSocketAddress) listener.getLocalSocketAddress();
  }

  private void connect(Socket near, int port, Supplier<Boolean> outCut, Supplier<Boolean> backCut)
      throws IOException {
    if (outCut.get() || backCut.get()) {
      near.close();
      return;
    }
    Socket far;
    try {
      far = new Socket(InetAddress.getLoopbackAddress(), port);
    } catch (IOException _) {
      near.close();
      return;
    }
    for (Socket socket : List.of(near, far)) {
      socket.setTcpNoDelay(true);
      sockets.add(socket);
    }
    Thread.startVirtualThread(() -> pump(near, far, outCut));
    Thread.startVirtualThread(() -> pump(far, near, backCut));
  }

  private void pump(Socket from, Socket to, Supplier<Boolean> cut) {
    try {
      InputStream in = from.getInputStream();
      OutputStream out = to.getOutputStream();
      byte[] buffer = new byte[16 << 10];
      for (int read; (read = in.read(buffer)) >= 0; ) {
        if (!cut.get()) {
          out.write(buffer, 0, read);
        }
      }
    } catch (IOException _) {
      // One end has gone.
    }
    beforeHangUp.run();
    try {
      if (!cut.get()) {
        to.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
