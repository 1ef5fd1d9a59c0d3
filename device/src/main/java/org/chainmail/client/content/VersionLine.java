package org.chainmail.client.content;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.chainmail.client.Message;
import org.chainmail.protocol.Hash;
import org.jspecify.annotations.Nullable;

/** The versions of one message that a reader has, in their author's order of writing. */
final class VersionLine {
  /** What one version says, with the orders of {@link Version}. */
  record Said(Content content, long order, long fileOrder, long urgencyOrder) {
    /** {@code unstated} serves for all three orders of one that states none. */
    static Said of(Content content, long unstated) {
      return content
          .version()
          .map(version -> of(content, version))
          .orElseGet(() -> new Said(content, unstated, unstated, unstated));
    }

    private static Said of(Content content, Version version) {
      long order = Math.min(version.order(), Version.LAST_ORDER);
      return new Said(
          content,
          order,
          Math.min(version.fileOrder(), order),
          Math.min(version.urgencyOrder(), order));
    }
  }

  private record Ranked(Message message, Said said) {}

  private final Comparator<Message> alongTheChain;
  private final Map<Hash, Message> versions = new HashMap<>();

  /** Of every version that is known to exist, whether or not it is at hand. */
  private final Set<Hash> names = new HashSet<>();

  private @Nullable List<Ranked> ranked;

  VersionLine(Comparator<Message> alongTheChain) {
    this.alongTheChain = alongTheChain;
  }

  Set<Hash> names() {
    return names;
  }

  boolean holds(Message version) {
    return versions.containsKey(version.hash());
  }

  void add(Message version) {
    versions.put(version.hash(), version);
    ranked = null;
  }

  void absorb(VersionLine other) {
    names.addAll(other.names);
    other.versions.values().forEach(this::add);
  }

  List<Message> inOrder() {
    return ranked().stream().map(Ranked::message).toList();
  }

  List<Said> said() {
    return ranked().stream().map(Ranked::said).toList();
  }

  /** Empty if no version at hand is the first, or names it. */
  Optional<Citation> first() {
    return drafts().flatMap(it -> it.first().stream()).findFirst();
  }

  Optional<Citation> answers() {
    return drafts().flatMap(it -> it.answers().stream()).findFirst();
  }

  boolean holdsFirst() {
    return first().filter(it -> versions.containsKey(it.hash())).isPresent();
  }

  private Stream<Version> drafts() {
    return inOrder().stream().map(Version::after);
  }

  /**
   * With the file, urgency and lasting extensions of any version before it that its device did not
   * know of.
   */
  Message completed(Message version) {
    List<Said> through = new ArrayList<>();
    for (Ranked each : ranked()) {
      through.add(each.said);
      if (each.message.hash().equals(version.hash())) {
        Content own = each.said.content;
        Content whole =
            new Content(
                own.text(),
                latest(through, Said::urgencyOrder).content.urgent(),
                own.cites(),
                latest(through, Said::fileOrder).content.file(),
                own.version(),
                extensionsAfter(through.subList(0, through.size() - 1), own.extensions()));
        return whole.equals(own) ? version : version.saying(whole);
      }
    }
    return version;
  }

  /** The first withdrawal among a version and those that follow it. */
  Optional<Message> withdrawalOf(Message version) {
    boolean hasCome = !holds(version); // Then it is only named, by a version that follows it.
    for (Ranked each : ranked()) {
      hasCome |= each.message.hash().equals(version.hash());
      if (hasCome && each.said.content.isWithdrawn()) {
        return Optional.of(each.message);
      }
    }
    return Optional.empty();
  }

  /** As {@link #completed}, or with nothing in it if it has been withdrawn. */
  Message shown(Message version) {
    Message whole = completed(version);
    return withdrawalOf(version)
        .flatMap(_ -> whole.content())
        .map(it -> whole.saying(it.withdrawn()))
        .orElse(whole);
  }

  /**
   * A version's own choices, and under every other name the latest choice that lasts. None outlasts
   * a withdrawal, which itself keeps only the mentions, so that it reaches whom the message did.
   */
  static List<Extension> extensionsAfter(List<Said> earlier, List<Extension> own) {
    List<Extension> all = new ArrayList<>();
    for (Said said : earlier) {
      said.content.extensions().stream()
          .filter(Extension::lasting)
          .forEach(it -> all.add(it.keptAfter(said.order)));
    }
    all.addAll(own);
    for (Said said : earlier) {
      if (said.content.isWithdrawn()) {
        all.removeIf(it -> chosenAt(it) <= said.order);
      }
    }
    if (own.contains(Content.WITHDRAWN)) {
      all.removeIf(it -> it.lasting() && !it.name().equals(Mentions.NAME));
    }
    Map<String, Extension> byName = new TreeMap<>();
    for (Extension each : all) {
      byName.merge(each.name(), each, (one, next) -> chosenAt(next) >= chosenAt(one) ? next : one);
    }
    return List.copyOf(byName.values());
  }

  private static long chosenAt(Extension extension) {
    return extension.keptFrom().orElse(Long.MAX_VALUE);
  }

  /** The last of those that hold the latest choice. */
  static Said latest(List<Said> versions, ToLongFunction<Said> chosenAt) {
    return versions.stream()
        .reduce((one, next) -> chosenAt.applyAsLong(next) >= chosenAt.applyAsLong(one) ? next : one)
        .orElseThrow();
  }

  /** A correction that states no order comes after all that landed before it. */
  private List<Ranked> ranked() {
    if (ranked == null) {
      List<Ranked> all = new ArrayList<>();
      long highest = 0;
      for (Message message : versions.values().stream().sorted(alongTheChain).toList()) {
        Content content = message.content().orElse(Content.of(""));
        long unstated = content.corrects().isPresent() ? Math.max(highest, message.atMillis()) : 0;
        Said said = Said.of(content, unstated);
        highest = Math.max(highest, said.order);
        all.add(new Ranked(message, said));
      }
      all.sort(Comparator.comparingLong(each -> each.said.order));
      ranked = all;
    }
    return ranked;
  }
}
