package org.chainmail.page;

import com.grack.nanojson.JsonArray;
import com.grack.nanojson.JsonObject;
import com.grack.nanojson.JsonParser;
import com.grack.nanojson.JsonParserException;
import com.grack.nanojson.JsonWriter;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Spans;
import org.chainmail.client.content.Patient;

/** A JSON object from the page. A refusal never quotes it, since it may hold a patient's data. */
public final class Fields {
  private final JsonObject object;

  private Fields(JsonObject object) {
    this.object = object;
  }

  public static Fields parse(String json) {
    try {
      return new Fields(JsonParser.object().from(json));
    } catch (JsonParserException e) {
      throw Problem.badRequest("The request is not a JSON object.");
    }
  }

  public String text(String name) {
    return optionalText(name).orElseThrow(() -> wrong(name, "text"));
  }

  public Optional<String> optionalText(String name) {
    return get(name).map(value -> asText(name, value));
  }

  public long number(String name) {
    return switch (object.get(name)) {
      case Integer number -> number;
      case Long number -> number;
      case null, default -> throw wrong(name, "a whole number");
    };
  }

  /** False if it is left out. */
  public boolean flag(String name) {
    if (get(name).orElse(false) instanceof Boolean flag) {
      return flag;
    }
    throw wrong(name, "true or false");
  }

  public List<String> texts(String name) {
    return list(name).stream().map(value -> asText(name, value)).toList();
  }

  /** None if it is left out. */
  List<String> optionalTexts(String name) {
    return get(name).isPresent() ? texts(name) : List.of();
  }

  public Optional<Fields> object(String name) {
    return get(name).map(value -> asObject(name, value));
  }

  /** None if it is left out. */
  List<Fields> objects(String name) {
    List<Object> all = get(name).isPresent() ? list(name) : List.of();
    return all.stream().map(value -> asObject(name, value)).toList();
  }

  Optional<Patient> patient() {
    return object("patient").map(it -> new Patient(it.text("name"), it.text("number")));
  }

  String toJson() {
    return JsonWriter.string(object);
  }

  /** None if it is left out. */
  public Spans spans(String name) {
    return Spans.of(
        objects(name).stream()
            .map(span -> new Spans.Span(span.number("from"), span.number("through")))
            .toList());
  }

  private Optional<Object> get(String name) {
    return Optional.ofNullable(object.get(name));
  }

  private List<Object> list(String name) {
    if (object.get(name) instanceof JsonArray list) {
      return list;
    }
    throw wrong(name, "a list");
  }

  private static String asText(String name, Object value) {
    if (value instanceof CharSequence text) {
      return text.toString();
    }
    throw wrong(name, "text");
  }

  private static Fields asObject(String name, Object value) {
    if (value instanceof JsonObject object) {
      return new Fields(object);
    }
    throw wrong(name, "an object");
  }

  private static Problem wrong(String name, String wanted) {
    return Problem.badRequest("\"" + name + "\" must be " + wanted + ".");
  }
}
