package org.chainmail.scim;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.unboundid.scim2.common.exceptions.BadRequestException;
import com.unboundid.scim2.common.exceptions.ScimException;
import com.unboundid.scim2.common.utils.JsonUtils;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.chainmail.wire.directory.AuthorityClient;
import tools.jackson.databind.node.ObjectNode;

/** Answers SCIM's requests, which have been let in. It blocks. Thread-safe. */
final class Endpoints {
  static final String ROOT = "/scim/v2";

  /** {@code origin} is the scheme and host by which the provider came. */
  record Request(String method, String uri, String origin, String body) {}

  record Answer(int status, Optional<ObjectNode> body) {
    static Answer of(int status, ObjectNode body) {
      return new Answer(status, Optional.of(body));
    }

    static Answer of(ScimException refusal) {
      return of(refusal.getScimError().getStatus(), JsonUtils.valueToNode(refusal.getScimError()));
    }
  }

  private static final Answer NOTHING = new Answer(204, Optional.empty());

  private final Users users;
  private final Groups groups;

  Endpoints(AuthorityClient authority) {
    Registry registry = new Registry(authority);
    users = new Users(registry);
    groups = new Groups(registry);
  }

  Answer answer(Request request) throws ScimException {
    String path;
    Query query;
    try {
      QueryStringDecoder uri =
          QueryStringDecoder.builder().semicolonIsNormalChar(true).build(request.uri);
      path = uri.path();
      query = Query.of(uri.parameters());
    } catch (IllegalArgumentException e) {
      throw BadRequestException.invalidSyntax("the address cannot be read: " + e.getMessage());
    }
    List<String> parts =
        path.startsWith(ROOT + "/")
            ? Splitter.on('/').omitEmptyStrings().splitToList(path.substring(ROOT.length()))
            : List.of();
    Optional<String> id = parts.stream().skip(1).findFirst();
    return switch (parts.isEmpty() || parts.size() > 2 ? "" : Ascii.toLowerCase(parts.getFirst())) {
      case "users" -> answer(request, users, id, query);
      case "groups" -> answer(request, groups, id, query);
      case "serviceproviderconfig" -> describe(request, Discovery.config());
      case "resourcetypes" -> describe(request, oneOrAll(Discovery.resourceTypes(), id));
      case "schemas" -> describe(request, oneOrAll(Discovery.schemas(), id));
      case "bulk", "me", ".search" ->
          throw new ScimException(501, parts.getFirst() + " is not offered");
      default -> throw new ScimException(404, "there is nothing there. Try " + ROOT + "/Users");
    };
  }

  private static Answer answer(Request request, Resources kind, Optional<String> id, Query query)
      throws ScimException {
    UnaryOperator<ObjectNode> shown = it -> query.trimmed(placed(it, kind, request.origin));
    return switch (request.method + (id.isPresent() ? " one" : "")) {
      case "GET" -> {
        Resources.Page page = query.run(kind);
        yield Answer.of(
            200, list(page.resources().stream().map(shown).toList(), page.total(), query.skip()));
      }
      case "POST" -> Answer.of(201, shown.apply(kind.create(Json.parse(request.body))));
      case "GET one" -> Answer.of(200, shown.apply(kind.get(id.get(), query.wants("members"))));
      case "PUT one" ->
          Answer.of(200, shown.apply(kind.replace(id.get(), Json.parse(request.body))));
      case "PATCH one" ->
          kind.patch(id.get(), Edit.allIn(Json.parse(request.body)))
              .map(shown)
              .map(it -> Answer.of(200, it))
              .orElse(NOTHING);
      case "DELETE one" -> {
        kind.delete(id.get());
        yield NOTHING;
      }
      default -> throw notAllowed(request);
    };
  }

  private static ObjectNode placed(ObjectNode resource, Resources kind, String origin) {
    resource
        .withObjectProperty("meta")
        .put("resourceType", kind.type())
        .put(
            "location",
            "%s%s/%ss/%s".formatted(origin, ROOT, kind.type(), resource.path("id").asString()));
    return resource;
  }

  private static Answer describe(Request request, ObjectNode description) throws ScimException {
    if (!request.method.equals("GET")) {
      throw notAllowed(request);
    }
    return Answer.of(200, description);
  }

  private static ScimException notAllowed(Request request) {
    return new ScimException(405, request.method + " is not offered there");
  }

  private static ObjectNode oneOrAll(List<ObjectNode> all, Optional<String> id)
      throws ScimException {
    if (id.isEmpty()) {
      return list(all, all.size(), 0);
    }
    return all.stream()
        .filter(it -> it.path("id").asString().equals(id.get()))
        .findAny()
        .orElseThrow(() -> new ScimException(404, "there is none of that name"));
  }

  private static ObjectNode list(List<ObjectNode> resources, int total, int skipped) {
    ObjectNode list = Json.object();
    list.putArray("schemas").add("urn:ietf:params:scim:api:messages:2.0:ListResponse");
    list.put("totalResults", total)
        .put("startIndex", skipped + 1)
        .put("itemsPerPage", resources.size());
    list.putArray("Resources").addAll(resources);
    return list;
  }
}
