package org.chainmail.connectors.http;

import java.util.Map;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.Wording;
import org.chainmail.wire.http.HttpService;

/** The causes of errors. Only after one from 500 up is the same request worth repeating. */
enum Problem {
  BAD_REQUEST(400),
  BAD_TOKEN(401),
  LACKS_SCOPE(403),
  NO_SUCH_PATH(404),
  WRONG_METHOD(405),
  UNKNOWN_POSITION(410),
  TOO_LARGE(413),
  KEY_REUSED(422),
  NOT_DONE(422),
  SERVER_ERROR(500),
  BUSY(503),
  NO_ANSWER(503);

  final int status;

  Problem(int status) {
    this.status = status;
  }

  /** Ends a request with an error. */
  static final class Found extends RuntimeException {
    private static final long serialVersionUID = 1;

    final Problem problem;

    private Found(Problem problem, String text) {
      super(text, null, false, false);
      this.problem = problem;
    }
  }

  Found because(String text) {
    return new Found(this, text);
  }

  HttpService.Response response(String text) {
    return json(status, new JsonObject().put("cause", Wording.name(this)).put("text", text));
  }

  static HttpService.Response json(int status, Object body) {
    return new HttpService.Response(status, "application/json", body.toString(), Map.of());
  }
}
