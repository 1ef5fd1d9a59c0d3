package org.chainmail.app.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.Optional;

/** One request from the page, and its answer. */
public final class Call {
  private static final int JSON_BYTES = 1024 * 1024;
  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .defaultPropertyInclusion(JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, null))
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .build();

  private final HttpExchange exchange;
  private final String id;

  Call(HttpExchange exchange, String id) {
    this.exchange = exchange;
    this.id = id;
  }

  /** The part of the path that stood for "{id}". */
  public String id() {
    return id;
  }

  public String text(String parameter) {
    return optionalText(parameter)
        .orElseThrow(() -> Problem.badRequest("The request lacks \"" + parameter + "\"."));
  }

  public Optional<String> optionalText(String parameter) {
    String query = Objects.toString(exchange.getRequestURI().getRawQuery(), "");
    return Splitter.on('&')
        .splitToStream(query)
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

  public byte[] bytes(int limit) throws IOException {
    InputStream body = exchange.getRequestBody();
    byte[] bytes = body.readNBytes(limit);
    if (body.read() >= 0) {
      throw new Problem(413, "That is larger than the limit of " + (limit >> 20) + " MB.");
    }
    return bytes;
  }

  public <T> T json(Class<T> type) throws IOException {
    try {
      T value = JSON.readValue(bytes(JSON_BYTES), type);
      if (value == null) {
        throw Problem.badRequest("The request is empty.");
      }
      return value;
    } catch (JsonProcessingException e) {
      // The parser's own message quotes the input, which may be a patient's data.
      throw Problem.badRequest("The request is not a valid " + type.getSimpleName() + ".");
    }
  }

  public static byte[] toJson(Object value) throws IOException {
    return JSON.writeValueAsBytes(value);
  }

  public void answer(Object value) throws IOException {
    answer(200, "application/json", toJson(value));
  }

  public void done() throws IOException {
    answer(true);
  }

  /** Never under the type that the sender gave, so that no browser will run it. */
  public void answerFile(byte[] bytes) throws IOException {
    answer(200, "application/octet-stream", bytes);
  }

  /** Begins an answer of unknown length. If the handler then fails, the page sees it cut short. */
  public OutputStream stream() throws IOException {
    exchange.getResponseHeaders().set("Content-Type", "application/octet-stream");
    exchange.sendResponseHeaders(200, 0);
    return exchange.getResponseBody();
  }

  void answer(int status, String type, byte[] bytes) throws IOException {
    exchange.getResponseHeaders().set("Content-Type", type);
    exchange.sendResponseHeaders(status, bytes.length == 0 ? -1 : bytes.length);
    exchange.getResponseBody().write(bytes);
  }
}
