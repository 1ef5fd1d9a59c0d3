package org.chainmail.scim;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import com.unboundid.scim2.common.Path;
import com.unboundid.scim2.common.exceptions.BadRequestException;
import com.unboundid.scim2.common.exceptions.ScimException;
import com.unboundid.scim2.common.filters.Filter;
import com.unboundid.scim2.common.filters.FilterType;
import com.unboundid.scim2.common.utils.FilterEvaluator;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.chainmail.wire.authority.FindProvided;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What follows the question mark: which resources are wanted, and which of their attributes. */
record Query(Optional<Filter> filter, int skip, int count, Set<String> only, Set<String> except) {
  static final int MOST_RESULTS = 200;

  private static final Set<String> ALWAYS = Set.of("schemas", "id");
  private static final String QUOTED = "\"(?:[^\"\\\\]|\\\\.)*+\"";

  /** As in: emails[type eq "work"].value eq "x". */
  private static final Pattern PICKED_PART =
      Pattern.compile("\\[([^\\[\\]]*)]\\.(\\w+ +eq +" + QUOTED + ")");

  /** As in: members eq "x". Quoted text is matched only to be passed over. */
  private static final Pattern BARE_LIST =
      Pattern.compile(QUOTED + "|(?i)\\b(members|emails)(?= +eq )");

  static Query of(Map<String, List<String>> parameters) throws ScimException {
    Map<String, String> given = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    parameters.forEach((name, values) -> given.put(name, values.getFirst()));
    String filter = Edit.withoutCoreSchema(given.getOrDefault("filter", ""));
    return new Query(
        filter.isBlank() ? Optional.empty() : Optional.of(filterOf(filter)),
        Math.max(1, number(given, "startIndex", 1)) - 1,
        Math.clamp(number(given, "count", MOST_RESULTS), 0, MOST_RESULTS),
        attributes(given.getOrDefault("attributes", "")),
        attributes(given.getOrDefault("excludedAttributes", "")));
  }

  /** The library takes neither of two forms that Entra sends, so they are put in other words. */
  private static Filter filterOf(String text) throws ScimException {
    String standard =
        BARE_LIST
            .matcher(PICKED_PART.matcher(text).replaceAll("[($1) and $2]"))
            .replaceAll(it -> it.group(1) == null ? "$0" : "$1.value");
    try {
      return Filter.fromString(standard);
    } catch (BadRequestException e) {
      throw BadRequestException.invalidFilter("the filter cannot be read: " + e.getMessage());
    }
  }

  private static boolean matches(Filter filter, ObjectNode resource) throws ScimException {
    try {
      return FilterEvaluator.evaluate(filter, resource);
    } catch (JacksonException _) {
      throw BadRequestException.invalidFilter("the filter compares an attribute that has parts");
    }
  }

  private static int number(Map<String, String> given, String name, int usual)
      throws ScimException {
    Integer number = Ints.tryParse(given.getOrDefault(name, String.valueOf(usual)));
    if (number == null) {
      throw BadRequestException.invalidValue(name + " must be a whole number");
    }
    return number;
  }

  /** An extension counts as one attribute. */
  private static Set<String> attributes(String list) throws ScimException {
    Set<String> names = new HashSet<>();
    for (String name : Splitter.on(',').trimResults().omitEmptyStrings().split(list)) {
      Path path = Edit.pathOf(name);
      names.add(
          path.getSchemaUrn() == null
              ? Edit.attributeOf(path)
              : Ascii.toLowerCase(path.getSchemaUrn()));
    }
    return names;
  }

  boolean wants(String attribute) {
    String name = Ascii.toLowerCase(attribute);
    return ALWAYS.contains(name) || (only.isEmpty() ? !except.contains(name) : only.contains(name));
  }

  ObjectNode trimmed(ObjectNode resource) {
    return resource.retain(resource.propertyNames().stream().filter(this::wants).toList());
  }

  Resources.Page run(Resources kind) throws ScimException {
    boolean asksOfMembers =
        filter.filter(it -> Ascii.toLowerCase(it.toString()).contains("members")).isPresent();
    FindProvided.Builder which =
        filter
            .flatMap(it -> lookupFor(it, kind))
            .orElseGet(FindProvided::newBuilder)
            .setWithMembers(wants("members") || asksOfMembers);
    return filter.isPresent() ? sift(kind, which, filter.get()) : page(kind, which);
  }

  private Resources.Page page(Resources kind, FindProvided.Builder which) throws ScimException {
    List<ObjectNode> found = new ArrayList<>();
    Resources.Page part;
    do {
      part = kind.find(which.setSkip(skip + found.size()).setLimit(count - found.size()));
    } while (found.addAll(part.resources()) && found.size() < Math.min(count, part.total() - skip));
    return new Resources.Page(found, part.total());
  }

  private Resources.Page sift(Resources kind, FindProvided.Builder which, Filter sieve)
      throws ScimException {
    List<ObjectNode> found = new ArrayList<>();
    int matches = 0;
    int read = 0;
    Resources.Page part;
    do {
      part = kind.find(which.setSkip(read).setLimit(MOST_RESULTS));
      read += part.resources().size();
      for (ObjectNode resource : part.resources()) {
        if (matches(sieve, resource) && matches++ >= skip && found.size() < count) {
          found.add(resource);
        }
      }
    } while (!part.resources().isEmpty() && read < part.total());
    return new Resources.Page(found, matches);
  }

  /** Any other filter is tried on everyone. */
  private static Optional<FindProvided.Builder> lookupFor(Filter filter, Resources kind) {
    if (filter.getFilterType() == FilterType.AND) {
      return filter.getCombinedFilters().stream()
          .flatMap(it -> lookupFor(it, kind).stream())
          .findFirst();
    }
    if (filter.getAttributePath() == null) {
      return Optional.empty();
    }
    String attribute = Edit.attributeOf(filter.getAttributePath());
    return soughtValue(filter, filter.getAttributePath().size() > 1)
        .flatMap(
            value ->
                attribute.equals("id")
                    ? Optional.of(FindProvided.newBuilder().setId(value))
                    : kind.lookupBy(attribute, value));
  }

  /** Of an attribute that has parts, only the part called "value" can be looked up. */
  private static Optional<String> soughtValue(Filter filter, boolean isPart) {
    return switch (filter.getFilterType()) {
      case COMPLEX_VALUE -> soughtValue(filter.getValueFilter(), true);
      case AND ->
          filter.getCombinedFilters().stream()
              .flatMap(it -> soughtValue(it, isPart).stream())
              .findFirst();
      case EQUAL ->
          Optional.of(filter.getComparisonValue())
              .filter(JsonNode::isString)
              .filter(
                  _ ->
                      !isPart
                          || Ascii.equalsIgnoreCase(
                              filter.getAttributePath().getLastElement().getAttribute(), "value"))
              .map(JsonNode::asString);
      default -> Optional.empty();
    };
  }
}
