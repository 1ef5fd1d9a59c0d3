package org.chainmail.frames.channel;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.chainmail.protocol.Level;

/** Why a connection ended, or never began. A peer's reason is only that peer's word. */
public final class Disconnect extends IOException {
  private static final long serialVersionUID = 1;

  /** All that a WebSocket close frame can hold. */
  private static final int DETAIL_BYTES = 123;

  private static final String SUSPENSION = "this account is suspended";

  private static final CharMatcher UNPRINTABLE = CharMatcher.inRange(' ', '~').negate();

  /** Each has a WebSocket close code. */
  public enum Reason {
    CLOSED(1000),
    MALFORMED(1002),
    TOO_LARGE(1009),
    INTERNAL_ERROR(1011),
    /** The server cannot serve just now: try another. */
    UNAVAILABLE(1013),
    UNKNOWN_VERSION(4000),
    /** The certificate is not the authority's, or the proof of its key is bad. */
    NOT_CERTIFIED(4001),
    WRONG_ROLE(4002),
    REVOKED(4003),
    /** Past a limit on connections or rates. */
    BUSY(4004),
    TIMED_OUT(4005),
    /** The server's TLS certificate is not good for the role. */
    UNTRUSTED_SERVER(4006),
    /** The network or the peer's process failed. */
    LOST(4007),
    /** A sign-in at a shared PC has run out. */
    EXPIRED(4008),
    /** The program does not support the hospital's feature level. */
    OUTDATED(4009),
    /** Its user is shut out until that is undone. */
    SUSPENDED(4010);

    private final int code;

    Reason(int code) {
      this.code = code;
    }

    public int code() {
      return code;
    }

    private static Reason ofCode(int code) {
      return Arrays.stream(values()).filter(reason -> reason.code == code).findAny().orElse(CLOSED);
    }
  }

  private final Reason reason;

  public Disconnect(Reason reason, String detail) {
    super(detail);
    this.reason = reason;
  }

  /** Release 0.4.0 knows no such reason, and shows its user these words. */
  public static Disconnect outdated(Level active) {
    return new Disconnect(
        Reason.OUTDATED,
        "UPDATE CHAINMAIL on this device: the hospital now needs feature "
            + active
            + ". Your messages are kept");
  }

  public static Disconnect suspended() {
    return new Disconnect(Reason.SUSPENDED, SUSPENSION);
  }

  /** For a device, whose host gives it only the words with which a connection ended. */
  public static boolean tellsOfSuspension(String why) {
    return why.endsWith(SUSPENSION);
  }

  public Reason reason() {
    return reason;
  }

  public String detail() {
    return Objects.requireNonNull(getMessage());
  }

  /** An outcome and not a bug, so where it was made is of no use. */
  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }

  /** The detail, as a WebSocket close frame can carry it. */
  public String closeText() {
    String text = UNPRINTABLE.replaceFrom(detail(), '?');
    return text.substring(0, Math.min(text.length(), DETAIL_BYTES));
  }

  /** What a peer's WebSocket close frame says. */
  public static Disconnect fromClose(int code, String text) {
    return new Disconnect(Reason.ofCode(code), UNPRINTABLE.replaceFrom(text, '?'));
  }
}
