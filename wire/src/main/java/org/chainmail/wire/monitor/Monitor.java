package org.chainmail.wire.monitor;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.chainmail.wire.StolenTime;
import org.chainmail.wire.transport.Transport;

/**
 * A server's plain HTTP endpoint: {@code /metrics} for Prometheus, {@code /health} (200 while the
 * process answers), {@code /ready} (200, or 503 and the reason) and {@code /caught-up} (likewise,
 * but only once its replicas count again, so that another server may restart). It shares no thread
 * with the message path, so it answers when that is stuck, and a scrape delays no message.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The deadline covers a failed write or close.
public final class Monitor implements AutoCloseable {
  private static final Path PROCESS_STATUS = Path.of("/proc/self/status");

  static final int MOST_CONNECTIONS = 64;

  /** From the connection's start to the end of its one answer. */
  private static final Duration STAY = Duration.ofSeconds(10);

  private final PrometheusMeterRegistry registry;
  private final Supplier<Optional<String>> whyNotReady;
  private final Supplier<Optional<String>> whyBehind;
  private final EventLoopGroup loop = Transport.newGroup("monitor", 1);

  /** One at a time, and apart from the loop, so that a slow scrape delays no health check. */
  private final ExecutorService scrapes =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new ArrayBlockingQueue<>(MOST_CONNECTIONS),
          Thread.ofPlatform().daemon().name("scrape").factory(),
          new ThreadPoolExecutor.DiscardOldestPolicy());

  private int port;

  private Monitor(
      PrometheusMeterRegistry registry,
      Supplier<Optional<String>> whyNotReady,
      Supplier<Optional<String>> whyBehind) {
    this.registry = registry;
    this.whyNotReady = whyNotReady;
    this.whyBehind = whyBehind;
  }

  /** A registry that already reports the process's CPU time, memory and descriptors. */
  public static PrometheusMeterRegistry newRegistry(MeterFilter... filters) {
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    registry.config().meterFilter(new MetricHelp());
    List.of(filters).forEach(registry.config()::meterFilter);
    new ProcessorMetrics().bindTo(registry);
    new JvmMemoryMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
    Gauge.builder("process.resident.memory", Monitor::residentBytes)
        .description("The memory that this process has in RAM")
        .baseUnit("bytes")
        .register(registry);
    FunctionCounter.builder("system.cpu.stolen", StolenTime.class, _ -> StolenTime.secondsPerCpu())
        .description("Time that this virtual machine's average CPU has lost to its host")
        .baseUnit("seconds")
        .register(registry);
    return registry;
  }

  /**
   * Starts listening, for a server that is ready only once it has caught up.
   *
   * @param whyNotReady empty while the server can do its job
   */
  public static Monitor start(
      InetSocketAddress address,
      PrometheusMeterRegistry registry,
      Supplier<Optional<String>> whyNotReady)
      throws IOException {
    return start(address, registry, whyNotReady, Optional::empty);
  }

  /** For a node, which serves devices while its own replicas still catch up. */
  public static Monitor start(
      InetSocketAddress address,
      PrometheusMeterRegistry registry,
      Supplier<Optional<String>> whyNotReady,
      Supplier<Optional<String>> whyBehind)
      throws IOException {
    return start(address, registry, whyNotReady, whyBehind, STAY);
  }

  static Monitor start(
      InetSocketAddress address,
      PrometheusMeterRegistry registry,
      Supplier<Optional<String>> whyNotReady,
      Supplier<Optional<String>> whyBehind,
      Duration stay)
      throws IOException {
    Monitor monitor = new Monitor(registry, whyNotReady, whyBehind);
    try {
      monitor.listen(address, stay);
    } catch (IOException e) {
      monitor.close();
      throw new IOException("for metrics, " + e.getMessage(), e);
    }
    return monitor;
  }

  private void listen(InetSocketAddress address, Duration stay) throws IOException {
    ChannelInitializer<Channel> visit =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel socket) {
            socket.pipeline().addLast(new HttpServerCodec(), new Visit());
            Future<?> deadline =
                loop.schedule(() -> socket.close(), stay.toMillis(), TimeUnit.MILLISECONDS);
            socket.closeFuture().addListener(_ -> deadline.cancel(false));
          }
        };
    Channel listener =
        Transport.bind(Transport.server(loop, MOST_CONNECTIONS).childHandler(visit), address);
    port = ((InetSocketAddress) listener.localAddress()).getPort();
  }

  public int port() {
    return port;
  }

  @Override
  public void close() {
    scrapes.shutdownNow();
    Transport.shutDown(loop);
  }

  /** Answers a connection's first request, and reads no more. */
  private final class Visit extends SimpleChannelInboundHandler<HttpRequest> {
    private boolean asked;

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
      if (!asked) {
        asked = true;
        context.channel().config().setAutoRead(false);
        answer(context.channel(), new QueryStringDecoder(request.uri()));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }

  private void answer(Channel socket, QueryStringDecoder target) {
    switch (target.path()) {
      case "/metrics" -> {
        List<String> names = target.parameters().getOrDefault("name", List.of());
        scrapes.execute(() -> reply(socket, 200, socket.isOpen() ? scrape(names) : ""));
      }
      case "/health" -> reply(socket, 200, "ok\n");
      case "/ready" -> reply(socket, whyNotReady.get());
      case "/caught-up" -> reply(socket, whyNotReady.get().or(whyBehind));
      default -> reply(socket, 404, "try /metrics, /health, /ready or /caught-up\n");
    }
  }

  private static void reply(Channel socket, Optional<String> problem) {
    reply(socket, problem.isEmpty() ? 200 : 503, problem.orElse("ready") + "\n");
  }

  /** {@code ?name=...} reads those metrics only, since some gauges walk a folder. */
  private String scrape(List<String> names) {
    return names.isEmpty() ? registry.scrape() : registry.scrape("text/plain", Set.copyOf(names));
  }

  private static void reply(Channel socket, int status, String text) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(status),
            Unpooled.copiedBuffer(text, StandardCharsets.UTF_8));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8");
    HttpUtil.setContentLength(response, response.content().readableBytes());
    HttpUtil.setKeepAlive(response, false);
    socket.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
  }

  /** Not a number where the system does not say. */
  private static double residentBytes() {
    try {
      return Files.readAllLines(PROCESS_STATUS).stream()
          .filter(line -> line.startsWith("VmRSS:"))
          .mapToDouble(line -> 1024 * Double.parseDouble(line.replaceAll("\\D", "")))
          .findAny()
          .orElse(Double.NaN);
    } catch (IOException e) {
      return Double.NaN;
    }
  }
}
