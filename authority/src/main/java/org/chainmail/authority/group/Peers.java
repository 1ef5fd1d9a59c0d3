package org.chainmail.authority.group;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.chainmail.authority.hosts.HostMessage;
import org.chainmail.authority.hosts.HostReply;
import org.chainmail.authority.hosts.HostRequest;
import org.chainmail.consensus.Cluster;
import org.chainmail.frames.channel.Disconnect;

/** Calls between the authority's hosts, over the links that carry their log. Thread-safe. */
public final class Peers {
  /** More would hold up the log, which shares the link. */
  private static final long MOST_UNSENT_BYTES = 8 << 20;

  /** Well over the 20 s for which a follower's question is held. */
  public static final Duration USUAL_PATIENCE = Duration.ofMinutes(1);

  /** May block. */
  interface Handler {
    HostReply answer(String host, HostRequest request) throws IOException, InterruptedException;
  }

  private record Call(String host, CompletableFuture<HostReply> reply) {}

  private final Cluster cluster;
  private final Executor threads;
  private final Handler handler;
  private final Set<String> linked = ConcurrentHashMap.newKeySet();
  private final Map<Long, Call> calls = new ConcurrentHashMap<>();

  /** Starts anywhere, so that no reply to an earlier process is taken for one to this. */
  private final AtomicLong lastCall = new AtomicLong(new SecureRandom().nextLong(1L << 62));

  Peers(Cluster cluster, Executor threads, Handler handler) {
    this.cluster = cluster;
    this.threads = threads;
    this.handler = handler;
  }

  /** Tells a client to try another host. */
  public static Disconnect unavailable(String why) {
    return new Disconnect(Disconnect.Reason.UNAVAILABLE, why);
  }

  public static String describe(Exception failure) {
    Throwable cause = Throwables.getRootCause(failure);
    return cause instanceof TimeoutException
        ? "no answer came in time"
        : String.valueOf(cause.getMessage());
  }

  /** The other hosts that are heard. */
  public Set<String> linked() {
    return Set.copyOf(linked);
  }

  public CompletableFuture<HostReply> call(String host, HostRequest.Builder request) {
    return call(host, request, USUAL_PATIENCE);
  }

  /** Fails if the host cannot answer, or does not in time, or its link goes down. */
  public CompletableFuture<HostReply> call(
      String host, HostRequest.Builder request, Duration patience) {
    long number = lastCall.incrementAndGet();
    CompletableFuture<HostReply> reply = new CompletableFuture<>();
    calls.put(number, new Call(host, reply));
    var _ = reply.whenComplete((_, _) -> calls.remove(number));
    if (linked.contains(host) && hasRoom(host)) {
      send(host, HostMessage.newBuilder().setCall(number).setRequest(request));
    } else {
      reply.completeExceptionally(unavailable("the link to " + host + " is down or full"));
    }
    return reply.orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** It may be lost. */
  public void tellAll(HostRequest.Builder request) {
    linked.stream()
        .filter(this::hasRoom)
        .forEach(host -> send(host, HostMessage.newBuilder().setRequest(request)));
  }

  void onLinkUp(String host) {
    if (!host.equals(cluster.self())) {
      linked.add(host);
    }
  }

  void onLinkDown(String host) {
    linked.remove(host);
    calls.values().stream()
        .filter(call -> call.host.equals(host))
        .forEach(call -> call.reply.completeExceptionally(unavailable(host + " is not heard")));
  }

  void onMessage(String host, HostMessage message) {
    if (message.hasRequest()) {
      threads.execute(() -> serve(host, message));
      return;
    }
    Call call = calls.get(message.getCall());
    if (call != null && message.getReply().hasUnavailable()) {
      call.reply.completeExceptionally(unavailable(message.getReply().getUnavailable()));
    } else if (call != null) {
      call.reply.complete(message.getReply());
    }
  }

  private void serve(String host, HostMessage message) {
    HostReply reply;
    try {
      reply = handler.answer(host, message.getRequest());
    } catch (IOException | InterruptedException | RuntimeException e) {
      reply = refusal(String.valueOf(e.getMessage()));
    }
    if (message.getCall() != 0) {
      send(
          host,
          HostMessage.newBuilder()
              .setCall(message.getCall())
              .setReply(hasRoom(host) ? reply : refusal(cluster.self() + " is busy")));
    }
  }

  private static HostReply refusal(String why) {
    return HostReply.newBuilder().setUnavailable(why).build();
  }

  private boolean hasRoom(String host) {
    return cluster.unsentBytes(host) < MOST_UNSENT_BYTES;
  }

  private void send(String host, HostMessage.Builder message) {
    cluster.send(host, message.build().toByteArray());
  }
}
