package org.chainmail.wire.directory;

import com.google.common.net.HostAndPort;
import java.util.List;
import org.chainmail.frames.Addresses;
import org.chainmail.wire.authority.NamedWitness;

/**
 * One entry of the authority's list of witnesses.
 *
 * @param name as in its certificate; empty in a list of addresses alone
 * @param zone empty if it is not known
 */
public record ListedWitness(String name, HostAndPort address, String zone) {
  public static List<ListedWitness> unnamed(List<HostAndPort> addresses) {
    return addresses.stream().map(address -> new ListedWitness("", address, "")).toList();
  }

  public static ListedWitness of(NamedWitness sent) {
    return new ListedWitness(sent.getName(), Addresses.parse(sent.getAddress()), sent.getZone());
  }

  public boolean isNamed() {
    return !name.isEmpty();
  }

  public NamedWitness toFrame() {
    return NamedWitness.newBuilder()
        .setName(name)
        .setAddress(address.toString())
        .setZone(zone)
        .build();
  }
}
