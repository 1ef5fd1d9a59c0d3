package org.chainmail.lab.browser;

import com.microsoft.playwright.options.Proxy;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A browser's way to this machine's servers: a SOCKS proxy that delays, limits, counts and cuts. A
 * browser's own emulation reaches neither its workers nor their WebSockets.
 */
final class Network implements AutoCloseable {
  private static final byte[] NO_PASSWORD = {5, 0};
  private static final byte[] CONNECTED = {5, 0, 0, 1, 0, 0, 0, 0, 0, 0};

  /** The rest waits at the sender, and is lost with its connection. */
  private static final long QUEUE_NANOS = 300_000_000;

  private record Packet(byte[] bytes, long dueNanos) {}

  private final ServerSocket listener = new ServerSocket(0, 128, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();

  private final AtomicLong bytes = new AtomicLong();
  private final AtomicLong upFreeNanos = new AtomicLong(System.nanoTime());
  private final AtomicLong downFreeNanos = new AtomicLong(System.nanoTime());
  private final Duration roundTrip;
  private volatile long nanosPerByte;
  private volatile boolean cut;
  private volatile boolean answersHeld;

  Network() throws IOException {
    this(Duration.ZERO, 8000);
  }

  Network(Duration roundTrip, int megabitsPerSecond) throws IOException {
    this.roundTrip = roundTrip;
    nanosPerByte = 8000 / megabitsPerSecond;
    run(
        () -> {
          while (true) {
            Socket browser = listener.accept();
            run(() -> serve(browser));
          }
        });
  }

  Proxy proxy() {
    return new Proxy("socks5://127.0.0.1:" + listener.getLocalPort()).setBypass("<-loopback>");
  }

  /** Both ways, without the headers of TCP and IP. */
  long bytes() {
    return bytes.get();
  }

  void cut() throws IOException {
    cut = true;
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  void slowTo(int kilobitsPerSecond) {
    nanosPerByte = 8_000_000 / kilobitsPerSecond;
  }

  /** What the browser sends still arrives. */
  void holdAnswers() {
    answersHeld = true;
  }

  void mend() {
    cut = false;
    answersHeld = false;
  }

  private void serve(Socket browser) throws IOException, InterruptedException {
    sockets.add(browser);
    try (browser) {
      DataInputStream in = new DataInputStream(browser.getInputStream());
      in.readByte();
      in.skipNBytes(in.readByte());
      browser.getOutputStream().write(NO_PASSWORD);
      in.skipNBytes(4); // A browser always names the host.
      String host = new String(in.readNBytes(in.readUnsignedByte()), StandardCharsets.US_ASCII);
      int port = in.readUnsignedShort();
      if (cut || !Set.of("127.0.0.1", "localhost").contains(host)) {
        return;
      }
      try (Socket server = new Socket(InetAddress.getLoopbackAddress(), port)) {
        Thread.sleep(roundTrip); // TCP's handshake.
        browser.getOutputStream().write(CONNECTED);
        run(() -> carry(browser, server, upFreeNanos));
        carry(server, browser, downFreeNanos);
      }
    } finally {
      sockets.remove(browser);
    }
  }

  private void carry(Socket from, Socket to, AtomicLong freeNanos)
      throws IOException, InterruptedException {
    to.setTcpNoDelay(true);
    BlockingQueue<Packet> onTheWay = new LinkedBlockingQueue<>();
    run(() -> read(from, freeNanos, onTheWay));
    try (to) {
      for (Packet next = onTheWay.take(); next.bytes.length > 0; next = onTheWay.take()) {
        TimeUnit.NANOSECONDS.sleep(next.dueNanos - System.nanoTime());
        while (answersHeld && sockets.contains(to)) {
          Thread.sleep(10);
        }
        to.getOutputStream().write(next.bytes);
      }
    }
  }

  private void read(Socket from, AtomicLong freeNanos, BlockingQueue<Packet> onTheWay)
      throws IOException, InterruptedException {
    byte[] buffer = new byte[16 * 1024];
    try {
      for (int count;
          (count = from.getInputStream().read(buffer, 0, packetBytes(buffer.length))) > 0; ) {
        bytes.addAndGet(count);
        long takesNanos = count * nanosPerByte;
        long sent = freeNanos.updateAndGet(free -> Math.max(free, System.nanoTime()) + takesNanos);
        onTheWay.add(new Packet(Arrays.copyOf(buffer, count), sent + roundTrip.toNanos() / 2));
        TimeUnit.NANOSECONDS.sleep(sent - System.nanoTime() - QUEUE_NANOS);
      }
    } finally {
      onTheWay.add(new Packet(new byte[0], 0));
    }
  }

  private int packetBytes(int most) {
    return Math.clamp(QUEUE_NANOS / 4 / nanosPerByte, 1400, most);
  }

  private interface Job {
    void run() throws IOException, InterruptedException;
  }

  /** A job ends by failing, when either side closes. */
  private void run(Job job) {
    var _ =
        threads.submit(
            () -> {
              job.run();
              return null;
            });
  }

  @Override
  public void close() throws IOException {
    listener.close();
    cut();
    threads.shutdownNow();
  }
}
