package org.chainmail.lab.browser;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import org.chainmail.authority.web.WebTrust;
import org.chainmail.wire.Ports;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SampleProxyTest {
  /** With Debian's own settings a worker holds 383, and with none 255. */
  private static final int WEB_SOCKETS = 450;

  private static final String UPGRADED = "HTTP/1.1 101";

  /** A pointer to the question's name, and the start of an address record that lasts a second. */
  private static final byte[] RECORD = HexFormat.of().parseHex("c00c00010001000000010004");

  @AutoClose private final Closer open = Closer.create();
  @TempDir private Path folder;
  private SampleProxy proxy;
  private SocketFactory tls;

  @Test
  void oneWorkerHoldsMoreWebSocketsThanNginxDoesByDefault() throws Exception {
    ServerSocket server = listenAt("127.0.0.1", 0);
    HostAndPort address = HostAndPort.fromParts("127.0.0.1", server.getLocalPort());
    startLeadingTo(address);

    for (int i = 0; i < WEB_SOCKETS; i++) {
      Socket browser = askFor(address);
      upgrade(open.register(server.accept()));

      assertThat(statusAt(browser)).isEqualTo(UPGRADED);
    }
  }

  @Test
  void itFollowsANameToItsNewAddress() throws Exception {
    HostAndPort name = HostAndPort.fromParts("localhost", Ports.free());
    startLeadingTo(name);
    AtomicReference<String> address = new AtomicReference<>("127.0.0.1");
    DatagramSocket names =
        open.register(new DatagramSocket(proxy.nameServerPort(), InetAddress.getLoopbackAddress()));
    inBackground(() -> resolve(names, address));
    ServerSocket old = listenAt("127.0.0.1", name.getPort());
    Socket first = askFor(name);
    upgrade(open.register(old.accept()));
    assertThat(statusAt(first)).isEqualTo(UPGRADED);

    inBackground(() -> old.accept().close());
    ServerSocket moved = listenAt("127.0.0.2", name.getPort());
    inBackground(() -> upgrade(moved.accept()));
    address.set("127.0.0.2");

    await()
        .pollInSameThread()
        .atMost(Chromium.PATIENCE)
        .until(() -> statusAt(askFor(name)), UPGRADED::equals);
  }

  private void startLeadingTo(HostAndPort server) throws Exception {
    List<HostAndPort> servers = new ArrayList<>(List.of(server));
    // Nothing is asked of the others, but nginx refuses a list that names one twice.
    Stream.generate(() -> HostAndPort.fromParts("127.0.0.1", Ports.free()))
        .limit(4)
        .forEach(servers::add);
    proxy = new SampleProxy(servers, folder);
    open.register(proxy::close);
    tls = WebTrust.withAlso(List.of(folder.resolve("fullchain.pem"))).getSocketFactory();
  }

  private ServerSocket listenAt(String address, int port) throws IOException {
    ServerSocket server = open.register(new ServerSocket(port, 9, InetAddress.ofLiteral(address)));
    server.setSoTimeout((int) Chromium.PATIENCE.toMillis());
    return server;
  }

  private Socket askFor(HostAndPort server) throws IOException {
    Socket browser = open.register(tls.createSocket("localhost", proxy.address().getPort()));
    browser.setTcpNoDelay(true);
    browser.setSoTimeout((int) Chromium.PATIENCE.toMillis());
    String request =
        "GET /to/%s/%d HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\n\r\n"
            .formatted(server.getHost(), server.getPort());
    browser.getOutputStream().write(request.getBytes(US_ASCII));
    return browser;
  }

  private static void upgrade(Socket asker) throws IOException {
    asker.getOutputStream().write((UPGRADED + " Switching\r\n\r\n").getBytes(US_ASCII));
  }

  private static String statusAt(Socket browser) throws IOException {
    return new String(browser.getInputStream().readNBytes(UPGRADED.length()), US_ASCII);
  }

  /** Answers one question. Every name has that IPv4 address, and no other record. */
  private static void resolve(DatagramSocket names, AtomicReference<String> address)
      throws IOException {
    DatagramPacket packet = new DatagramPacket(new byte[512], 400);
    names.receive(packet);
    ByteBuffer answer = ByteBuffer.wrap(packet.getData()).position(packet.getLength());
    answer.putShort(2, (short) 0x8180);
    if (answer.getShort(packet.getLength() - 4) == 1) {
      answer
          .putShort(6, (short) 1)
          .put(RECORD)
          .put(InetAddress.ofLiteral(address.get()).getAddress());
    }
    names.send(new DatagramPacket(answer.array(), answer.position(), packet.getSocketAddress()));
  }

  private interface Service {
    void serveOne() throws IOException;
  }

  private static void inBackground(Service service) {
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              service.serveOne();
            }
          } catch (IOException e) {
            // The test has closed its socket.
          }
        });
  }
}
