package org.chainmail.app.http;

import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.chainmail.page.Problem;
import org.chainmail.page.Reply;
import org.jspecify.annotations.Nullable;

/** The page's own files and its template library, from the class path. They hold no secret. */
final class PageFiles {
  private static final String PAGE = "/org/chainmail/page/files";
  private static final String THIS_HOST = "/org/chainmail/app/files";
  private static final String LIBRARY = "/META-INF/resources/webjars/lit-html/3.3.1";

  /** No dot but the last, so a path cannot climb out of its folder. */
  private static final Pattern FILE = Pattern.compile("[a-z/-]+\\.(html|js|css|svg)");

  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html", "js", "text/javascript", "css", "text/css", "svg", "image/svg+xml");

  private PageFiles() {}

  static void serve(String requested, Reply reply) throws IOException {
    String path = requested.equals("/") ? "/index.html" : requested;
    Matcher file = FILE.matcher(path);
    try (InputStream in = file.matches() ? open(path) : null) {
      if (in == null) {
        throw Problem.notFound("There is no such page.");
      }
      reply.last(200, TYPES.get(file.group(1)) + "; charset=utf-8", in.readAllBytes());
    }
  }

  private static @Nullable InputStream open(String path) {
    if (path.startsWith("/lib/")) {
      return PageFiles.class.getResourceAsStream(LIBRARY + path.substring("/lib".length()));
    }
    InputStream shared = PageFiles.class.getResourceAsStream(PAGE + path);
    return shared != null ? shared : PageFiles.class.getResourceAsStream(THIS_HOST + path);
  }
}
