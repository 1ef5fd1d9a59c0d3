package org.chainmail.witness;

import com.google.common.net.HostAndPort;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.directory.ListedWitness;

/** Follows the list and the level. It gives the same object until either changes. Thread-safe. */
final class CurrentOwnership implements Supplier<Ownership> {
  private static final String POSITION = "#";

  private final WitnessConfig config;
  private final String certifiedName;
  private final DirectoryState directory;
  private final Supplier<Optional<List<ListedWitness>>> authoritysList;
  private Optional<List<ListedWitness>> basis = Optional.empty();
  private Ownership current = Ownership.UNKNOWN;

  CurrentOwnership(
      WitnessConfig config,
      String certifiedName,
      DirectoryState directory,
      Supplier<Optional<List<ListedWitness>>> authoritysList) {
    this.config = config;
    this.certifiedName = certifiedName;
    this.directory = directory;
    this.authoritysList = authoritysList;
  }

  @Override
  public synchronized Ownership get() {
    // A directory that is still arriving may not show the level yet.
    Optional<List<ListedWitness>> now =
        directory
            .head()
            .filter(_ -> directory.whyLevelIsTooLow().isEmpty())
            .flatMap(_ -> authoritysList.get());
    if (now.isPresent() && !now.equals(basis)) {
      basis = now;
      current =
          now.get().stream().allMatch(ListedWitness::isNamed)
              ? new Ownership(now.get(), certifiedName)
              : byPosition(now.get());
    }
    return current;
  }

  /** Such a name passes to another witness when the list changes. */
  static boolean isOnlyAPosition(String name) {
    return name.startsWith(POSITION);
  }

  /** Among addresses alone, only its own settings say which one a witness is. */
  private Ownership byPosition(List<ListedWitness> unnamed) {
    List<HostAndPort> addresses =
        config.witnesses().isEmpty() ? List.of(unnamed.getFirst().address()) : config.witnesses();
    List<ListedWitness> numbered =
        IntStream.range(0, addresses.size())
            .mapToObj(at -> new ListedWitness(POSITION + at, addresses.get(at), ""))
            .toList();
    return new Ownership(numbered, numbered.get(config.partition()).name());
  }
}
