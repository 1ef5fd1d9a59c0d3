package org.chainmail.authority.group;

import com.google.common.net.HostAndPort;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.Settings;

/**
 * The authority's hosts.
 *
 * @param addresses where each listens for the others
 */
public record HostList(String self, Map<String, HostAndPort> addresses) {
  /** Empty for an authority on one host. */
  public static Optional<HostList> of(Settings settings) throws Settings.Mistake {
    if (!settings.has("hosts")) {
      return Optional.empty();
    }
    Map<String, HostAndPort> addresses = new HashMap<>();
    for (Settings each : settings.tables("hosts")) {
      each.allowOnly("name", "address");
      String name = each.string("name");
      if (MalformedException.orEmpty(() -> Optional.of(new UserId(name))).isEmpty()) {
        throw each.mistake("name", "must be fit for a login, such as \"authority2\"");
      }
      if (addresses.containsValue(each.address("address"))
          || addresses.put(name, each.address("address")) != null) {
        throw settings.mistake("hosts", "repeats the name or the address of " + name);
      }
    }
    if (addresses.size() != 3) {
      throw settings.mistake("hosts", "must list three, each as { name = ..., address = ... }");
    }
    if (!addresses.containsKey(settings.string("name"))) {
      throw settings.mistake("name", "must be one of the names under 'hosts'");
    }
    if (settings.addresses("advertise").isEmpty()) {
      throw settings.mistake("advertise", "must say where devices find each of the hosts");
    }
    return Optional.of(new HostList(settings.string("name"), Map.copyOf(addresses)));
  }

  public List<String> names() {
    return addresses.keySet().stream().sorted().toList();
  }

  public int ownPort() {
    return Objects.requireNonNull(addresses.get(self)).getPort();
  }
}
