package org.chainmail.wire.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SharedLookupTest {
  private static final InetSocketAddress FOUND =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 7000);

  private final AtomicInteger asked = new AtomicInteger();
  private final CompletableFuture<Void> slowAnswer = new CompletableFuture<>();
  private volatile boolean known = true;
  private final HostLookup lookup =
      new HostLookup(
          host -> {
            if (host.equals("slow")) {
              asked.incrementAndGet();
              slowAnswer.join();
            }
            if (!known) {
              throw new UnknownHostException(host);
            }
            return List.of(FOUND.getAddress());
          });

  @Test
  void aCrowdOfDialsTakesOneLookupAndHoldsUpNoOtherName() throws Exception {
    var crowd = Stream.generate(() -> resolve("slow")).limit(200).toList();
    assertThat(resolve("other").get()).isEqualTo(FOUND);

    slowAnswer.complete(null);

    for (var dial : crowd) {
      assertThat(dial.get()).isEqualTo(FOUND);
    }
    assertThat(asked).hasValue(1);
  }

  @Test
  void aFailureReachesAllWhoWaitedAndIsNotRemembered() throws Exception {
    known = false;
    var crowd = List.of(resolve("slow"), resolve("slow"));
    slowAnswer.complete(null);
    for (var dial : crowd) {
      assertThat(dial.await().cause()).isInstanceOf(UnknownHostException.class);
    }

    known = true;

    assertThat(resolve("slow").get()).isEqualTo(FOUND);
  }

  private Future<InetSocketAddress> resolve(String host) {
    return lookup
        .getResolver(GlobalEventExecutor.INSTANCE)
        .resolve(InetSocketAddress.createUnresolved(host, FOUND.getPort()));
  }
}
