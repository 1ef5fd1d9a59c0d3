package org.chainmail.cluster.install;

import com.google.common.net.HostAndPort;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;

/**
 * A connection from the operator to a joining host, on the port that its server will have. After a
 * greeting with the token's id come three frames, each after its length: the {@link Offer}, which
 * is empty for another token, the {@link Grant}, and an empty one once that is stored.
 */
final class JoinLine implements AutoCloseable {
  static final int OFFER_BYTES = 1024;

  /** With room for all that a replaced key of the authority has left standing. */
  static final int GRANT_BYTES = 64 << 20;

  private static final byte[] GREETING = "chainmail-join/1\n".getBytes(StandardCharsets.US_ASCII);
  private static final Duration PROMPTLY = Duration.ofSeconds(3);
  private static final Duration PATIENTLY = Duration.ofMinutes(1);

  private final Socket socket;

  JoinLine(Socket socket) {
    this.socket = socket;
  }

  /** Gives the host's first frame. Fails if something else listens there, or nothing does. */
  byte[] greet(HostAndPort address, JoinToken token) throws IOException {
    socket.connect(
        new InetSocketAddress(address.getHost(), address.getPort()), (int) PROMPTLY.toMillis());
    socket.getOutputStream().write(new Encoder().raw(GREETING).hash(token.id()).toBytes());
    return receive(OFFER_BYTES, PROMPTLY);
  }

  /** Whether it is for that token. Fails for the servers and devices that already dial the port. */
  boolean isGreetedFor(JoinToken token) throws IOException {
    socket.setSoTimeout((int) PROMPTLY.toMillis());
    if (!Arrays.equals(socket.getInputStream().readNBytes(GREETING.length), GREETING)) {
      throw new IOException("not an operator");
    }
    return Arrays.equals(socket.getInputStream().readNBytes(Hash.BYTES), token.id().bytes());
  }

  void send(byte[] frame) throws IOException {
    socket.getOutputStream().write(new Encoder().blob(frame).toBytes());
  }

  byte[] receive(int mostBytes) throws IOException {
    return receive(mostBytes, PATIENTLY);
  }

  private byte[] receive(int mostBytes, Duration patience) throws IOException {
    socket.setSoTimeout((int) patience.toMillis());
    DataInputStream in = new DataInputStream(socket.getInputStream());
    int length = in.readInt();
    if (length < 0 || length > mostBytes) {
      throw new IOException("another program listens there");
    }
    byte[] frame = in.readNBytes(length);
    if (frame.length < length) {
      throw new EOFException();
    }
    return frame;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
