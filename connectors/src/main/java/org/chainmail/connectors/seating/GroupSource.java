package org.chainmail.connectors.seating;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.chainmail.authority.lists.SeatList;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.FindProvided;
import org.chainmail.wire.authority.Group;
import org.chainmail.wire.authority.Provided;
import org.chainmail.wire.directory.AuthorityClient;

/** The identity system's groups, from the authority itself. */
public final class GroupSource implements Source {
  private static final String ADMINS = " ADMINS";
  private static final int PAGE = 200;

  private final AuthorityClient authority;
  private final Pattern chosen;
  private long serial = -1;
  private List<WantedWard> wanted = List.of();

  /** In a pattern, a star stands for any text, and case does not count. */
  public GroupSource(AuthorityClient authority, List<String> patterns) {
    this.authority = authority;
    chosen =
        Pattern.compile(
            patterns.stream().map(GroupSource::regexOf).collect(Collectors.joining("|")));
  }

  private static String regexOf(String pattern) {
    return Splitter.on('*')
        .splitToStream(SeatList.spelling(pattern))
        .map(Pattern::quote)
        .collect(Collectors.joining(".*"));
  }

  @Override
  public List<WantedWard> read() throws IOException {
    Provided summary = page(0, 0);
    if (summary.getGroupsSerial() != serial) {
      List<Group> groups = new ArrayList<>();
      Provided page;
      do {
        page = page(groups.size(), PAGE);
      } while (groups.addAll(page.getGroupsList()) && groups.size() < page.getTotal());
      wanted = wardsOf(groups);
      serial = summary.getGroupsSerial();
    }
    return wanted;
  }

  private Provided page(int skip, int limit) throws IOException {
    FindProvided.Builder which = FindProvided.newBuilder().setSkip(skip).setLimit(limit);
    return authority.provided(
        AuthorityRequest.newBuilder()
            .setFindGroups(which.setWithMembers(true).setWithoutLeavers(true)));
  }

  /** The group "Ward 7 admins" names the admins of "Ward 7", and is no ward. */
  private List<WantedWard> wardsOf(List<Group> groups) {
    Map<String, Group> byName = new TreeMap<>();
    groups.forEach(it -> byName.put(SeatList.spelling(it.getName()), it));
    List<WantedWard> wards = new ArrayList<>();
    byName.forEach(
        (name, group) -> {
          if (chosen.matcher(name).matches() && !name.endsWith(ADMINS)) {
            Set<UserId> admins =
                usersOf(byName.getOrDefault(name + ADMINS, Group.getDefaultInstance()));
            wards.add(
                new WantedWard(
                    group.getId(),
                    group.getName(),
                    Sets.union(usersOf(group), admins).immutableCopy(),
                    admins,
                    Set.of(),
                    false));
          }
        });
    return wards;
  }

  private static Set<UserId> usersOf(Group group) {
    return group.getMembersList().stream().map(UserId::new).collect(Collectors.toSet());
  }
}
