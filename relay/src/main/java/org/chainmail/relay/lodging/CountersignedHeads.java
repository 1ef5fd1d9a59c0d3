package org.chainmail.relay.lodging;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.chainmail.frames.LastHeadsFrames;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Revocation;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.Signed;
import org.chainmail.wire.witness.KeptDating;
import org.chainmail.wire.witness.LastHeads;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the authority countersign this node's heads at each revocation, since the witness may be down
 * or without its disk. The authority says which revocations are new enough.
 */
public final class CountersignedHeads {
  private static final Logger LOG = LoggerFactory.getLogger(CountersignedHeads.class);
  private static final int CLAIMS_PER_REQUEST = 512;

  /** For so long after it starts, a node's heads may be behind what it has stored. */
  private static final Duration STARTING = Duration.ofMinutes(1);

  private final long startedAtNanos;
  private final EventLoop loop;
  private final Function<AuthorityRequest.Builder, CompletableFuture<AuthorityReply>> authority;
  private final LastHeadsTeller teller;
  private final AtomicBoolean due = new AtomicBoolean();
  private final Set<Hash> begun = new HashSet<>();

  /** It waits for the disk, so it needs another loop than the teller's. */
  public CountersignedHeads(
      EventLoop loop,
      Function<AuthorityRequest.Builder, CompletableFuture<AuthorityReply>> authority,
      LastHeadsTeller teller) {
    this.loop = loop;
    this.authority = authority;
    this.teller = teller;
    startedAtNanos = loop.ticker().nanoTime();
  }

  /** On any thread. */
  public void onRevocation() {
    if (!due.getAndSet(true)) {
      loop.execute(
          () -> {
            due.set(false);
            ask(AuthorityRequest.newBuilder().setRecentRevocations(true), this::begin);
          });
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The timer ends with the loop.
  private void begin(List<ByteString> encoded) {
    List<Revocation> recent =
        encoded.stream().map(it -> Revocation.decode(it.toByteArray())).toList();
    begun.retainAll(Set.copyOf(Lists.transform(recent, Revocation::certificate)));
    List<Revocation> news =
        recent.stream().filter(it -> teller.knowsOf(it) && begun.add(it.certificate())).toList();
    Set<ByteString> asked = new HashSet<>();
    countersign(news, asked);
    long pause = LastHeadsTeller.SETTLED_MILLIS;
    boolean isStarting = loop.ticker().nanoTime() - startedAtNanos < STARTING.toNanos();
    long last = isStarting ? LastHeadsFrames.OPEN_FOR.toMillis() - pause : pause;
    for (long after = pause; after <= last; after += pause) {
      loop.schedule(() -> countersign(news, asked), after, TimeUnit.MILLISECONDS);
    }
  }

  private void countersign(List<Revocation> revocations, Set<ByteString> asked) {
    List<ByteString> claims = new ArrayList<>();
    for (Revocation revocation : revocations) {
      Lists.partition(teller.headsFor(revocation), LastHeadsFrames.CONVERSATIONS_PER_COPY).stream()
          .map(heads -> claimsOf(revocation, heads))
          .filter(asked::add)
          .forEach(claims::add);
    }
    for (List<ByteString> some : Lists.partition(claims, CLAIMS_PER_REQUEST)) {
      ask(
          AuthorityRequest.newBuilder().setCountersign(Signed.newBuilder().addAllRecords(some)),
          signatures -> keep(some, signatures));
    }
  }

  private static ByteString claimsOf(Revocation revocation, List<LastHeads.Item> heads) {
    KeptDating.Claims.Builder claims =
        KeptDating.Claims.newBuilder().setDevice(Protos.bytes(revocation.certificate()));
    for (LastHeads.Item item : heads) {
      claims
          .addPartsBuilder()
          .setConversation(item.getConversation())
          .getDatingBuilder()
          .addHeads(item.getHead());
    }
    return claims.build().toByteString();
  }

  private void keep(List<ByteString> claims, List<ByteString> signatures) {
    List<KeptDating> copies = new ArrayList<>();
    for (int i = 0; i < claims.size(); i++) {
      if (!signatures.get(i).isEmpty()) {
        copies.add(
            KeptDating.newBuilder()
                .setClaims(claims.get(i))
                .setSignature(signatures.get(i))
                .build());
      }
    }
    teller.keepAndTell(copies);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void ask(AuthorityRequest.Builder request, Consumer<List<ByteString>> then) {
    authority
        .apply(request)
        .whenComplete(
            (reply, failure) -> {
              if (reply == null) {
                LOG.warn("No heads were countersigned at a revocation: {}", failure.getMessage());
              } else {
                loop.execute(() -> then.accept(reply.getSigned().getRecordsList()));
              }
            });
  }
}
