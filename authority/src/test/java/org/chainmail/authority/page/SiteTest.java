package org.chainmail.authority.page;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.SimpleFileServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.zip.GZIPInputStream;
import org.chainmail.frames.identity.TrustAnchor;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.authority.SiteSettings;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.transport.Transport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SiteTest {
  private static final Map<String, byte[]> PROGRAM =
      Map.of("index.html", "<p>ward".getBytes(UTF_8), "lib/core.wasm", new byte[5000]);

  private final TrustAnchor anchor = Issuer.generate().anchor();
  private final Site site = new Site(PROGRAM, anchor, SiteSettings.getDefaultInstance());
  private final HttpClient http = HttpClient.newHttpClient();

  @Test
  void theDigestCoversTheHospitalsKeyAndIsThatOfAListThatSha256sumReads(@TempDir Path folder)
      throws Exception {
    site.writeTo(folder);

    assertThat(Hash.digest(Files.readAllBytes(folder.resolve(Site.SUMS)))).isEqualTo(site.digest());
    assertThat(
            new ProcessBuilder("sha256sum", "--check", "--strict", Site.SUMS)
                .directory(folder.toFile())
                .start()
                .waitFor())
        .isZero();
    assertThat(
            new Site(PROGRAM, Issuer.generate().anchor(), SiteSettings.getDefaultInstance())
                .digest())
        .isNotEqualTo(site.digest());
    assertThatThrownBy(() -> site.writeTo(folder)).hasMessageContaining("not empty");
  }

  @Test
  void aCheckNamesEachFileThatAServerChangedOrLost() throws Exception {
    assertThat(differences(site.digest())).isEmpty();
    assertThat(differences(Hash.ZERO))
        .singleElement()
        .asString()
        .contains(site.digest().toString());

    site.files().put("index.html", "<script>".getBytes(UTF_8));
    site.files().remove("lib/core.wasm");

    assertThat(differences(site.digest()))
        .map(it -> it.replaceAll(".*:\\d+", ""))
        .containsExactly("/ is changed", "/index.html is changed", "/lib/core.wasm is missing");
  }

  @Test
  void filesAreTypedCompressedAndSentOnce() throws Exception {
    try (PageServer server = serve()) {
      HttpRequest.Builder request =
          HttpRequest.newBuilder(address(server).resolve("lib/core.wasm?x"))
              .header("Accept-Encoding", "br, gzip");
      HttpResponse<InputStream> first =
          http.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());

      assertThat(new GZIPInputStream(first.body()).readAllBytes()).hasSize(5000);
      assertThat(first.headers().firstValue("Content-Type")).contains("application/wasm");
      request.header("If-None-Match", first.headers().firstValue("ETag").orElseThrow());
      assertThat(http.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode())
          .isEqualTo(304);
    }
  }

  @Test
  void theSampleProxySetsTheSameHeaders() throws IOException {
    String nginx = Files.readString(Path.of("../deploy/nginx.conf"));
    PageServer.HEADERS.forEach(
        (name, value) ->
            assertThat(nginx).contains("add_header %s \"%s\";".formatted(name, value)));
  }

  @Test
  void aCheckLetsTheIndexLeadToItsFolderAndNamesAnyOtherRedirect(@TempDir Path folder)
      throws Exception {
    site.writeTo(folder);
    HttpServer server = HttpServer.create(Transport.address("127.0.0.1", 0), 0);
    server.createContext("/", SimpleFileServer.createFileHandler(folder));
    for (String moved : List.of("/index.html", "/lib/core.wasm")) {
      server.createContext(moved, HttpHandlers.of(301, Headers.of("Location", "/"), ""));
    }
    server.start();
    URI page = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/");
    try {
      assertThat(new SiteCheck(http, page).differencesFrom(site.digest()))
          .containsExactly(page + "lib/core.wasm is redirected to another address");
    } finally {
      server.stop(0);
    }
  }

  private List<String> differences(Hash digest) throws Exception {
    try (PageServer server = serve()) {
      return new SiteCheck(http, address(server)).differencesFrom(digest);
    }
  }

  private PageServer serve() throws IOException {
    return new PageServer(site, Transport.address("127.0.0.1", 0), Optional.empty());
  }

  private static URI address(PageServer server) {
    return URI.create("http://127.0.0.1:" + server.port() + "/");
  }
}
