package org.chainmail.authority.page;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.authority.web.WebTrust;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.Urls;

/** Compares what a web server gives with a digest. A server can still treat visitors unequally. */
public final class SiteCheck {
  private static final int MOST_BYTES = 32 << 20;
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final HttpClient http;
  private final URI page;

  public SiteCheck(HttpClient http, URI page) {
    this.http = http;
    this.page = Urls.asFolder(page);
  }

  /** Empty if every file is as the digest says. */
  public List<String> differencesFrom(Hash digest) throws IOException, InterruptedException {
    HttpResponse<byte[]> list = get(Site.SUMS);
    if (list.statusCode() != 200) {
      throw new IOException(list.uri() + absence(list));
    }
    byte[] sums = list.body();
    if (!Hash.digest(sums).equals(digest)) {
      return List.of("it lists other files, whose digest is " + Hash.digest(sums));
    }
    List<String> differences = new ArrayList<>();
    for (String line : new String(sums, UTF_8).lines().toList()) {
      List<String> parts = Splitter.on("  ").limit(2).splitToList(line);
      String path = parts.getLast();
      // People open the folder's own address, which a server may answer in another way.
      for (String asked : path.equals(Site.INDEX) ? List.of("", path) : List.of(path)) {
        HttpResponse<byte[]> found = get(asked);
        if (asked.equals(Site.INDEX) && leadsToFolder(found)) {
          continue;
        }
        if (found.statusCode() != 200) {
          differences.add(found.uri() + absence(found));
        } else if (!Hash.digest(found.body()).toString().equals(parts.getFirst())) {
          differences.add(found.uri() + " is changed");
        }
      }
    }
    return differences;
  }

  private boolean leadsToFolder(HttpResponse<?> response) {
    List<String> folder = List.of(page.toString(), page.getRawPath(), "./", ".");
    return isRedirect(response)
        && response.headers().firstValue("Location").filter(folder::contains).isPresent();
  }

  private static String absence(HttpResponse<?> response) {
    return isRedirect(response) ? " is redirected to another address" : " is missing";
  }

  private static boolean isRedirect(HttpResponse<?> response) {
    return response.statusCode() / 100 == 3;
  }

  private HttpResponse<byte[]> get(String path) throws IOException, InterruptedException {
    URI file = page.resolve(path);
    try {
      return http.send(
          HttpRequest.newBuilder(file).timeout(PATIENCE).build(),
          HttpResponse.BodyHandlers.limiting(HttpResponse.BodyHandlers.ofByteArray(), MOST_BYTES));
    } catch (IOException e) {
      throw new IOException("cannot fetch " + file + ": " + WebTrust.explain(e), e);
    }
  }
}
