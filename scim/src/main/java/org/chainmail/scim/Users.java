package org.chainmail.scim;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.unboundid.scim2.common.exceptions.BadRequestException;
import com.unboundid.scim2.common.exceptions.ScimException;
import com.unboundid.scim2.common.messages.PatchOpType;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.FindProvided;
import org.chainmail.wire.authority.Profile;
import org.chainmail.wire.authority.Provided;
import org.chainmail.wire.authority.Provision;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * People. Every node keeps a copy of the directory, so only the attributes that Chainmail uses, or
 * that providers match by, are kept. Passwords, addresses and the rest are taken and dropped.
 */
record Users(Registry registry) implements Resources {
  static final String SCHEMA = "urn:ietf:params:scim:schemas:core:2.0:User";
  static final String ENTERPRISE = "urn:ietf:params:scim:schemas:extension:enterprise:2.0:User";

  private static final String NUMBER = Ascii.toLowerCase(ENTERPRISE + ":employeeNumber");
  private static final Set<String> KEPT =
      Set.of(
          "username",
          "externalid",
          "displayname",
          "name",
          "title",
          "active",
          "emails",
          NUMBER,
          Ascii.toLowerCase(ENTERPRISE + ":department"));
  private static final int MOST_TRIES = 20;

  static boolean keeps(String attribute) {
    return KEPT.contains(Ascii.toLowerCase(attribute));
  }

  @Override
  public String type() {
    return "User";
  }

  @Override
  public Page find(FindProvided.Builder which) throws ScimException {
    Provided found = registry.ask(AuthorityRequest.newBuilder().setFindProfiles(which));
    List<ObjectNode> users = new ArrayList<>();
    for (Profile profile : found.getProfilesList()) {
      users.add(shown(profile));
    }
    return new Page(users, found.getTotal());
  }

  @Override
  public Optional<FindProvided.Builder> lookupBy(String attribute, String value) {
    if (attribute.equals("username")) {
      return Optional.of(FindProvided.newBuilder().setName(value));
    }
    return Optional.of(FindProvided.newBuilder().setOtherKey(key(value)))
        .filter(_ -> Set.of("externalid", "emails", NUMBER).contains(attribute));
  }

  private static String key(String value) {
    return value.toLowerCase(Locale.ROOT);
  }

  @Override
  public ObjectNode create(ObjectNode given) throws ScimException {
    return shown(
        tell(wordOf(Json.object(), Edit.setting(PatchOpType.REPLACE, given), true)).getProfiles(0));
  }

  @Override
  public ObjectNode replace(String id, ObjectNode given) throws ScimException {
    return change(id, Edit.setting(PatchOpType.REPLACE, given), true);
  }

  @Override
  public Optional<ObjectNode> patch(String id, List<Edit> edits) throws ScimException {
    return Optional.of(change(id, edits, false));
  }

  /** Reads, edits and writes, again if another request came between. */
  private ObjectNode change(String id, List<Edit> edits, boolean afresh) throws ScimException {
    FindProvided.Builder one = FindProvided.newBuilder().setId(id).setLimit(1);
    for (int tries = 0; tries < MOST_TRIES; tries++) {
      Profile now =
          registry
              .ask(AuthorityRequest.newBuilder().setFindProfiles(one))
              .getProfilesList()
              .stream()
              .findAny()
              .orElseThrow(() -> new ScimException(404, "there is no such user"));
      ObjectNode user = afresh ? Json.object() : Json.parse(now.getAttributes());
      Provided answer =
          tell(wordOf(user, edits, now.getActive()).setUser(id).setVersion(now.getVersion()));
      if (answer.getProblem() != Provided.Problem.STALE) {
        return shown(answer.getProfiles(0));
      }
    }
    throw new ScimException(503, "other requests keep changing this user, so repeat it");
  }

  @Override
  public void delete(String id) throws ScimException {
    var _ = tell(Provision.newBuilder().setUser(id).setDeletes(true));
  }

  private Provided tell(Provision.Builder word) throws ScimException {
    return registry.ask(AuthorityRequest.newBuilder().setProvision(word));
  }

  /** Edits that say nothing of it leave someone as active as they were. */
  private static Provision.Builder wordOf(ObjectNode user, List<Edit> edits, boolean wasActive)
      throws ScimException {
    for (Edit edit : edits) {
      if (keeps(edit.attribute())) {
        edit.applyTo(user);
      }
    }
    JsonNode active = user.path("active");
    user.remove(List.of("active", "schemas"));
    Provision.Builder word =
        Provision.newBuilder()
            .setActive(Json.isAbsent(active) ? wasActive : isTrue(active))
            .setLogin(Json.text(user.path("userName"), "userName"))
            .setExternalId(Json.text(user.path("externalId"), "externalId"))
            .setName(nameOf(user))
            .setTitle(Json.tidy(user, "title"))
            .setDepartment(Json.tidy(user.path(ENTERPRISE), "department"))
            .setStaffNumber(Json.tidy(user.path(ENTERPRISE), "employeeNumber"))
            .setAttributes(user.toString());
    if (word.getLogin().isBlank()) {
      throw BadRequestException.invalidValue("a user needs a userName");
    }
    List<String> keys = Lists.newArrayList(word.getExternalId(), word.getStaffNumber());
    for (JsonNode email : user.path("emails")) {
      keys.add(Json.text(email.path("value"), "an email's value"));
    }
    return word.addAllKeys(
        keys.stream().filter(it -> !it.isEmpty()).map(Users::key).distinct().toList());
  }

  /** Entra sends "False" as text. */
  private static boolean isTrue(JsonNode active) throws ScimException {
    return switch (active.isValueNode() ? Ascii.toLowerCase(active.asString()) : "") {
      case "true" -> true;
      case "false" -> false;
      default -> throw BadRequestException.invalidValue("active must be true or false");
    };
  }

  /** The formatted name comes last, since Entra may change a surname without it. */
  private static String nameOf(ObjectNode user) throws ScimException {
    JsonNode name = user.path("name");
    return Stream.of(
            Json.tidy(user, "displayName"),
            (Json.tidy(name, "givenName") + " " + Json.tidy(name, "familyName")).strip(),
            Json.tidy(name, "formatted"))
        .filter(it -> !it.isEmpty())
        .findFirst()
        .orElse("");
  }

  private static ObjectNode shown(Profile profile) throws ScimException {
    ObjectNode attributes = Json.parse(profile.getAttributes());
    ObjectNode user = Json.object();
    ArrayNode schemas = user.putArray("schemas").add(SCHEMA);
    if (attributes.has(ENTERPRISE)) {
      schemas.add(ENTERPRISE);
    }
    user.put("id", profile.getUser()).setAll(attributes).put("active", profile.getActive());
    user.putObject("meta")
        .put("lastModified", Instant.ofEpochMilli(profile.getVersion()).toString());
    return user;
  }
}
