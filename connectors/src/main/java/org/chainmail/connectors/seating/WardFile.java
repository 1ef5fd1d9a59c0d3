package org.chainmail.connectors.seating;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.chainmail.authority.lists.SeatList;
import org.chainmail.client.SendId;
import org.chainmail.wire.TextFiles;
import org.chainmail.wire.identity.PrivateFiles;
import org.jspecify.annotations.Nullable;

/** Which conversation each ward is, and whom the source has had there. For one thread. */
public final class WardFile {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** One ward. Anyone can use a title, so only the id counts. One thread at a time changes it. */
  static final class Ward {
    public String founding = SendId.random().toString();
    public @Nullable String conversation;

    /** Only these are ever removed, so whoever an admin added by hand stays. */
    public Set<String> listed = new TreeSet<>();

    /** Likewise, only these are dismissed. */
    public Set<String> admins = new TreeSet<>();

    public String group = "";

    /** As the source last had it, if that is not the ward's key in the file. */
    public @Nullable String title;
  }

  private final Path file;
  private final Map<String, Ward> wards = new LinkedHashMap<>();

  public WardFile(Path file) throws IOException {
    this.file = file;
    try {
      if (Files.exists(file)) {
        wards.putAll(
            JSON.readValue(TextFiles.read(file), new TypeReference<Map<String, Ward>>() {}));
      }
    } catch (JsonProcessingException e) {
      throw new IOException(file + " is no record of wards: " + e.getOriginalMessage(), e);
    }
    wards.forEach((key, ward) -> ward.title = Objects.requireNonNullElse(ward.title, key));
  }

  /**
   * The record of each. A group keeps its ward under any name, and otherwise takes over one of its
   * name that has no other group.
   */
  Map<WantedWard, Ward> recordsOf(List<WantedWard> all) {
    Set<String> groups =
        all.stream().map(WantedWard::group).filter(it -> !it.isEmpty()).collect(Collectors.toSet());
    Map<String, Ward> byGroup = new HashMap<>();
    Map<String, Ward> byTitle = new HashMap<>();
    for (Ward ward : wards.values()) {
      if (groups.contains(ward.group)) {
        byGroup.put(ward.group, ward);
      } else {
        byTitle.put(SeatList.spelling(String.valueOf(ward.title)), ward);
      }
    }
    Map<WantedWard, Ward> records = new LinkedHashMap<>();
    for (WantedWard wanted : all) {
      Ward ward =
          Optional.ofNullable(byGroup.get(wanted.group()))
              .or(() -> Optional.ofNullable(byTitle.remove(SeatList.spelling(wanted.title()))))
              .orElseGet(() -> newWard(wanted.title()));
      ward.group = wanted.group();
      wanted.members().forEach(user -> ward.listed.add(user.name()));
      wanted.admins().forEach(user -> ward.admins.add(user.name()));
      records.put(wanted, ward);
    }
    return records;
  }

  private Ward newWard(String title) {
    Ward ward = new Ward();
    ward.title = title;
    wards.put(wards.containsKey(title) ? title + " " + ward.founding : title, ward);
    return ward;
  }

  void save() throws IOException {
    PrivateFiles.write(file, JSON.writerWithDefaultPrettyPrinter().writeValueAsBytes(wards));
  }
}
