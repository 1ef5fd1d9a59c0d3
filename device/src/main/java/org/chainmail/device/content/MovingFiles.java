package org.chainmail.device.content;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.chainmail.client.store.Recent;
import org.chainmail.device.link.Requests;
import org.chainmail.device.step.Steps;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.relay.Failure;

/**
 * Copies a file into the successor before its message goes there. It may have been uploaded to an
 * earlier part, as when the message waited through a restore, and must not be erased with that.
 */
public final class MovingFiles {
  private static final long RETRY_MILLIS = 2000;
  private static final int REMEMBERED = 4096;

  private record Placed(ConversationId part, Hash digest) {}

  private final Steps steps;
  private final Requests requests;
  private final KeptChunks kept;
  private final Consumer<ConversationId> onProgress;
  private final Set<ConversationId> underWay = new HashSet<>();

  /** Those that need no more looking for. False for one that every part is known to lack. */
  private final Map<Placed, Boolean> settled = new Recent<>(REMEMBERED);

  public MovingFiles(
      Steps steps, Requests requests, KeptChunks kept, Consumer<ConversationId> onProgress) {
    this.steps = steps;
    this.requests = requests;
    this.kept = kept;
    this.onProgress = onProgress;
  }

  /** If not, copying is under way. */
  public boolean areIn(ConversationId part, List<ConversationId> others, List<Hash> digests) {
    Set<Hash> here = ImmutableSet.copyOf(Lists.transform(kept.of(part), KeptChunks.Kept::digest));
    Optional<Placed> lacking =
        digests.stream()
            .filter(digest -> !here.contains(digest))
            .map(digest -> new Placed(part, digest))
            .filter(chunk -> !settled.containsKey(chunk))
            .findFirst();
    if (lacking.isPresent() && underWay.add(part)) {
      Placed chunk = lacking.get();
      kept.data(chunk.digest)
          .ifPresentOrElse(
              data -> put(chunk, data),
              () -> fetch(chunk, Iterables.concat(List.of(part), others).iterator(), true));
    }
    return lacking.isEmpty();
  }

  /** Once {@link #areIn} is true. The next message that cites such a chunk looks again. */
  public boolean isAnyGone(ConversationId part, List<Hash> digests) {
    return digests.stream().filter(it -> settled.remove(new Placed(part, it), false)).count() > 0;
  }

  private void fetch(Placed chunk, Iterator<ConversationId> parts, boolean allLackIt) {
    if (!parts.hasNext()) {
      settled.put(chunk, !allLackIt);
      release(chunk.part);
      return;
    }
    ConversationId from = parts.next();
    requests.ask(
        from.shard(),
        Chunks.getting(from, chunk.digest),
        reply -> {
          byte[] data = reply.getChunk().getData().toByteArray();
          if (!reply.hasChunk() || !Hash.digest(data).equals(chunk.digest)) {
            fetch(
                chunk,
                parts,
                allLackIt && reply.getFailure().getReason() == Failure.Reason.NOT_FOUND);
          } else if (from.equals(chunk.part)) {
            settle(chunk);
          } else {
            put(chunk, data);
          }
        });
  }

  /** As a draft, so that the relay finds in time that it is cited. */
  private void put(Placed chunk, byte[] data) {
    requests.ask(
        chunk.part.shard(),
        Chunks.putting(chunk.part, data, /* draft= */ true),
        reply -> {
          if (reply.hasDone()) {
            kept.onSent(chunk.part, chunk.digest, data, steps.wallMillis());
            settle(chunk);
          } else {
            steps.task(() -> release(chunk.part)).in(steps.jittered(RETRY_MILLIS));
          }
        });
  }

  private void settle(Placed chunk) {
    settled.put(chunk, true);
    release(chunk.part);
  }

  private void release(ConversationId part) {
    underWay.remove(part);
    onProgress.accept(part);
  }
}
