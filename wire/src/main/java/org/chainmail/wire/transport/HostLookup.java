package org.chainmail.wire.transport;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.netty.resolver.AbstractAddressResolver;
import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Looks up host names on threads of their own. Netty would do so on the event loop, where a name
 * server that does not answer holds up every connection that is already open. Netty also dials only
 * one address, so of several this gives the first that takes a connection.
 */
final class HostLookup extends AddressResolverGroup<InetSocketAddress> {
  static final HostLookup SYSTEM = new HostLookup(host -> List.of(InetAddress.getAllByName(host)));

  /** How long an address is tried alone, as in RFC 8305. */
  private static final Duration HEAD_START = Duration.ofMillis(250);

  private static final int PROBE_MILLIS = 10_000;

  /** May block. */
  interface Names {
    List<InetAddress> find(String host) throws UnknownHostException;
  }

  private final Names names;

  /** Reused, since starting a thread holds up the loop until the system has run the new one. */
  private final Executor threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("host-lookup").factory());

  /** Dials of one server share a lookup, so that a crowd of them takes one thread. */
  private final ListMultimap<InetSocketAddress, Promise<InetSocketAddress>> waiting =
      ArrayListMultimap.create();

  HostLookup(Names names) {
    this.names = names;
  }

  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
    return new AbstractAddressResolver<>(loop, InetSocketAddress.class) {
      @Override
      protected boolean doIsResolved(InetSocketAddress address) {
        return !address.isUnresolved();
      }

      @Override
      protected void doResolve(InetSocketAddress named, Promise<InetSocketAddress> found) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(named.getHostString());
        if (literal != null) {
          found.setSuccess(new InetSocketAddress(literal, named.getPort()));
        } else {
          joinLookup(named, found);
        }
      }

      @Override
      protected void doResolveAll(InetSocketAddress named, Promise<List<InetSocketAddress>> found) {
        throw new UnsupportedOperationException("a connection takes one address");
      }
    };
  }

  private synchronized void joinLookup(InetSocketAddress named, Promise<InetSocketAddress> found) {
    if (!waiting.containsKey(named)) {
      threads.execute(() -> lookUp(named));
    }
    waiting.put(named, found);
  }

  private synchronized List<Promise<InetSocketAddress>> takeWaiting(InetSocketAddress named) {
    return waiting.removeAll(named);
  }

  private void lookUp(InetSocketAddress named) {
    try {
      List<InetSocketAddress> all =
          Lists.transform(
              names.find(named.getHostString()), ip -> new InetSocketAddress(ip, named.getPort()));
      InetSocketAddress chosen = all.size() == 1 ? all.getFirst() : firstThatAnswers(all);
      takeWaiting(named).forEach(found -> found.trySuccess(chosen));
    } catch (ExecutionException e) {
      takeWaiting(named).forEach(found -> found.tryFailure(e.getCause()));
    } catch (UnknownHostException | InterruptedException | RuntimeException e) {
      takeWaiting(named).forEach(found -> found.tryFailure(e));
    }
  }

  private static InetSocketAddress firstThatAnswers(List<InetSocketAddress> all)
      throws ExecutionException, InterruptedException {
    List<Callable<InetSocketAddress>> probes = new ArrayList<>();
    CountDownLatch previous = new CountDownLatch(0);
    for (InetSocketAddress address : all) {
      CountDownLatch before = previous;
      CountDownLatch failed = new CountDownLatch(1);
      long latestMillis = HEAD_START.toMillis() * probes.size();
      probes.add(
          () -> {
            var _ = before.await(latestMillis, TimeUnit.MILLISECONDS);
            try (Socket probe = new Socket(Proxy.NO_PROXY)) {
              probe.connect(address, PROBE_MILLIS);
              return address;
            } catch (IOException e) {
              failed.countDown();
              throw e;
            }
          });
      previous = failed;
    }
    try (ExecutorService probing = Executors.newVirtualThreadPerTaskExecutor()) {
      return probing.invokeAny(probes);
    }
  }
}
