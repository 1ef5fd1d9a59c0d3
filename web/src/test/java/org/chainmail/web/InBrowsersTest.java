package org.chainmail.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.grack.nanojson.JsonArray;
import com.grack.nanojson.JsonParser;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.client.content.PhotosInBrowser;
import org.chainmail.web.compiler.Compiler;
import org.chainmail.web.compiler.SuiteWriter;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * TeaVM's library can be silently wrong, so the vectors and the tests also run as it compiles them.
 */
class InBrowsersTest {
  private static final Path DIR = Path.of("target", "suite").toAbsolutePath();
  private static final List<Method> TESTS = SuiteWriter.tests();

  @BeforeAll
  static void compile() throws Exception {
    Path compiled = DIR.resolve("compiled.js");
    Compiler.compile(Suite.class.getName(), compiled, SuiteWriter.class);
    Process bundler =
        new ProcessBuilder(
                "node_modules/.bin/esbuild",
                "src/test/host/suite.js",
                "--bundle",
                "--format=esm",
                "--log-level=error",
                "--outdir=" + DIR)
            .redirectErrorStream(true)
            .start();
    assertThat(bundler.getInputStream()).isEmpty();
  }

  @TestFactory
  Stream<DynamicTest> chromium() throws Exception {
    return run(
        TESTS.size(),
        "exec $(command -v chromium chromium-browser | head -1) --headless --disable-quic"
            + " --disable-background-networking --disable-component-update --no-first-run"
            + " $([ $(id -u) = 0 ] && echo --no-sandbox) --remote-debugging-port=0"
            + " --user-data-dir=\"$0\" \"$1\"");
  }

  @TestFactory
  Stream<DynamicTest> firefox() throws Exception {
    return run(
        TESTS.size(),
        "exec $(command -v firefox-esr firefox | head -1) --headless --profile \"$0\" \"$1\"");
  }

  /** Safari's engine has the smallest stack. The comparisons with a JVM are the first tests. */
  @TestFactory
  Stream<DynamicTest> webKit() throws Exception {
    String browser = "/usr/lib/*/webkit2gtk-4.1/MiniBrowser";
    assumeTrue(
        new ProcessBuilder("bash", "-c", "type xvfb-run " + browser).start().waitFor() == 0,
        "WebKitGTK is not installed, so this test is skipped.");
    return run(
        (int) TESTS.stream().filter(it -> it.getDeclaringClass() == AgreementWithJvm.class).count(),
        "XDG_DATA_HOME=$0 XDG_CACHE_HOME=$0 XDG_CONFIG_HOME=$0 exec xvfb-run --auto-servernum "
            + browser
            + " \"$1\"");
  }

  /** The command is given a new profile's folder, and the address to open. */
  private static Stream<DynamicTest> run(int count, String command) throws Exception {
    CompletableFuture<String> report = new CompletableFuture<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", exchange -> serve(exchange, count, report));
    server.start();
    String address = "http://127.0.0.1:%d/".formatted(server.getAddress().getPort());
    Process browser =
        new ProcessBuilder(
                "bash",
                "-c",
                command,
                Files.createTempDirectory(DIR, "profile").toString(),
                address)
            .redirectErrorStream(true)
            .redirectOutput(DIR.resolve("browser.log").toFile())
            .start();
    try {
      Thread.startVirtualThread(
          new FutureTask<>(
              () -> {
                browser.waitFor();
                return report.completeExceptionally(new IOException("no browser ran"));
              }));
      JsonArray failures = JsonParser.array().from(report.get(10, TimeUnit.MINUTES));
      return IntStream.range(0, count)
          .mapToObj(
              i ->
                  dynamicTest(
                      nameOf(i), () -> assertThat(failures.getString(i)).as(nameOf(i)).isEmpty()));
    } finally {
      browser.descendants().forEach(ProcessHandle::destroy);
      browser.destroy();
      server.stop(0);
    }
  }

  private static String nameOf(int test) {
    return TESTS.get(test).getDeclaringClass().getSimpleName() + "." + TESTS.get(test).getName();
  }

  private static void serve(HttpExchange exchange, int count, CompletableFuture<String> report)
      throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
    String path = exchange.getRequestURI().getPath();
    String answer =
        switch (path) {
          case "/suite.js" -> Files.readString(DIR.resolve("suite.js"));
          case "/ask" -> body.equals("count") ? "" + count : answer(body);
          case "/failures" -> String.valueOf(report.complete(body));
          default ->
              """
              <script>new Worker("suite.js", { type: "module" }).onerror =
                (error) => fetch("failures", { method: "POST", body: error.message })</script>
              """;
        };
    String type = path.endsWith(".js") ? "text/javascript" : "text/html";
    exchange.getResponseHeaders().set("Content-Type", type + "; charset=utf-8");
    exchange.sendResponseHeaders(200, 0);
    exchange.getResponseBody().write(answer.getBytes(StandardCharsets.UTF_8));
    exchange.close();
  }

  private static String answer(String question) throws IOException {
    if (question.endsWith(".json")) {
      return Files.readString(Path.of("..", "conformance", "vectors", question));
    }
    return switch (question) {
      case PhotosInBrowser.QUESTION -> PhotosInBrowser.answer();
      default -> AgreementWithJvm.answer(question);
    };
  }
}
