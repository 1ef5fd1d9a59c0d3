package org.chainmail.relay.lodging;

import com.google.common.collect.Iterables;
import com.google.common.net.HostAndPort;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.chainmail.consensus.peer.Panel;
import org.chainmail.wire.directory.DirectoryMirror;

/**
 * The witnesses that a node must reckon with. Its copy of the list may be older than a panel, so a
 * member that it has never seen listed is gone only once the authority has been asked. Thread-safe.
 */
final class CountedWitnesses {
  private final DirectoryMirror mirror;
  private final Set<String> accountedFor = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> strangersMetAtNanos = new ConcurrentHashMap<>();

  CountedWitnesses(DirectoryMirror mirror) {
    this.mirror = mirror;
  }

  void meet(Panel panel) {
    for (String member : Iterables.concat(panel.getMembersList(), panel.getFormerList())) {
      if (!accountedFor.contains(member)) {
        strangersMetAtNanos.putIfAbsent(member, System.nanoTime());
      }
    }
  }

  List<String> strangers() {
    return List.copyOf(strangersMetAtNanos.keySet());
  }

  /** Those on the list, and then the strangers. */
  List<String> all() {
    // Before the list is read, which is then at least as new.
    List<String> askedAbout =
        strangersMetAtNanos.entrySet().stream()
            .filter(met -> mirror.hasWitnessesAsOf(met.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    List<String> listed = mirror.witnesses().stream().map(HostAndPort::toString).toList();
    accountedFor.addAll(askedAbout);
    accountedFor.addAll(listed);
    strangersMetAtNanos.keySet().removeAll(accountedFor);
    return Stream.concat(listed.stream(), strangers().stream()).distinct().toList();
  }
}
