package org.chainmail.wire;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.chainmail.frames.Addresses;
import org.chainmail.protocol.MalformedException;
import org.tomlj.Toml;
import org.tomlj.TomlArray;
import org.tomlj.TomlParseError;
import org.tomlj.TomlParseResult;
import org.tomlj.TomlTable;

/** A TOML file, or one table of it. Every mistake is reported with the setting's name and line. */
public final class Settings {
  /** The message is one line, ready for the operator. */
  public static final class Mistake extends IOException {
    private static final long serialVersionUID = 1;

    private Mistake(String message) {
      super(message);
    }
  }

  /** Several times what a list of 1,000 peers takes. */
  private static final int MOST_BYTES = 256 << 10;

  private final Path file;
  private final TomlTable table;

  /** Where its settings are written in the file. */
  private final List<TomlTable> sources;

  private Settings(Path file, TomlTable table) {
    this(file, table, List.of(table));
  }

  private Settings(Path file, TomlTable table, List<TomlTable> sources) {
    this.file = file;
    this.table = table;
    this.sources = sources;
  }

  /** Refuses any top-level setting or table that is not among {@code known}. */
  public static Settings load(Path file, String... known) throws IOException {
    return read(file).allowOnly(known);
  }

  /** For a caller that goes on to {@link #allowOnly}. */
  public static Settings read(Path file) throws IOException {
    TomlParseResult parsed = parse(file);
    if (parsed.hasErrors()) {
      TomlParseError error = parsed.errors().getFirst();
      throw new Mistake(file + ", line " + error.position().line() + ": " + error.getMessage());
    }
    return new Settings(file, parsed);
  }

  private static TomlParseResult parse(Path file) throws IOException {
    try {
      return Toml.parse(TextFiles.read(file, MOST_BYTES));
    } catch (StackOverflowError e) { // The parser recurses, and has no limit of its own.
      throw new Mistake(file + ": its arrays or tables are nested too deeply");
    }
  }

  public static String line(String key, Object value) {
    return Toml.joinKeyPath(List.of(key)) + " = " + toToml(value);
  }

  /** A text, a number, or a list or map of such, on one line. */
  public static String toToml(Object value) {
    return switch (value) {
      case Number _, Boolean _ -> value.toString();
      case List<?> items -> items.stream().map(Settings::toToml).collect(joining(", ", "[", "]"));
      case Map<?, ?> map ->
          map.entrySet().stream()
              .map(it -> line(it.getKey().toString(), it.getValue()))
              .collect(joining(", ", "{ ", " }"));
      default -> "\"" + Toml.tomlEscape(value.toString()) + "\"";
    };
  }

  /** In the file's order, with lists for arrays and maps for tables. */
  public Map<String, Object> values() {
    return valuesOf(table);
  }

  private static Map<String, Object> valuesOf(TomlTable table) {
    Map<String, Object> values = new LinkedHashMap<>();
    table.entrySet().forEach(it -> values.put(it.getKey(), plain(it.getValue())));
    return values;
  }

  private static Object plain(Object value) {
    return switch (value) {
      case TomlArray array -> array.toList().stream().map(Settings::plain).toList();
      case TomlTable table -> valuesOf(table);
      default -> value;
    };
  }

  /** Settings that were made from tables of one file. A mistake gets its line in the first. */
  public static Settings madeFrom(List<Settings> tables, String toml) {
    return new Settings(
        tables.getFirst().file, Toml.parse(toml), tables.stream().map(it -> it.table).toList());
  }

  public Settings allowOnly(String... known) throws Mistake {
    for (String key : keys()) {
      if (!List.of(known).contains(key)) {
        throw mistake(key, "is not a setting; the settings are " + String.join(", ", known));
      }
    }
    return this;
  }

  public Set<String> keys() {
    return new TreeSet<>(table.keySet());
  }

  public boolean has(String key) {
    return table.contains(List.of(key));
  }

  public String string(String key) throws Mistake {
    return value(key, String.class, "text in quotes");
  }

  public String string(String key, String fallback) throws Mistake {
    return has(key) ? string(key) : fallback;
  }

  /** One of some constants, named in lower case. The first is the default. */
  public <E extends Enum<E>> E choice(String key, List<E> choices) throws Mistake {
    List<String> names = choices.stream().map(each -> Ascii.toLowerCase(each.name())).toList();
    int chosen = names.indexOf(Ascii.toLowerCase(string(key, names.getFirst())));
    if (chosen < 0) {
      throw mistake(
          key,
          "must be %s or %s"
              .formatted(String.join(", ", names.subList(0, names.size() - 1)), names.getLast()));
    }
    return choices.get(chosen);
  }

  public int integer(String key, int least, int most) throws Mistake {
    String wanted = "a whole number from " + least + " to " + most;
    long value = value(key, Long.class, wanted);
    if (value < least || value > most) {
      throw mistake(key, "must be " + wanted);
    }
    return (int) value;
  }

  public int integer(String key, int least, int most, int fallback) throws Mistake {
    return has(key) ? integer(key, least, most) : fallback;
  }

  public int port(String key) throws Mistake {
    return integer(key, 0, 65_535);
  }

  public Optional<Integer> optionalPort(String key) throws Mistake {
    return has(key) ? Optional.of(port(key)) : Optional.empty();
  }

  /** A relative path starts from the folder that holds the settings file. */
  public Path path(String key) throws Mistake {
    try {
      return file.toAbsolutePath().resolveSibling(TypedPaths.parse(string(key))).normalize();
    } catch (InvalidPathException e) {
      throw mistake(key, "is not a path: " + e.getReason());
    }
  }

  /** An {@code https} address, or an {@code http} one on this machine. */
  public URI secureUrl(String key) throws Mistake {
    try {
      URI url = new URI(string(key));
      if (Urls.isSecure(url)) {
        return url;
      }
      throw mistake(key, "must start with https://, unless it is on localhost");
    } catch (URISyntaxException e) {
      throw mistake(key, "is not an address: " + e.getReason());
    }
  }

  public List<String> strings(String key) throws Mistake {
    return value(key, TomlArray.class, "a list of texts").toList().stream()
        .map(Object::toString)
        .toList();
  }

  public HostAndPort address(String key) throws Mistake {
    return parseAddress(key, string(key));
  }

  /** One {@code "host:port"} or a list of them. Empty if the setting is absent. */
  public List<HostAndPort> addresses(String key) throws Mistake {
    if (!has(key)) {
      return List.of();
    }
    if (!(table.get(List.of(key)) instanceof TomlArray array)) {
      return List.of(address(key));
    }
    List<HostAndPort> addresses = new ArrayList<>();
    for (Object item : array.toList()) {
      addresses.add(parseAddress(key, item.toString()));
    }
    return List.copyOf(addresses);
  }

  /** A table of {@code name = "host:port"}. Empty if the table is absent. */
  public Map<String, HostAndPort> addressTable(String key) throws Mistake {
    Settings entries = table(key);
    Map<String, HostAndPort> addresses = new LinkedHashMap<>();
    for (String name : entries.keys()) {
      addresses.put(name, entries.address(name));
    }
    return Collections.unmodifiableMap(addresses);
  }

  /** Empty if the table is absent. */
  public Settings table(String key) throws Mistake {
    return new Settings(
        file,
        has(key) ? value(key, TomlTable.class, "a [table]") : Toml.parse(""),
        sources.stream()
            .map(source -> source.get(List.of(key)))
            .filter(TomlTable.class::isInstance)
            .map(TomlTable.class::cast)
            .toList());
  }

  /** Empty unless the setting is a list that holds a table. Then it must hold nothing else. */
  public List<Settings> tables(String key) throws Mistake {
    List<Object> items =
        table.get(List.of(key)) instanceof TomlArray array ? array.toList() : List.of();
    List<Settings> tables =
        items.stream()
            .filter(TomlTable.class::isInstance)
            .map(item -> new Settings(file, (TomlTable) item))
            .toList();
    if (!tables.isEmpty() && tables.size() < items.size()) {
      throw mistake(key, "must have every item in { braces }, or none");
    }
    return tables;
  }

  /** For a caller's own checks. */
  public Mistake mistake(String key, String problem) {
    String line =
        sources.stream()
            .map(source -> source.inputPositionOf(List.of(key)))
            .filter(Objects::nonNull)
            .findFirst()
            .map(position -> ", line " + position.line())
            .orElse("");
    return new Mistake(file + line + ": '" + Toml.tomlEscape(key) + "' " + problem);
  }

  private <T> T value(String key, Class<T> type, String wanted) throws Mistake {
    Object value = table.get(List.of(key));
    if (value == null) {
      throw mistake(key, "is missing; it must be " + wanted);
    }
    if (!type.isInstance(value)) {
      throw mistake(key, "must be " + wanted);
    }
    return type.cast(value);
  }

  private HostAndPort parseAddress(String key, String text) throws Mistake {
    try {
      return Addresses.parse(text);
    } catch (MalformedException e) {
      throw mistake(key, "is wrong: " + e.getMessage());
    }
  }
}
