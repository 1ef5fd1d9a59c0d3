package org.chainmail.scim;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import com.unboundid.scim2.common.Path;
import com.unboundid.scim2.common.exceptions.BadRequestException;
import com.unboundid.scim2.common.exceptions.ScimException;
import com.unboundid.scim2.common.messages.PatchOpType;
import com.unboundid.scim2.common.messages.PatchOperation;
import com.unboundid.scim2.common.utils.JsonUtils;
import com.unboundid.scim2.common.utils.SchemaUtils;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One operation of a PATCH, on one attribute. Entra and Okta also put several in the value of an
 * operation that has no path, and clear one by replacing it with null.
 */
record Edit(PatchOpType type, Path path, JsonNode value) {
  private static final String CORE = "urn:ietf:params:scim:schemas:core:2.0:";
  private static final int PATH_CHARS = 1024;

  static List<Edit> allIn(ObjectNode request) throws ScimException {
    if (!request.path("Operations").isArray()) {
      throw BadRequestException.invalidSyntax("a PATCH needs a list of Operations");
    }
    List<Edit> edits = new ArrayList<>();
    for (JsonNode operation : request.path("Operations")) {
      String op = Json.text(operation.path("op"), "op");
      PatchOpType type =
          Enums.getIfPresent(PatchOpType.class, Ascii.toUpperCase(op))
              .toJavaUtil()
              .orElseThrow(() -> BadRequestException.invalidSyntax("op is add, remove or replace"));
      String path = Json.text(operation.path("path"), "path");
      JsonNode value = operation.path("value");
      if (type != PatchOpType.REMOVE && value.isMissingNode()) {
        throw BadRequestException.invalidValue(op + " needs a value");
      }
      if (!path.isEmpty()) {
        edits.add(new Edit(type, pathOf(path), value));
      } else if (type != PatchOpType.REMOVE && value.isObject()) {
        edits.addAll(setting(type, value));
      } else {
        throw BadRequestException.noTarget(op + " needs a path");
      }
    }
    return edits;
  }

  /** One for each attribute of a whole resource. */
  static List<Edit> setting(PatchOpType type, JsonNode attributes) throws ScimException {
    List<Edit> edits = new ArrayList<>();
    for (Map.Entry<String, JsonNode> each : attributes.properties()) {
      if (SchemaUtils.isUrn(each.getKey()) && each.getValue().isObject()) {
        for (Map.Entry<String, JsonNode> inner : each.getValue().properties()) {
          edits.add(new Edit(type, pathOf(each.getKey() + ":" + inner.getKey()), inner.getValue()));
        }
      } else {
        edits.add(new Edit(type, pathOf(each.getKey()), each.getValue()));
      }
    }
    return edits;
  }

  static Path pathOf(String text) throws ScimException {
    if (text.length() > PATH_CHARS) {
      throw BadRequestException.invalidPath("a path is " + PATH_CHARS + " characters at most");
    }
    return Path.fromString(withoutCoreSchema(text));
  }

  /** An attribute of the core schema may be written in full. */
  static String withoutCoreSchema(String text) {
    return text.replaceAll("(?i)" + Pattern.quote(CORE) + "(User|Group):", "");
  }

  /** In lower case, with its schema if that is an extension. */
  static String attributeOf(Path path) {
    String name = path.isRoot() ? "" : path.getElement(0).getAttribute();
    return Ascii.toLowerCase(path.getSchemaUrn() == null ? name : path.getSchemaUrn() + ":" + name);
  }

  String attribute() {
    return attributeOf(path);
  }

  boolean clears() {
    return type == PatchOpType.REMOVE
        || Json.isAbsent(value)
        || (value.isContainer() && value.isEmpty() && type == PatchOpType.REPLACE);
  }

  /** For emails[type eq "work"].value, Entra says Add or Replace whether or not there is one. */
  void applyTo(ObjectNode resource) throws ScimException {
    boolean exists = JsonUtils.pathExists(path, resource);
    if (clears()) {
      if (exists) {
        PatchOperation.remove(path).apply(resource);
      }
    } else if (!(value.isContainer() && value.isEmpty())) {
      boolean picksOne = path.getElement(0).getValueFilter() != null;
      PatchOpType meant = !picksOne ? type : exists ? PatchOpType.REPLACE : PatchOpType.ADD;
      PatchOperation.create(meant, path, value).apply(resource);
    }
  }
}
