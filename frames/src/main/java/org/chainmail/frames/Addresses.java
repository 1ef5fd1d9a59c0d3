package org.chainmail.frames;

import com.google.common.base.CharMatcher;
import com.google.common.net.HostAndPort;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;

/** The {@code host:port} form that settings, invitations and frames share. */
public final class Addresses {
  private static final CharMatcher VISIBLE = CharMatcher.inRange('!', '~');

  private Addresses() {}

  public static HostAndPort parse(String text) {
    if (!VISIBLE.matchesAllOf(text)) {
      throw new MalformedException("an address is ASCII, with no spaces");
    }
    try {
      HostAndPort address = HostAndPort.fromString(text);
      if (address.getPortOrDefault(0) == 0 || address.getHost().isEmpty()) {
        throw notAnAddress(text);
      }
      return address;
    } catch (IllegalArgumentException e) {
      throw notAnAddress(text);
    }
  }

  /** A name or an IP address with no port. An IPv6 address loses any brackets. */
  public static String parseHost(String text) {
    boolean isIpv6 = !text.startsWith("[") && CharMatcher.is(':').countIn(text) > 1;
    try {
      return parse((isIpv6 ? "[" + text + "]" : text) + ":1").getHost();
    } catch (MalformedException e) {
      throw new MalformedException(
          "\"" + text + "\" is not a host's name or address, without a port");
    }
  }

  /**
   * A user's order of preference among nodes. By rendezvous hash, so that a user's devices meet on
   * one node, and a lost node's users spread evenly.
   */
  public static List<HostAndPort> rankedFor(UserId user, List<HostAndPort> addresses) {
    Map<Hash, HostAndPort> byScore = new TreeMap<>();
    for (HostAndPort address : addresses) {
      byScore.put(Hash.digest((user + " " + address).getBytes(StandardCharsets.UTF_8)), address);
    }
    return List.copyOf(byScore.values());
  }

  public static long fingerprint(List<HostAndPort> addresses) {
    return Hash.digest(
            addresses.stream()
                .map(HostAndPort::toString)
                .collect(Collectors.joining(" "))
                .getBytes(StandardCharsets.UTF_8))
        .a();
  }

  private static MalformedException notAnAddress(String text) {
    return new MalformedException("\"" + text + "\" is not of the form host:port");
  }
}
