package org.chainmail.client.content;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.chainmail.client.Message;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;

/**
 * Decides which version of a message is current. An original and all that correct it, directly or
 * through one another, are versions of one message, and the last on the chain stands.
 */
public final class Corrections {
  /** A hash names a message. The author is here so that only the author can correct it. */
  private record Name(UserId author, Hash hash) {}

  private final LongFunction<Optional<Message>> messageAt;
  private final Map<Name, NavigableMap<Long, Message>> versions = new HashMap<>();

  /** {@code messageAt} finds the originals, wherever they lie. */
  public Corrections(LongFunction<Optional<Message>> messageAt) {
    this.messageAt = messageAt;
  }

  /** In any order. The answers hold for a message once all that follow it have been added. */
  public void add(Message message) {
    List<Message> line = new ArrayList<>(List.of(message));
    Name name = nameOf(message);
    Optional<Citation> cited = corrected(message);
    if (cited.isEmpty()) {
      return;
    }
    while (cited.isPresent() && !versions.containsKey(name)) {
      name = new Name(message.author(), cited.get().hash());
      Optional<Message> earlier =
          messageAt
              .apply(cited.get().index())
              .filter(cited.get()::matches)
              .filter(it -> it.author().equals(message.author()));
      earlier.ifPresent(line::add);
      cited = earlier.flatMap(Corrections::corrected);
    }
    NavigableMap<Long, Message> all = versions.computeIfAbsent(name, _ -> new TreeMap<>());
    for (Message version : line) {
      all.put(version.index(), version);
      versions.put(nameOf(version), all);
    }
  }

  /** The version that stands in its place. Empty if it stands itself. */
  public Optional<Message> successorOf(Message message) {
    return Optional.ofNullable(versions.get(nameOf(message)))
        .map(all -> all.lastEntry().getValue())
        .filter(last -> last.index() > message.index());
  }

  /** The version that a correction replaced, which need not be the one that it cites. */
  public Optional<Message> predecessorOf(Message correction) {
    return Optional.ofNullable(versions.get(nameOf(correction)))
        .map(all -> all.lowerEntry(correction.index()))
        .map(Map.Entry::getValue);
  }

  private static Optional<Citation> corrected(Message message) {
    return message
        .content()
        .flatMap(Content::cites)
        .filter(cited -> cited.kind() == Citation.Kind.CORRECTION);
  }

  private static Name nameOf(Message message) {
    return new Name(message.author(), message.hash());
  }
}
