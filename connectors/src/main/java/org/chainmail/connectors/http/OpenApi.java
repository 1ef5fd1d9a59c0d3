package org.chainmail.connectors.http;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CaseFormat;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.chainmail.client.Refusal;
import org.chainmail.client.content.Caution;
import org.chainmail.client.events.Event;
import org.chainmail.connectors.pipe.PipeRequest;
import org.chainmail.connectors.text.Wording;
import org.chainmail.wire.Release;

/**
 * Makes the OpenAPI document from the routes, the request's types and the lists of causes. The
 * resource adds words, and the shapes of answers, against which tests check every answer.
 */
final class OpenApi {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final ObjectNode document;
  private final JsonNode fields;
  private final ObjectNode schemas;
  private final List<BeanPropertyDefinition> properties =
      JSON.getDeserializationConfig()
          .introspect(JSON.constructType(PipeRequest.class))
          .findProperties();

  private OpenApi() throws IOException {
    document =
        (ObjectNode)
            JSON.readTree(Resources.toByteArray(Resources.getResource(OpenApi.class, "api.json")));
    fields = document.remove("x-fields");
    schemas = document.withObject("/components/schemas");
  }

  static ObjectNode document() {
    try {
      return new OpenApi().complete();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ObjectNode complete() {
    document.withObject("/info").put("version", Release.NAME);
    Route.ALL.forEach(this::add);
    ObjectNode events =
        add(HttpApi.EVENTS, "get", "events", "Read events after a position", "Events");
    events.put("description", "Needs the scope " + Route.READ + ".");
    parameter(events, "query", "after")
        .put("required", true)
        .putObject("schema")
        .put("type", "string");
    number(events, "limit", 1, HttpApi.MOST_EVENTS, HttpApi.USUAL_EVENTS);
    number(events, "wait", 0, HttpApi.LONGEST_WAIT_SECONDS, 0);
    add(
        HttpApi.HEALTH,
        "get",
        "health",
        "Say whether the device and its webhook are working",
        "Health");
    for (Caution.Plain mark : Caution.Plain.values()) {
      schemas
          .withObject("/Message/properties")
          .putObject(Wording.name(mark))
          .put("type", "boolean")
          .put("description", "Only if it applies: " + mark.phrase(Long::toString));
    }
    listIn("/Error/properties/cause", Stream.of(Problem.values()));
    listIn("/Outcome/properties/reason", Stream.of(Refusal.values()));
    listIn("/Event/properties/kind", Stream.of(Event.Kind.values()).filter(Event.Kind::warns));
    return document;
  }

  /** In words, since a generated client would fail on a value that a later release adds. */
  private void listIn(String property, Stream<? extends Enum<?>> values) {
    ObjectNode schema = schemas.withObject(property);
    String list = values.map(Wording::name).collect(Collectors.joining(", ", " So far: ", "."));
    schema.put("description", schema.get("description").asText() + list);
  }

  private void add(Route route) {
    String name = CaseFormat.LOWER_UNDERSCORE.to(CaseFormat.LOWER_CAMEL, route.op().toString());
    ObjectNode operation = add(route.path(), "post", name, route.summary(), route.answer());
    operation.put("description", "Needs the scope " + String.join(" or ", route.scopes()) + ".");
    if (route.takesKey()) {
      parameter(operation, "header", Call.KEY)
          .put("required", true)
          .putObject("schema")
          .put("type", "string")
          .put("minLength", 1)
          .put("maxLength", Call.KEY_CHARS);
    }
    if (!route.fields().isEmpty()) {
      String body = CaseFormat.LOWER_CAMEL.to(CaseFormat.UPPER_CAMEL, name) + "Request";
      describeBody(route, schemas.putObject(body));
      holding(operation.putObject("requestBody").put("required", true), body);
    }
    if (List.of(Route.OUTCOME, Route.ALERT).contains(route.answer())) {
      respond(
          operation, "202", "Pending: it may yet be saved. Repeat the request.", route.answer());
    }
    if (route.answer().equals(Route.OUTCOME)) {
      respond(operation, "409", "Refused: it can never be saved.", route.answer());
    }
  }

  private ObjectNode add(String path, String method, String name, String summary, String answer) {
    ObjectNode operation = document.withObject("/paths").putObject(path).putObject(method);
    operation.put("operationId", name).put("summary", summary).putArray("tags").add("chainmail");
    respond(operation, "200", "Done.", answer);
    respond(operation, "default", "An error. From 500 up, repeat the request.", "Error");
    return operation;
  }

  private void describeBody(Route route, ObjectNode schema) {
    schema.put("type", "object").put("additionalProperties", false);
    if (!route.required().isEmpty()) {
      ArrayNode required = schema.putArray("required");
      route.required().forEach(required::add);
    }
    for (String name : route.fields()) {
      JavaType type =
          properties.stream()
              .filter(it -> it.getName().equals(name))
              .findAny()
              .orElseThrow()
              .getPrimaryType();
      ObjectNode field = schema.withObject("/properties").putObject(name);
      describe(type, field).put("description", fields.required(name).asText());
      if (name.equals("file_data")) {
        field.put("format", "byte");
      }
    }
  }

  private static ObjectNode describe(JavaType type, ObjectNode schema) {
    return switch (type.getRawClass().getSimpleName()) {
      case "String" -> schema.put("type", "string");
      case "boolean", "Boolean" -> schema.put("type", "boolean");
      case "long", "Long" -> schema.put("type", "integer").put("format", "int64");
      case "List" ->
          schema
              .put("type", "array")
              .set("items", describe(type.getContentType(), JSON.createObjectNode()));
      default -> throw new IllegalStateException("no schema for " + type);
    };
  }

  private ObjectNode parameter(ObjectNode operation, String where, String name) {
    return operation
        .withArray("/parameters")
        .addObject()
        .put("name", name)
        .put("in", where)
        .put("description", fields.required(where + " " + name).asText());
  }

  private void number(ObjectNode operation, String name, int least, int most, int usual) {
    parameter(operation, "query", name)
        .putObject("schema")
        .put("type", "integer")
        .put("minimum", least)
        .put("maximum", most)
        .put("default", usual);
  }

  private static void respond(ObjectNode operation, String status, String meaning, String schema) {
    holding(
        operation.withObject("/responses").putObject(status).put("description", meaning), schema);
  }

  private static void holding(ObjectNode body, String schema) {
    body.putObject("content")
        .putObject("application/json")
        .putObject("schema")
        .put("$ref", "#/components/schemas/" + schema);
  }
}
