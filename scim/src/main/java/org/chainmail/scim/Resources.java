package org.chainmail.scim;

import com.google.common.base.Ascii;
import com.unboundid.scim2.common.exceptions.ScimException;
import java.util.List;
import java.util.Optional;
import org.chainmail.wire.authority.FindProvided;
import tools.jackson.databind.node.ObjectNode;

/** Users, or groups. */
interface Resources {
  record Page(List<ObjectNode> resources, int total) {}

  /** As in a resource's meta. */
  String type();

  Page find(FindProvided.Builder which) throws ScimException;

  /** A lookup that finds at least all whose attribute has the value, if the authority has one. */
  Optional<FindProvided.Builder> lookupBy(String attribute, String value);

  ObjectNode create(ObjectNode given) throws ScimException;

  ObjectNode replace(String id, ObjectNode given) throws ScimException;

  /** Empty if the answer is to have no body. */
  Optional<ObjectNode> patch(String id, List<Edit> edits) throws ScimException;

  void delete(String id) throws ScimException;

  default ObjectNode get(String id, boolean withMembers) throws ScimException {
    return find(FindProvided.newBuilder().setId(id).setLimit(1).setWithMembers(withMembers))
        .resources()
        .stream()
        .findAny()
        .orElseThrow(() -> new ScimException(404, "there is no such " + Ascii.toLowerCase(type())));
  }
}
