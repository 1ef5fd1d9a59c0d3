package org.chainmail.scim;

import com.unboundid.scim2.common.exceptions.BadRequestException;
import com.unboundid.scim2.common.exceptions.ScimException;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.Provided;
import org.chainmail.wire.directory.AuthorityClient;

/** The authority, which holds all that there is, with its answers in SCIM's terms. Thread-safe. */
final class Registry {
  /** Well below what the authority takes on one connection. */
  private static final int AT_ONCE = 64;

  private final AuthorityClient authority;
  private final Semaphore room = new Semaphore(AT_ONCE);

  Registry(AuthorityClient authority) {
    this.authority = authority;
  }

  Provided ask(AuthorityRequest.Builder request) throws ScimException {
    Provided answer = answerTo(request);
    return switch (answer.getProblem()) {
      case NONE, STALE -> answer;
      case UNKNOWN -> throw new ScimException(404, answer.getWhy());
      case CONFLICT ->
          throw new ScimException(409, BadRequestException.UNIQUENESS, answer.getWhy());
      case FORBIDDEN -> throw new ScimException(403, answer.getWhy());
      case INVALID, UNRECOGNIZED -> throw BadRequestException.invalidValue(answer.getWhy());
    };
  }

  private Provided answerTo(AuthorityRequest.Builder request) throws ScimException {
    room.acquireUninterruptibly();
    try {
      return authority.provided(request);
    } catch (IOException e) {
      throw new ScimException(
          503, null, "the authority has not confirmed it, so repeat it: " + e.getMessage(), e);
    } finally {
      room.release();
    }
  }
}
