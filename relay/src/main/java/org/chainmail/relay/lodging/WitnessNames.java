package org.chainmail.relay.lodging;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.chainmail.wire.directory.ListedWitness;

/**
 * Witnesses are counted by address, so each address must stand for a witness of its own. A stale
 * host name can lead to another one. For one thread.
 */
final class WitnessNames {
  private final Supplier<List<ListedWitness>> listed;

  /** The certified name under which each address counts, also once its link has ended. */
  private final BiMap<String, String> counted = HashBiMap.create();

  WitnessNames(Supplier<List<ListedWitness>> listed) {
    this.listed = listed;
  }

  /** Counts the witness under the address at which it answered, or gives the reason not to. */
  Optional<String> admit(String address, String name) {
    counted.remove(address);
    Optional<String> refusal =
        contradiction(address, name)
            .or(
                () ->
                    Optional.ofNullable(counted.inverse().get(name))
                        .map(other -> "it leads to %s, as %s does".formatted(name, other)));
    if (refusal.isEmpty()) {
      counted.put(address, name);
    }
    return refusal;
  }

  /** Forgets the addresses that are gone, or that are now listed for another witness. */
  void retain(Collection<String> addresses) {
    counted.keySet().retainAll(addresses);
    counted.entrySet().removeIf(it -> contradiction(it.getKey(), it.getValue()).isPresent());
  }

  boolean counts(String address) {
    return counted.containsKey(address);
  }

  /** As listed or as last certified, and otherwise the address. */
  String nameOf(String address) {
    return listed.get().stream()
        .filter(it -> it.isNamed() && it.address().toString().equals(address))
        .map(ListedWitness::name)
        .findFirst()
        .orElse(counted.getOrDefault(address, address));
  }

  private Optional<String> contradiction(String address, String name) {
    return listed.get().stream()
        .filter(it -> it.isNamed() && it.address().toString().equals(address))
        .filter(it -> !it.name().equals(name))
        .map(it -> "it leads to %s, and is listed for %s".formatted(name, it.name()))
        .findFirst();
  }
}
