package org.chainmail.wire;

import java.net.URI;
import java.util.Objects;

/** Which web addresses are safe from the network. */
public final class Urls {
  private Urls() {}

  public static boolean isSecure(URI url) {
    return ("https".equals(url.getScheme()) && url.getHost() != null) || isLoopback(url);
  }

  /** Plain HTTP to the same machine. Browsers keep all names under {@code localhost} on it. */
  public static boolean isLoopback(URI url) {
    String host = Objects.requireNonNullElse(url.getHost(), "");
    return "http".equals(url.getScheme())
        && (host.equals("127.0.0.1")
            || host.equals("[::1]")
            || ("." + host).endsWith(".localhost"));
  }

  /** With the slash that people leave out, so that files resolve inside it. */
  public static URI asFolder(URI url) {
    return url.getPath().endsWith("/") ? url : url.resolve(url.getRawPath() + "/");
  }
}
