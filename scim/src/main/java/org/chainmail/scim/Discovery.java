package org.chainmail.scim;

import com.unboundid.scim2.common.types.AuthenticationScheme;
import com.unboundid.scim2.common.types.BulkConfig;
import com.unboundid.scim2.common.types.ChangePasswordConfig;
import com.unboundid.scim2.common.types.ETagConfig;
import com.unboundid.scim2.common.types.EnterpriseUserExtension;
import com.unboundid.scim2.common.types.FilterConfig;
import com.unboundid.scim2.common.types.GroupResource;
import com.unboundid.scim2.common.types.PatchConfig;
import com.unboundid.scim2.common.types.ResourceTypeResource;
import com.unboundid.scim2.common.types.SchemaResource;
import com.unboundid.scim2.common.types.ServiceProviderConfigResource;
import com.unboundid.scim2.common.types.SortConfig;
import com.unboundid.scim2.common.types.UserResource;
import com.unboundid.scim2.common.utils.JsonUtils;
import com.unboundid.scim2.common.utils.SchemaUtils;
import java.beans.IntrospectionException;
import java.net.URI;
import java.util.List;
import java.util.function.Predicate;
import tools.jackson.databind.node.ObjectNode;

/** What the server says of itself. */
final class Discovery {
  private Discovery() {}

  static ObjectNode config() {
    return JsonUtils.valueToNode(
        new ServiceProviderConfigResource(
            null,
            new PatchConfig(true),
            new BulkConfig(false, 0, 0),
            new FilterConfig(true, Query.MOST_RESULTS),
            new ChangePasswordConfig(false),
            new SortConfig(false),
            new ETagConfig(false),
            List.of(AuthenticationScheme.createOAuth2BearerToken(true))));
  }

  static List<ObjectNode> resourceTypes() {
    var enterprise = new ResourceTypeResource.SchemaExtension(URI.create(Users.ENTERPRISE), false);
    return List.of(
        resourceType("User", Users.SCHEMA, List.of(enterprise)),
        resourceType("Group", Groups.SCHEMA, List.of()));
  }

  private static ObjectNode resourceType(
      String name, String schema, List<ResourceTypeResource.SchemaExtension> extensions) {
    return JsonUtils.valueToNode(
        new ResourceTypeResource(
            name, name, name, URI.create("/" + name + "s"), URI.create(schema), extensions));
  }

  static List<ObjectNode> schemas() {
    return List.of(
        schema(UserResource.class, Users::keeps),
        schema(EnterpriseUserExtension.class, name -> Users.keeps(Users.ENTERPRISE + ":" + name)),
        schema(GroupResource.class, _ -> true));
  }

  private static ObjectNode schema(Class<?> type, Predicate<String> isKept) {
    try {
      SchemaResource whole = SchemaUtils.getSchema(type);
      return JsonUtils.valueToNode(
          new SchemaResource(
              whole.getId(),
              whole.getName(),
              whole.getDescription(),
              whole.getAttributes().stream().filter(it -> isKept.test(it.getName())).toList()));
    } catch (IntrospectionException e) {
      throw new IllegalStateException(e);
    }
  }
}
