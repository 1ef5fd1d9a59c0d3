package org.chainmail.scim;

import com.google.common.base.CharMatcher;
import com.unboundid.scim2.common.exceptions.BadRequestException;
import com.unboundid.scim2.common.exceptions.ScimException;
import com.unboundid.scim2.common.utils.JsonUtils;
import java.text.Normalizer;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** JSON as SCIM reads it, in which the case of a name does not count. */
final class Json {
  private Json() {}

  static ObjectNode object() {
    return JsonUtils.getJsonNodeFactory().objectNode();
  }

  static ObjectNode parse(String text) throws ScimException {
    try {
      if (JsonUtils.getObjectReader().readTree(CharMatcher.is('\uFEFF').trimLeadingFrom(text))
          instanceof ObjectNode object) {
        return object;
      }
      throw BadRequestException.invalidSyntax("the body must be a JSON object");
    } catch (JacksonException e) {
      throw BadRequestException.invalidSyntax("the body is not JSON: " + e.getOriginalMessage());
    }
  }

  static boolean isAbsent(JsonNode value) {
    return value.isMissingNode() || value.isNull();
  }

  /** Empty if it is absent. A staff number may come as a number. */
  static String text(JsonNode value, String what) throws ScimException {
    if (value.isContainer() || value.isBoolean()) {
      throw BadRequestException.invalidValue(what + " must be text");
    }
    return isAbsent(value) ? "" : value.asString();
  }

  /** For a name that people will read. */
  static String tidy(JsonNode parent, String name) throws ScimException {
    String text = Normalizer.normalize(text(parent.path(name), name), Normalizer.Form.NFC);
    return CharMatcher.whitespace().trimAndCollapseFrom(text, ' ');
  }
}
