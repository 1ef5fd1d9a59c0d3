package org.chainmail.page;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.content.Attachment;

/** What the page asks for. Every accessor throws a {@link Problem} that names what is wrong. */
public final class Request {
  /** The largest file, or photo of a code. */
  public static final int MOST_BYTES = Attachment.MAX_BYTES;

  private static final int JSON_BYTES = 1024 * 1024;

  private final String method;
  private final List<String> path;
  private final String query;
  private final byte[] body;

  /** The target is such as "people?text=ben". */
  public Request(String method, String target, byte[] body) {
    List<String> parts = Splitter.on('?').limit(2).splitToList(target);
    this.method = method;
    this.path = Splitter.on('/').splitToList(parts.getFirst());
    this.query = parts.size() > 1 ? parts.getLast() : "";
    this.body = body;
  }

  /** Such as "GET people" or "POST conversations/{id}/send". */
  public String route() {
    return method
        + " "
        + (hasId() ? path.getFirst() + "/{id}/" + path.getLast() : String.join("/", path));
  }

  /** The part of the path that stands for "{id}". */
  public String id() {
    return hasId() ? path.get(1) : "";
  }

  private boolean hasId() {
    return path.size() == 3;
  }

  public String text(String parameter) {
    return optionalText(parameter)
        .orElseThrow(() -> Problem.badRequest("The request lacks \"" + parameter + "\"."));
  }

  public Optional<String> optionalText(String parameter) {
    return Splitter.on('&').splitToList(query).stream()
        .filter(pair -> pair.startsWith(parameter + "="))
        .map(pair -> pair.substring(parameter.length() + 1))
        .map(value -> URLDecoder.decode(value, StandardCharsets.UTF_8))
        .findFirst();
  }

  public long number(String parameter) {
    Long number = Longs.tryParse(text(parameter));
    if (number == null) {
      throw Problem.badRequest("\"" + parameter + "\" must be a whole number.");
    }
    return number;
  }

  public byte[] bytes(int limit) {
    if (body.length > limit) {
      throw new Problem(413, "That is larger than the limit of " + (limit >> 20) + " MB.");
    }
    return body;
  }

  public Fields json() {
    return Fields.parse(new String(bytes(JSON_BYTES), StandardCharsets.UTF_8));
  }
}
