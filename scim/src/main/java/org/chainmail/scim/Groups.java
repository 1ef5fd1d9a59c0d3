package org.chainmail.scim;

import com.unboundid.scim2.common.exceptions.BadRequestException;
import com.unboundid.scim2.common.exceptions.ScimException;
import com.unboundid.scim2.common.filters.Filter;
import com.unboundid.scim2.common.filters.FilterType;
import com.unboundid.scim2.common.messages.PatchOpType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.FindProvided;
import org.chainmail.wire.authority.Group;
import org.chainmail.wire.authority.GroupChange;
import org.chainmail.wire.authority.Provided;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Groups of people. One may hold the whole staff, so a change never reads its members. */
record Groups(Registry registry) implements Resources {
  static final String SCHEMA = "urn:ietf:params:scim:schemas:core:2.0:Group";

  @Override
  public String type() {
    return "Group";
  }

  @Override
  public Page find(FindProvided.Builder which) throws ScimException {
    Provided found = registry.ask(AuthorityRequest.newBuilder().setFindGroups(which));
    return new Page(
        found.getGroupsList().stream().map(it -> shown(it, which.getWithMembers())).toList(),
        found.getTotal());
  }

  @Override
  public Optional<FindProvided.Builder> lookupBy(String attribute, String value) {
    return switch (attribute) {
      case "displayname" -> Optional.of(FindProvided.newBuilder().setName(value));
      case "externalid" -> Optional.of(FindProvided.newBuilder().setOtherKey(value));
      default -> Optional.empty();
    };
  }

  @Override
  public ObjectNode create(ObjectNode given) throws ScimException {
    String id = UUID.randomUUID().toString();
    tell(changeOf(Edit.setting(PatchOpType.REPLACE, given)).setId(id).setCreates(true));
    return get(id, true);
  }

  /** Okta renames a group by a PUT that has no members, or null, and means to keep them. */
  @Override
  public ObjectNode replace(String id, ObjectNode given) throws ScimException {
    if (Json.isAbsent(given.path("members"))) {
      given.remove("members");
    }
    tell(changeOf(Edit.setting(PatchOpType.REPLACE, given)).setId(id));
    return get(id, true);
  }

  @Override
  public Optional<ObjectNode> patch(String id, List<Edit> edits) throws ScimException {
    tell(changeOf(edits).setId(id));
    return Optional.empty();
  }

  @Override
  public void delete(String id) throws ScimException {
    tell(GroupChange.newBuilder().setId(id).setDeletes(true));
  }

  private void tell(GroupChange.Builder change) throws ScimException {
    var _ = registry.ask(AuthorityRequest.newBuilder().setChangeGroup(change));
  }

  private static GroupChange.Builder changeOf(List<Edit> edits) throws ScimException {
    GroupChange.Builder change = GroupChange.newBuilder();
    Map<String, Boolean> isIn = new LinkedHashMap<>();
    for (Edit edit : edits) {
      switch (edit.attribute()) {
        case "displayname" ->
            change.setName(edit.clears() ? "" : Json.text(edit.value(), "displayName"));
        case "externalid" ->
            change.setExternalId(edit.clears() ? "" : Json.text(edit.value(), "externalId"));
        case "members" -> {
          if (replacesAll(edit)) {
            change.setReplacesMembers(true);
            isIn.clear();
          }
          membersIn(edit).forEach(user -> isIn.put(user, edit.type() != PatchOpType.REMOVE));
        }
        default -> {} // Such as the id, which Okta repeats.
      }
    }
    isIn.forEach(
        (user, in) -> {
          var _ = in ? change.addAdded(user) : change.addRemoved(user);
        });
    return change;
  }

  /** Entra lists whom to remove in the value. By the standard, that would remove everyone. */
  private static boolean replacesAll(Edit edit) {
    return edit.type() == PatchOpType.REPLACE
        || (edit.type() == PatchOpType.REMOVE
            && edit.path().getElement(0).getValueFilter() == null
            && Json.isAbsent(edit.value()));
  }

  private static List<String> membersIn(Edit edit) throws ScimException {
    Filter picked = edit.path().getElement(0).getValueFilter();
    if (edit.path().size() > 1 || (picked != null && edit.type() != PatchOpType.REMOVE)) {
      throw BadRequestException.invalidPath("members can only be added or removed whole");
    }
    if (picked != null) {
      return membersIn(picked);
    }
    List<String> users = new ArrayList<>();
    for (JsonNode member :
        edit.value().isArray() || Json.isAbsent(edit.value())
            ? edit.value()
            : List.of(edit.value())) {
      users.add(Json.text(member.path("value"), "a member's value"));
    }
    if (users.contains("")) {
      throw BadRequestException.invalidValue("each member needs a value, which is a user's id");
    }
    return users;
  }

  private static List<String> membersIn(Filter picked) throws ScimException {
    List<String> users = new ArrayList<>();
    for (Filter each :
        picked.getFilterType() == FilterType.OR ? picked.getCombinedFilters() : List.of(picked)) {
      if (each.getFilterType() != FilterType.EQUAL
          || !Edit.attributeOf(each.getAttributePath()).equals("value")) {
        throw BadRequestException.invalidFilter("pick a member with: value eq \"ID\"");
      }
      users.add(Json.text(each.getComparisonValue(), "a member's value"));
    }
    return users;
  }

  private static ObjectNode shown(Group group, boolean withMembers) {
    ObjectNode shown = Json.object();
    shown.putArray("schemas").add(SCHEMA);
    shown.put("id", group.getId()).put("displayName", group.getName());
    if (!group.getExternalId().isEmpty()) {
      shown.put("externalId", group.getExternalId());
    }
    if (withMembers) {
      ArrayNode members = shown.putArray("members");
      group.getMembersList().forEach(user -> members.addObject().put("value", user));
    }
    return shown;
  }
}
