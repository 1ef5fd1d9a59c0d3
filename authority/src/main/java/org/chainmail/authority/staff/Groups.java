package org.chainmail.authority.staff;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeMultimap;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.FindProvided;
import org.chainmail.wire.authority.Group;
import org.chainmail.wire.authority.GroupChange;
import org.chainmail.wire.authority.Provided;
import org.chainmail.wire.authority.Provided.Problem;

/**
 * The identity system's groups. The directory holds only what each change adds and removes, since a
 * group may have the whole staff. Guarded by the ledger's lock.
 */
public final class Groups {
  private static final int MOST = 50_000;
  private static final int PAGE_BYTES = 2 << 20;

  private final Map<String, Group> byId = new TreeMap<>();
  private final SetMultimap<String, String> idsByName = HashMultimap.create();
  private final SetMultimap<String, String> members = TreeMultimap.create();
  private long serial;

  private static String key(String name) {
    return name.toLowerCase(Locale.ROOT);
  }

  Optional<Group> find(String id) {
    return Optional.ofNullable(byId.get(id));
  }

  Provided.Builder find(FindProvided asked, Predicate<String> hasLeft) {
    Collection<Group> found =
        switch (asked.getKeyCase()) {
          case ID -> find(asked.getId()).stream().toList();
          case NAME -> named(asked.getName()).toList();
          case OTHER_KEY ->
              byId.values().stream()
                  .filter(it -> it.getExternalId().equals(asked.getOtherKey()))
                  .toList();
          case KEY_NOT_SET -> byId.values();
        };
    Provided.Builder page = Provided.newBuilder().setTotal(found.size()).setGroupsSerial(serial);
    Predicate<String> isShown = user -> !(asked.getWithoutLeavers() && hasLeft.test(user));
    long bytes = 0;
    for (Group group : ProvisioningDesk.page(found, asked)) {
      Group whole =
          asked.getWithMembers()
              ? group.toBuilder()
                  .addAllMembers(members.get(group.getId()).stream().filter(isShown).toList())
                  .build()
              : group;
      bytes += whole.getSerializedSize();
      if (bytes > PAGE_BYTES && page.getGroupsCount() > 0) {
        break;
      }
      page.addGroups(whole);
    }
    return page;
  }

  private Stream<Group> named(String name) {
    return idsByName.get(key(name)).stream().sorted().flatMap(id -> find(id).stream());
  }

  /** What a request would change, if anything. Repeating one changes nothing. */
  Optional<GroupChange> effectOf(GroupChange asked) throws Objection {
    String id = asked.getId();
    Optional<Group> before = find(id);
    if (before.isEmpty() && !asked.getCreates()) {
      throw new Objection(Problem.UNKNOWN, "there is no such group");
    }
    GroupChange.Builder effect = GroupChange.newBuilder().setId(id);
    if (asked.getDeletes()) {
      return Optional.of(effect.setDeletes(true).build());
    }
    Group old = before.orElse(Group.getDefaultInstance());
    String name = asked.hasName() ? asked.getName() : old.getName();
    String externalId = asked.hasExternalId() ? asked.getExternalId() : old.getExternalId();
    if (name.isBlank()) {
      throw new Objection(Problem.INVALID, "a group needs a name");
    }
    if (before.isEmpty() && byId.size() >= MOST) {
      throw new Objection(Problem.INVALID, "there may be " + MOST + " groups at most");
    }
    if (!name.equals(old.getName()) && named(name).anyMatch(it -> !it.getId().equals(id))) {
      throw new Objection(Problem.CONFLICT, "another group is called " + name);
    }
    if (!name.equals(old.getName()) || !externalId.equals(old.getExternalId())) {
      effect.setCreates(before.isEmpty()).setName(name).setExternalId(externalId);
    }
    Set<String> present = members.get(id);
    Set<String> added = new TreeSet<>(asked.getAddedList());
    Set<String> going =
        asked.getReplacesMembers() ? present : new TreeSet<>(asked.getRemovedList());
    effect
        .addAllRemoved(Sets.difference(Sets.intersection(going, present), added))
        .addAllAdded(Sets.difference(added, present));
    return Optional.of(effect.build())
        .filter(it -> it.hasName() || it.getAddedCount() + it.getRemovedCount() > 0);
  }

  List<GroupChange> removing(String user) {
    return byId.keySet().stream()
        .filter(id -> members.containsEntry(id, user))
        .map(id -> GroupChange.newBuilder().setId(id).addRemoved(user).build())
        .toList();
  }

  public void apply(DirectoryChange record) {
    if (record.hasGroup() || record.getReturnedCount() > 0) {
      serial = Math.max(serial + 1, record.getSerial());
    }
    GroupChange change = record.getGroup();
    String id = change.getId();
    Optional<Group> before = find(id);
    if (before.isEmpty() && !change.getCreates()) {
      return;
    }
    if (change.getDeletes() || change.hasName()) {
      before.ifPresent(it -> idsByName.remove(key(it.getName()), id));
    }
    if (change.getDeletes()) {
      byId.remove(id);
      members.removeAll(id);
    } else if (change.hasName()) {
      Group.Builder group = Group.newBuilder().setId(id).setName(change.getName());
      byId.put(id, group.setExternalId(change.getExternalId()).build());
      idsByName.put(key(change.getName()), id);
    }
    change.getRemovedList().forEach(user -> members.remove(id, user));
    members.putAll(id, change.getAddedList());
  }
}
