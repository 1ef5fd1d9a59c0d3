package org.chainmail.relay.store;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Kind;
import org.chainmail.storage.Changes;
import org.chainmail.wire.relay.Append;

/**
 * Lets one conversation be founded as the only one between two parties. Its founder is always one
 * of the two, so nobody can take the place of others.
 */
public final class SoleClaims {
  private SoleClaims() {}

  /** False if another came first. */
  static boolean claim(ChainStore store, Append run, Entry first, Changes changes) {
    if (rivalOf(store, run, first).isPresent()) {
      return false;
    }
    keyOf(run, first)
        .ifPresent(key -> changes.put(Table.SOLE, key, first.header().conversation().encode()));
    return true;
  }

  /** The id of the one that came first, unless this run knows of it and replaces it. */
  public static Optional<byte[]> rivalOf(ChainStore store, Append run, Entry first) {
    return keyOf(run, first)
        .map(key -> store.facts().get(Table.SOLE, key))
        .filter(held -> !Arrays.equals(held, run.getSole().getReplaces().toByteArray()));
  }

  /** Whether its shard was chosen before the cluster grew, so that a rival may be in another. */
  public static boolean isOutgrown(Append run, int shards) {
    int assumed = run.getSole().getShards();
    return assumed > 0 && assumed < shards;
  }

  private static Optional<byte[]> keyOf(Append run, Entry first) {
    if (!run.hasSole() || first.header().kind() != Kind.FOUND) {
      return Optional.empty();
    }
    Encoder key = Table.SOLE.key();
    Stream.of(first.sender().subject().name(), run.getSole().getOther())
        .sorted()
        .forEach(party -> key.hash(Hash.digest(party.getBytes(StandardCharsets.UTF_8))));
    return Optional.of(key.toBytes());
  }
}
