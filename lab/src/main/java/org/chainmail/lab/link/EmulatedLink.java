package org.chainmail.lab.link;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import org.chainmail.lab.workload.Workload.LinkClass;
import org.chainmail.wire.transport.Route;
import org.jspecify.annotations.Nullable;

/**
 * One device's network: bandwidth, delay, jitter, stalls and silent drops, applied to the bytes
 * under TLS. Its connections must run on the ticker's loop, and every call must come from there.
 */
public final class EmulatedLink implements Route {
  private final Ticker ticker;
  private final LinkTiming timing;
  private final IntFunction<Detour> detours;
  private final long bornNanos = System.nanoTime();
  private final List<LinkHandler> connections = new ArrayList<>(2);
  private boolean cut;
  private int awaitedSends;
  private long bytesDown;
  private long lastReadNanos;
  private long lastDueDownNanos;
  private @Nullable LongConsumer nextUp;

  public EmulatedLink(LinkClass link, SplittableRandom random, Ticker ticker) {
    this(link, random, ticker, _ -> Detour.NONE);
  }

  /** {@code detours} is given the port of each server that is dialled. */
  public EmulatedLink(
      LinkClass link, SplittableRandom random, Ticker ticker, IntFunction<Detour> detours) {
    this.detours = detours;
    this.ticker = ticker;
    this.timing = new LinkTiming(link, random);
  }

  @Override
  public void prepare(Channel channel) {
    LinkHandler handler = new LinkHandler(this, ticker, channel);
    channel.pipeline().addLast(handler);
    connections.add(handler);
    channel.closeFuture().addListener(_ -> connections.remove(handler));
    if (cut) {
      handler.silence();
    }
  }

  /** The device stops reading and writing. Its peers see nothing, not even a close. */
  public void cut() {
    cut = true;
    connections.forEach(LinkHandler::silence);
  }

  /** Closes the connections that {@link #cut} left hanging. New ones work again. */
  public void restore() {
    if (cut) {
      cut = false;
      List.copyOf(connections).forEach(LinkHandler::abandon);
    }
  }

  /** Counts the device's unsettled sends. While there are any, it goes ahead of other devices. */
  public void countAwaited(int change) {
    awaitedSends += change;
  }

  boolean isAwaited() {
    return awaitedSends > 0;
  }

  /** All that the device has been sent, TLS included. */
  public long bytesDown() {
    return bytesDown;
  }

  /** When bytes were last read from one of its sockets. */
  public long lastReadNanos() {
    return lastReadNanos;
  }

  /** When those are due at the device. */
  public long lastDueDownNanos() {
    return lastDueDownNanos;
  }

  /** Is told when the next bytes that the device writes are due at their socket. */
  public void onNextUp(LongConsumer listener) {
    nextUp = nextUp == null ? listener : nextUp.andThen(listener);
  }

  void noteRead(long nowNanos, long dueNanos) {
    lastReadNanos = nowNanos;
    lastDueDownNanos = dueNanos;
  }

  void noteWrite(long dueNanos) {
    if (nextUp != null) {
      nextUp.accept(dueNanos);
      nextUp = null;
    }
  }

  Detour detourTo(SocketAddress server) {
    return server instanceof InetSocketAddress at ? detours.apply(at.getPort()) : Detour.NONE;
  }

  long arrivalUp(long nanoTime, int bytes) {
    return bornNanos + timing.up.arrival(nanoTime - bornNanos, bytes);
  }

  long arrivalDown(long nanoTime, int bytes) {
    bytesDown += bytes;
    return bornNanos + timing.down.arrival(nanoTime - bornNanos, bytes);
  }
}
