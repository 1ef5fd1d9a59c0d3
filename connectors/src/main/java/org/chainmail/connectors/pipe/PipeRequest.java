package org.chainmail.connectors.pipe;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.type.LogicalType;
import com.google.common.base.Strings;
import java.io.IOException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Patient;
import org.chainmail.connectors.operations.Alerting;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Messages;
import org.chainmail.device.queue.Address;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/** One request of a program. */
public record PipeRequest(
    @Nullable String ref,
    @Nullable String op,
    @Nullable String conversation,
    @Nullable String role,
    @Nullable String text,
    @Nullable String id,
    boolean urgent,
    boolean alert,
    @Nullable String then,
    @Nullable Long after,
    boolean strict,
    boolean feed,
    @Nullable Long seen,
    @Nullable Long reply,
    @Nullable Long correct,
    @Nullable String file,
    @JsonProperty("file_name") @Nullable String fileName,
    @JsonProperty("file_data") @Nullable String fileData,
    @Nullable Long expiry,
    @Nullable Long index,
    long from,
    @Nullable String title,
    @Nullable List<String> add,
    @Nullable List<String> remove,
    @Nullable Boolean admin,
    @Nullable List<String> mention,
    @Nullable String patient,
    @JsonProperty("patient_number") @Nullable String patientNumber,
    @Nullable List<String> roles,
    @Nullable String audience,
    @Nullable String until,
    @Nullable String cover,
    @Nullable String user,
    boolean all,
    @Nullable String position,
    @Nullable Map<String, @Nullable Long> positions) {

  private static final String NOT_AN_OBJECT = "A request is one JSON object, with each field once.";

  /** A number is never taken for words, since 2.50 would come out as "2.5". */
  private static final ObjectMapper JSON =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
                  .build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .withCoercionConfig(
              LogicalType.Textual,
              text ->
                  text.setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail))
          .withCoercionConfig(
              LogicalType.Integer,
              number -> number.setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail))
          .build();

  static PipeRequest parse(String line) {
    ObjectNode fields = objectIn(line);
    if (fields.path("ref").isNumber()) {
      fields.put("ref", refIn(line));
    }
    return of(fields);
  }

  /** The parser's own messages quote the input, which may be a patient's data. */
  public static ObjectNode objectIn(String json) {
    try {
      if (JSON.readTree(json) instanceof ObjectNode fields) {
        return fields;
      }
      throw new CommandFailure(NOT_AN_OBJECT);
    } catch (JsonProcessingException _) {
      throw new CommandFailure(NOT_AN_OBJECT);
    }
  }

  public static PipeRequest of(ObjectNode fields) {
    try {
      return JSON.treeToValue(fields, PipeRequest.class);
    } catch (JsonProcessingException e) {
      throw new CommandFailure(
          e instanceof JsonMappingException mapping && !mapping.getPath().isEmpty()
              ? "The field \"%s\" is unknown, or of the wrong type."
                  .formatted(mapping.getPath().getFirst().getFieldName())
              : NOT_AN_OBJECT);
    }
  }

  /** Of a line that may be cut short or otherwise broken, so that its error can repeat it. */
  static @Nullable String refIn(String line) {
    return fieldIn(line, "ref");
  }

  private static @Nullable String fieldIn(String line, String name) {
    try (JsonParser parser = JSON.createParser(line)) {
      parser.nextToken();
      while (parser.nextToken() == JsonToken.FIELD_NAME) {
        boolean isWanted = parser.currentName().equals(name);
        parser.nextToken();
        if (isWanted) {
          return parser.getValueAsString();
        }
        parser.skipChildren();
      }
      return null;
    } catch (IOException _) {
      return null;
    }
  }

  /** Of a line that may be broken in any way. Empty unless it is a tag that says where. */
  static Optional<Address> tagAddressIn(String line) {
    if (!"tag".equals(fieldIn(line, "op"))) {
      return Optional.empty();
    }
    return MalformedException.orEmpty(
            () ->
                Optional.ofNullable(fieldIn(line, "conversation"))
                    .<Address>map(id -> new Address.Part(ConversationId.parse(id))))
        .or(
            () ->
                Optional.ofNullable(fieldIn(line, "role"))
                    .map(name -> new Address.Role(name, Optional.empty())));
  }

  /** Only a message that cites no other is new. */
  Address address(boolean isNewMessage) {
    if (user != null && !isNewMessage) {
      throw new CommandFailure(
          "Only a new message can name a \"user\". Its outcome gives the \"conversation\" to name otherwise.");
    }
    if (user != null && (conversation != null || role != null)) {
      throw new CommandFailure(
          "A request names just one of \"user\", \"conversation\" and \"role\".");
    }
    if (role != null && conversation != null) {
      throw new CommandFailure("A request names a \"conversation\" or a \"role\", not both.");
    }
    if (user != null) {
      return new Address.Colleague(UserId.typed(user));
    }
    return role != null
        ? new Address.Role(role, Optional.empty())
        : new Address.Part(ConversationId.parse(required(conversation, "conversation")));
  }

  static List<UserId> users(@Nullable List<String> logins) {
    return logins == null
        ? List.of()
        : logins.stream().map(login -> UserId.typed(Strings.nullToEmpty(login))).toList();
  }

  Content words() {
    if (!alert && (then != null || after != null)) {
      throw new CommandFailure("\"then\" and \"after\" are for an \"alert\".");
    }
    Content words = Content.of(required(text, "text")).mentioning(users(mention));
    return alert
        ? words.asAlert(Alerting.terms(after == null ? null : Duration.ofSeconds(after), then))
        : words;
  }

  /** Of a file that comes in the request, and not from a path. */
  Optional<byte[]> fileBytes() {
    if ((fileName == null) != (fileData == null) || (file != null && fileName != null)) {
      throw new CommandFailure("\"file_name\" and \"file_data\" go together, in place of a path.");
    }
    try {
      return Optional.ofNullable(fileData)
          .map(it -> Base64.getDecoder().decode(it.replace("\n", "").replace("\r", "")));
    } catch (IllegalArgumentException _) {
      throw new CommandFailure("\"file_data\" is not base64.");
    }
  }

  Optional<Patient> about() {
    return Messages.patient(patient, patientNumber);
  }

  static <T> T required(@Nullable T value, String field) {
    if (value == null) {
      throw new CommandFailure("The request lacks \"" + field + "\".");
    }
    return value;
  }
}
