package org.chainmail.frames.channel;

import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.chainmail.frames.identity.ServerName;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Trust;
import org.jspecify.annotations.Nullable;

/**
 * A device's end of one WebSocket to {@link Greeting#PATH}, with no I/O. Send {@link #hello}, then
 * pass every message to {@link #onMessage}. A close frame is not sealed, so its reason is only the
 * word of whoever is on the way. Not thread-safe.
 */
public final class Dialler {
  public sealed interface Event {}

  /** A message to send as it is. */
  public record Reply(byte[] message) implements Event {}

  /** From now on frames may be {@linkplain #seal sent}. */
  public record Admitted(ServerName server) implements Event {}

  public record Frame(byte[] frame) implements Event {}

  /** More of a long frame has come. */
  public record PartOfFrame() implements Event {}

  private final Trust trust;
  private final ServerRole role;
  private final @Nullable Signer signer;
  private final byte[] secret = new byte[SealedFrames.KEY_BYTES];

  private @Nullable Greeting greeting;
  private boolean admitted;

  /**
   * @param signer null to come as a guest
   * @param random must be secure
   */
  public Dialler(Trust trust, ServerRole role, @Nullable Signer signer, RandomGenerator random) {
    this.trust = trust;
    this.role = role;
    this.signer = signer;
    random.nextBytes(secret);
  }

  public byte[] hello() {
    return Greeting.hello(secret);
  }

  /** After a failure, close the socket. */
  public Event onMessage(byte[] message) throws Disconnect {
    if (greeting == null) {
      Greeting checked = check(message);
      greeting = checked;
      byte[] proof = Admission.prove(checked.challenge(), checked.server(), signer);
      return new Reply(checked.frames().seal(proof));
    }
    Optional<byte[]> frame = greeting.frames().take(message);
    if (frame.isEmpty()) {
      return new PartOfFrame();
    }
    if (admitted) {
      return new Frame(frame.get());
    }
    admitted = true;
    return new Admitted(greeting.server());
  }

  /** The message that carries a frame. Send them in the order in which they were sealed. */
  public byte[] seal(byte[] frame) {
    if (!admitted) {
      throw new IllegalStateException("the device has not been admitted");
    }
    return Objects.requireNonNull(greeting).frames().seal(frame);
  }

  /** For a host that seals and opens the frames itself, once the device has been admitted. */
  public SealedFrames frames() {
    return Objects.requireNonNull(greeting).frames();
  }

  private Greeting check(byte[] message) throws Disconnect {
    try {
      return Greeting.check(message, secret, role, trust);
    } catch (MalformedException e) {
      throw new Disconnect(Disconnect.Reason.MALFORMED, String.valueOf(e.getMessage()));
    } finally {
      Arrays.fill(secret, (byte) 0);
    }
  }
}
