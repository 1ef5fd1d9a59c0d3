package org.chainmail.connectors.text;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One line of {@code --json} output. Jackson's streaming layer loads far faster than its mapper.
 */
public final class JsonObject {
  private static final JsonFactory FACTORY = new JsonFactory();

  private final Map<String, @Nullable Object> fields = new LinkedHashMap<>();

  /** Numbers, booleans, collections and objects keep their type; all else becomes its string. */
  public JsonObject put(String name, @Nullable Object value) {
    fields.put(name, value);
    return this;
  }

  public @Nullable Object get(String name) {
    return fields.get(name);
  }

  /** A copy. */
  public JsonObject without(String name) {
    JsonObject rest = new JsonObject();
    rest.fields.putAll(fields);
    rest.fields.remove(name);
    return rest;
  }

  @Override
  public String toString() {
    StringWriter text = new StringWriter();
    try (JsonGenerator out = FACTORY.createGenerator(text)) {
      write(this, out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // A terminal would act on these, and a parser gives them back.
    return text.toString()
        .replace("\u200e", "\\u200e")
        .replace("\u200f", "\\u200f")
        .replace("\u061c", "\\u061c");
  }

  private static void write(@Nullable Object value, JsonGenerator out) throws IOException {
    switch (value) {
      case null -> out.writeNull();
      case Boolean truth -> out.writeBoolean(truth);
      case Number number -> out.writeNumber(number.toString());
      case Collection<?> items -> {
        out.writeStartArray();
        for (Object item : items) {
          write(item, out);
        }
        out.writeEndArray();
      }
      case JsonObject object -> write(object.fields, out);
      case Map<?, ?> object -> {
        out.writeStartObject();
        for (var field : object.entrySet()) {
          out.writeFieldName(field.getKey().toString());
          write(field.getValue(), out);
        }
        out.writeEndObject();
      }
      default -> out.writeString(value.toString());
    }
  }
}
