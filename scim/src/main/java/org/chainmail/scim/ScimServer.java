package org.chainmail.scim;

import com.unboundid.scim2.common.exceptions.BadRequestException;
import com.unboundid.scim2.common.exceptions.ScimException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.http.HttpService;
import org.chainmail.wire.http.Tokens;
import org.chainmail.wire.transport.Tls;

/** Serves SCIM 2.0 over HTTP, as an operator of the authority. It stores nothing itself. */
public final class ScimServer implements AutoCloseable {
  /** A group of the whole staff fits. */
  private static final int BODY_BYTES = 6 << 20;

  private final HttpService service;

  /** Without TLS it listens only on loopback. {@code log} hears of what is refused. */
  public ScimServer(
      AuthorityClient authority, Path tokens, int port, Optional<Tls> tls, Consumer<String> log)
      throws IOException {
    Calls calls = new Calls(new Endpoints(authority), tls.isPresent(), log);
    service = new HttpService(calls, new Tokens(tokens, List.of()), port, tls);
  }

  /** On this machine. */
  public URI url() {
    return URI.create(service.url() + Endpoints.ROOT);
  }

  @Override
  public void close() {
    service.close();
  }

  private record Calls(Endpoints endpoints, boolean hasTls, Consumer<String> log)
      implements HttpService.Handler {
    @Override
    public HttpService.Response answer(HttpService.Request http) {
      boolean isSecure = hasTls || http.headers().contains("X-Forwarded-Proto", "https", true);
      String origin = (isSecure ? "https://" : "http://") + http.headers().get("Host", "localhost");
      try {
        String body =
            http.body()
                .orElseThrow(
                    () ->
                        BadRequestException.invalidSyntax(
                            "the body is cut short, or is not UTF-8"));
        return response(
            endpoints.answer(new Endpoints.Request(http.method(), http.uri(), origin, body)));
      } catch (ScimException e) {
        log.accept(
            "%s %s: %d, %s"
                .formatted(
                    http.method(), http.uri(), e.getScimError().getStatus(), e.getMessage()));
        return response(Endpoints.Answer.of(e));
      }
    }

    @Override
    public HttpService.Response error(int status, String why) {
      return response(Endpoints.Answer.of(new ScimException(status, why)));
    }

    @Override
    public int mostBodyBytes(String uri) {
      return BODY_BYTES;
    }

    private static HttpService.Response response(Endpoints.Answer answer) {
      Map<String, String> headers =
          answer
              .body()
              .filter(_ -> answer.status() == 201)
              .flatMap(it -> it.path("meta").path("location").stringValueOpt())
              .map(it -> Map.of("Location", it))
              .orElse(Map.of());
      String body = answer.body().map(Object::toString).orElse("");
      return new HttpService.Response(answer.status(), "application/scim+json", body, headers);
    }
  }
}
