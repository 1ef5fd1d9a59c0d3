package org.chainmail.wire.transport;

import com.google.common.collect.Iterables;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.PromiseCombiner;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Takes a listener's waiting sockets from the kernel, where nobody can pass a crowd, and lets them
 * begin their handshakes no faster than the busiest event loop comes round. Favoured addresses get
 * up to half of each turn.
 */
final class AcceptQueue extends ChannelInboundHandlerAdapter {

  static final int PER_TURN = 16;

  private final Predicate<Channel> isFavoured;
  private final int capacity;
  private final Queue<Channel> favoured = new ArrayDeque<>();
  private final Queue<Channel> others = new ArrayDeque<>();
  private boolean turnIsDue;

  AcceptQueue(Predicate<Channel> isFavoured, int capacity) {
    this.isFavoured = isFavoured;
    this.capacity = capacity;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context
        .channel()
        .config()
        .<DefaultMaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
        .maxMessagesPerRead(capacity);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel socket = (Channel) accepted;
    (isFavoured.test(socket) ? favoured : others).add(socket);
    context.channel().config().setAutoRead(waiting() < capacity);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (!turnIsDue) {
      takeTurn(context);
    }
    context.fireChannelReadComplete();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    // They have no event loop yet, on which to close them otherwise.
    Iterables.concat(Iterables.consumingIterable(favoured), Iterables.consumingIterable(others))
        .forEach(it -> it.unsafe().closeForcibly());
    context.fireChannelInactive();
  }

  private void takeTurn(ChannelHandlerContext context) {
    Set<EventLoop> loops = new HashSet<>();
    for (int i = 0; i < PER_TURN && waiting() > 0; i++) {
      boolean favours = others.isEmpty() || (i % 2 == 0 && !favoured.isEmpty());
      Channel socket = (favours ? favoured : others).remove();
      context.fireChannelRead(socket);
      loops.add(socket.eventLoop());
    }
    context.channel().config().setAutoRead(waiting() < capacity);
    turnIsDue = !loops.isEmpty();
    if (turnIsDue) {
      afterATurnOf(loops, context);
    }
  }

  /** Otherwise the crowd would only gather on the slowest loop, where nobody can pass it either. */
  private void afterATurnOf(Set<EventLoop> loops, ChannelHandlerContext context) {
    PromiseCombiner turns = new PromiseCombiner(context.executor());
    // Scheduled, so that each loop first serves its sockets.
    loops.forEach(loop -> turns.add(loop.schedule(() -> {}, 100, TimeUnit.MICROSECONDS)));
    turns.finish(context.executor().<Void>newPromise().addListener(_ -> takeTurn(context)));
  }

  private int waiting() {
    return favoured.size() + others.size();
  }
}
