package org.chainmail.lab.sim.world;

import io.netty.channel.AbstractEventLoopGroup;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A pool, whose threads take turns. It lasts as long as its process. */
public final class SimulatedThreads extends AbstractEventLoopGroup {
  private final List<SimulatedThread> threads = new ArrayList<>();
  private int turns;

  public SimulatedThreads(SimulatedProcess process, int count) {
    while (threads.size() < count) {
      threads.add(process.newThread(this));
    }
  }

  @Override
  public SimulatedThread next() {
    return threads.get(turns++ % threads.size());
  }

  @Override
  public Iterator<EventExecutor> iterator() {
    return List.<EventExecutor>copyOf(threads).iterator();
  }

  @Override
  public ChannelFuture register(Channel channel) {
    return next().register(channel);
  }

  @Override
  public ChannelFuture register(ChannelPromise promise) {
    return next().register(promise);
  }

  @Override
  @Deprecated
  @SuppressWarnings("InlineMeSuggester")
  public ChannelFuture register(Channel channel, ChannelPromise promise) {
    return register(promise);
  }

  @Override
  @Deprecated
  public void shutdown() {
    threads.forEach(SimulatedThread::stop);
  }

  @Override
  public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
    threads.forEach(SimulatedThread::stop);
    return terminationFuture();
  }

  @Override
  public Future<?> terminationFuture() {
    return threads.getFirst().terminationFuture();
  }

  @Override
  public boolean isShutdown() {
    return threads.getFirst().isShutdown();
  }

  @Override
  public boolean isShuttingDown() {
    return isShutdown();
  }

  @Override
  public boolean isTerminated() {
    return isShutdown();
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) {
    return isShutdown();
  }
}
