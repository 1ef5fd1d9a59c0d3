package org.chainmail.connectors.http;

import com.google.common.base.Throwables;
import com.google.common.primitives.Ints;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Device;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.events.Position;
import org.chainmail.connectors.operations.Caller;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.pipe.EventLines;
import org.chainmail.connectors.pipe.Op;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.protocol.MalformedException;
import org.chainmail.wire.http.HttpService;
import org.chainmail.wire.http.HttpService.Request;
import org.chainmail.wire.http.HttpService.Response;

/** A device's operations and events, over HTTP. */
public final class HttpApi implements HttpService.Handler {
  public static final List<String> SCOPES = List.of(Route.READ, Route.SEND, Route.MANAGE);

  static final String EVENTS = Route.PREFIX + "events";
  static final String HEALTH = Route.PREFIX + "health";
  static final String DOCUMENT = Route.PREFIX + "openapi.json";
  static final int USUAL_EVENTS = 100;
  static final int MOST_EVENTS = 1000;
  static final int LONGEST_WAIT_SECONDS = 60;

  /** Room for the largest file in base64 with line breaks, beside any text. */
  private static final int SEND_BYTES = Attachment.MAX_BYTES / 25 * 36;

  private final Caller action;
  private final Device device;
  private final Calls calls;
  private final EventLines events;
  private final Optional<Webhook> webhook;
  private final String document = OpenApi.document().toPrettyString();

  public HttpApi(Caller action, Device device, Optional<Webhook> webhook) {
    this.action = action;
    this.device = device;
    this.webhook = webhook;
    calls = new Calls(action, device);
    events = new EventLines(device);
  }

  @Override
  public int mostBodyBytes(String uri) {
    return uri.equals(Route.PREFIX + Op.SEND) ? SEND_BYTES : HttpService.LARGE_BODY_BYTES;
  }

  @Override
  public Response error(int status, String why) {
    Problem problem =
        switch (status) {
          case 400 -> Problem.BAD_REQUEST;
          case 401 -> Problem.BAD_TOKEN;
          case 413 -> Problem.TOO_LARGE;
          case 503 -> Problem.BUSY;
          default -> Problem.SERVER_ERROR;
        };
    return problem.response(Character.toUpperCase(why.charAt(0)) + why.substring(1) + ".");
  }

  @Override
  public Response answer(Request request) {
    try {
      return route(request);
    } catch (InterruptedException | ExecutionException | RuntimeException e) {
      return explain(e);
    }
  }

  private Response explain(Exception thrown) {
    Throwable failure = Throwables.getRootCause(thrown);
    Problem problem =
        switch (failure) {
          case Problem.Found found -> found.problem;
          case Position.Unknown _ -> Problem.UNKNOWN_POSITION;
          case CommandFailure _, MalformedException _ -> Problem.BAD_REQUEST;
          case ChainmailException _ -> Problem.NO_ANSWER;
          default -> throw new IllegalStateException(thrown);
        };
    return problem.response(String.valueOf(failure.getMessage()));
  }

  private Response route(Request request) throws InterruptedException, ExecutionException {
    QueryStringDecoder uri = new QueryStringDecoder(request.uri());
    String path = uri.rawPath();
    Route route = Route.BY_PATH.get(path);
    if (route == null && !List.of(EVENTS, HEALTH, DOCUMENT).contains(path)) {
      throw Problem.NO_SUCH_PATH.because("There is no such path. " + DOCUMENT + " lists them.");
    }
    String method = route == null ? "GET" : "POST";
    if (!request.method().equals(method)) {
      Response error = Problem.WRONG_METHOD.response(path + " takes " + method + ".");
      return new Response(error.status(), error.type(), error.body(), Map.of("Allow", method));
    }
    if (path.equals(EVENTS)) {
      requireScope(request, List.of(Route.READ));
      return events(parametersOf(uri));
    }
    if (!uri.rawQuery().isEmpty()) {
      throw Problem.BAD_REQUEST.because(path + " takes no query.");
    }
    if (route == null) {
      return Problem.json(200, path.equals(HEALTH) ? health() : document);
    }
    requireScope(request, route.scopes());
    return calls.answer(Call.of(route, request));
  }

  private static void requireScope(Request request, List<String> anyOf) {
    if (Collections.disjoint(request.scopes(), anyOf)) {
      throw Problem.LACKS_SCOPE.because(
          "That needs a token with the scope " + String.join(" or ", anyOf) + ".");
    }
  }

  private static Map<String, List<String>> parametersOf(QueryStringDecoder uri) {
    try {
      Map<String, List<String>> all = uri.parameters();
      if (all.containsKey("after")
          && Set.of("after", "limit", "wait").containsAll(all.keySet())
          && all.values().stream().allMatch(it -> it.size() == 1)) {
        return all;
      }
    } catch (IllegalArgumentException _) {
      // It is badly escaped.
    }
    throw Problem.BAD_REQUEST.because(
        "The query needs \"after\", which is \"start\" or a position. It may have \"limit\" and \"wait\".");
  }

  private Response events(Map<String, List<String>> query)
      throws InterruptedException, ExecutionException {
    Position after = Position.parse(query.getOrDefault("after", List.of()).getFirst());
    int limit = number(query, "limit", 1, MOST_EVENTS, USUAL_EVENTS);
    Duration wait = Duration.ofSeconds(number(query, "wait", 0, LONGEST_WAIT_SECONDS, 0));
    EventLines.Lines lines = events.after(after, limit, wait);
    List<JsonObject> all =
        lines.all().stream()
            .map(it -> EventJson.of(it).put("position", it.event().position()))
            .toList();
    return Problem.json(
        200,
        new JsonObject()
            .put("events", all)
            .put("position", lines.next())
            .put("online", device.isOnline()));
  }

  private static int number(
      Map<String, List<String>> query, String name, int least, int most, int usual) {
    List<String> given = query.get(name);
    Integer value = given == null ? Integer.valueOf(usual) : Ints.tryParse(given.getFirst());
    if (value == null || value < least || value > most) {
      throw Problem.BAD_REQUEST.because("\"%s\" is from %d to %d.".formatted(name, least, most));
    }
    return value;
  }

  private JsonObject health() {
    return new JsonObject()
        .put("user", action.user())
        .put("online", device.isOnline())
        .put("problem", device.connectionProblem().orElse(null))
        .put("webhook_position", webhook.map(Webhook::position).orElse(null))
        .put("webhook_problem", webhook.flatMap(Webhook::problem).orElse(null));
  }
}
