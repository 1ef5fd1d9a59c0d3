package org.chainmail.page;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.chainmail.client.Summary;
import org.chainmail.client.people.Audience;
import org.chainmail.client.store.Recent;
import org.chainmail.device.DeviceCore;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;

/**
 * Who is in each conversation that is being read. A ward's hundreds are named when they change, and
 * not again with each message.
 */
final class MemberLists {
  private static final int KEPT = 8;

  /** No other list has the same tag, even in another run of the device. */
  record Listed(String tag, List<Shown.Member> members, List<String> cautions) {}

  private record Kept(List<Object> madeFrom, List<UserId> concerned, Listed listed) {}

  private final UserId self;
  private final DeviceCore device;
  private final People people;
  private final Map<ConversationId, Kept> kept = new Recent<>(KEPT);

  MemberLists(Session session, People people) {
    self = session.user();
    device = session.device();
    this.people = people;
  }

  Listed of(Summary summary) {
    List<Object> madeFrom =
        List.of(
            device.addressBook().revision(),
            summary.members(),
            summary.unconfirmed(),
            summary.charter(),
            summary.duty(),
            summary.partner(),
            summary.rivals(),
            summary.lastLeavers());
    Kept known = kept.get(summary.id());
    if (known != null && known.madeFrom.equals(madeFrom)) {
      device.colleagues().refresh(known.concerned);
      return known.listed;
    }
    List<UserId> concerned = Audience.concerned(summary);
    Audience audience = Audience.of(self, summary, device.colleagues().of(concerned));
    Listed listed =
        new Listed(device.newSendId().toString(), membersOf(summary), audience.cautions());
    kept.put(summary.id(), new Kept(madeFrom, concerned, listed));
    return listed;
  }

  private List<Shown.Member> membersOf(Summary summary) {
    List<UserId> users = summary.members().keySet().stream().sorted().toList();
    List<Shown.Person> persons = people.of(users);
    List<Shown.Member> members = new ArrayList<>();
    for (UserId user : users) {
      members.add(
          new Shown.Member(
              persons.get(members.size()),
              summary.isAdmin(user),
              summary.unconfirmed().contains(user),
              summary.charter().isKeeper(user)));
    }
    return members;
  }
}
