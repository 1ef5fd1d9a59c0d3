package org.chainmail.lab.checker;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A record's format: one {@link Observation} a line, as JSON, with each device's events in order.
 */
public final class RecordFile {
  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .registerSubtypes(Observation.class.getDeclaredClasses())
          .addModule(new SimpleModule().addDeserializer(String.class, new SharedStrings()))
          .build();

  private RecordFile() {}

  public static String format(Observation event) {
    try {
      return JSON.writeValueAsString(event);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static Observation parse(String line) throws JsonProcessingException {
    return JSON.readValue(line, Observation.class);
  }

  /**
   * Reads a whole record. A line that does not parse is an error: skipping it could hide a loss.
   */
  public static List<Observation> read(Path file) throws IOException {
    List<Observation> events = new ArrayList<>();
    try (BufferedReader lines = Files.newBufferedReader(file)) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        events.add(parse(line));
      }
    } catch (JsonProcessingException e) {
      throw new IOException(
          "%s, line %d is not an event: %s"
              .formatted(file, events.size() + 1, e.getOriginalMessage()),
          e);
    }
    return events;
  }

  /** Millions of events repeat a few names and hashes, and the checker holds them all. */
  private static final class SharedStrings extends JsonDeserializer<String> {
    private final Interner<String> strings = Interners.newWeakInterner();

    @Override
    public String deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return strings.intern(parser.getText());
    }
  }
}
