package org.chainmail.wire.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The test's thread is the borrower. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LendableLoopsTest {
  private final LendableLoops loops = new LendableLoops("lendable", 1);
  private final LendableLoop loop = (LendableLoop) loops.next();

  @AfterEach
  void stop() {
    loops.onTurnsEnded();
    Transport.shutDown(loops);
  }

  @Test
  void theBorrowerServesSocketsAndTimersAndIsInTheLoopOnlyMeanwhile() throws Exception {
    CompletableFuture<Thread> reader = new CompletableFuture<>();
    try (Socket socket = connectToEcho(reader)) {
      borrow();
      socket.getOutputStream().write("dose".getBytes(US_ASCII));
      assertThat(runUntil(reader)).isEqualTo(Thread.currentThread());
      assertThat(socket.getInputStream().readNBytes(4)).asString(US_ASCII).isEqualTo("dose");
      assertThat(runUntil(loop.schedule(() -> loop.inEventLoop(), 5, MILLISECONDS))).isTrue();
      assertThat(loop.inEventLoop()).isFalse();
    }
  }

  @Test
  void whatWaitedForTheBorrowerRunsOnceItStops() throws Exception {
    borrow();
    Future<Thread> runner = loop.submit(Thread::currentThread);
    loops.onTurnsEnded();
    assertThat(runner.get(30, SECONDS)).isNotEqualTo(Thread.currentThread());
  }

  @Test
  void aStallLeavesTheLoopToItsOwnThread() throws Exception {
    borrow();
    loop.execute(
        () -> {
          ThreadMXBean threads = ManagementFactory.getThreadMXBean();
          long untilNanos = threads.getCurrentThreadCpuTime() + 20 * SpareTime.STALL_NANOS;
          while (threads.getCurrentThreadCpuTime() < untilNanos) {
            Thread.onSpinWait();
          }
        });
    loops.onTurn(System.nanoTime());
    Future<Thread> runner = loop.submit(Thread::currentThread);
    loops.onTurn(System.nanoTime());
    assertThat(runner.get(30, SECONDS)).isNotEqualTo(Thread.currentThread());
  }

  @Test
  void tasksKeepTheirOrderWhileTheLoopChangesHands() throws Exception {
    List<Integer> ran = new ArrayList<>();
    int posted = 0;
    for (int round = 0; round < 500; round++) {
      borrow();
      for (int i = 0; i < 20; i++) {
        int number = posted++;
        loop.execute(() -> ran.add(number));
        if (i == 10) {
          loop.giveBack();
        } else {
          loop.runBorrowed();
        }
      }
    }
    assertThat(runUntil(loop.submit(() -> List.copyOf(ran))))
        .isEqualTo(IntStream.range(0, posted).boxed().toList());
  }

  @Test
  void aLentLoopShutsDown() throws Exception {
    borrow();
    runUntil(loops.shutdownGracefully(0, 5, SECONDS));
    assertThat(loops.isTerminated()).isTrue();
  }

  private void borrow() throws Exception {
    while (!runUntil(loop.submit(Thread::currentThread)).equals(Thread.currentThread())) {
      Thread.onSpinWait();
    }
  }

  private <T> T runUntil(Future<T> result) throws Exception {
    while (!result.isDone()) {
      loop.runBorrowed();
      Thread.onSpinWait();
    }
    return result.get();
  }

  private Socket connectToEcho(CompletableFuture<Thread> reader) throws IOException {
    ChannelInitializer<Channel> echo =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            channel.pipeline().addLast(new Echo(reader));
          }
        };
    Channel listener =
        Transport.bind(
            Transport.server(loops, 1).childHandler(echo), Transport.address("127.0.0.1", 0));
    InetSocketAddress address = (InetSocketAddress) listener.localAddress();
    return new Socket(address.getAddress(), address.getPort());
  }

  private static final class Echo extends ChannelInboundHandlerAdapter {
    private final CompletableFuture<Thread> reader;

    Echo(CompletableFuture<Thread> reader) {
      this.reader = reader;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      var _ = context.writeAndFlush(bytes);
      reader.complete(Thread.currentThread());
    }
  }
}
