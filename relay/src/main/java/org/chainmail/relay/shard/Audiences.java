package org.chainmail.relay.shard;

import com.google.common.collect.Iterables;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;

/**
 * Who is owed a conversation's pushes. Most recipients are in a few large conversations, whose
 * members are looked up once and not for each message. Not thread-safe.
 */
final class Audiences {
  private static final int FEWEST_MEMBERS = 13;
  private static final int MOST_KEPT = 4096;

  private record Audience(Access access, int usersKnown, List<Whereabouts.User> users) {}

  private final Whereabouts whereabouts;
  private final Map<ConversationId, Audience> kept = new HashMap<>();

  Audiences(Whereabouts whereabouts) {
    this.whereabouts = whereabouts;
  }

  /** The members, and those whom the last entry removed. */
  @SuppressWarnings("ReferenceEquality") // A message leaves the very same object in the state.
  List<Whereabouts.User> of(ChainState state, List<UserId> removed) {
    Access access = state.access();
    Iterable<UserId> members = access.members().keySet();
    if (!removed.isEmpty()) {
      return whereabouts.find(
          Iterables.concat(members, Iterables.filter(removed, user -> !access.isMember(user))));
    }
    if (access.members().size() < FEWEST_MEMBERS) {
      return whereabouts.find(members);
    }
    int usersKnown = whereabouts.count();
    Audience audience = kept.get(state.conversation());
    if (audience == null || audience.access != access || audience.usersKnown != usersKnown) {
      if (kept.size() >= MOST_KEPT) {
        kept.clear();
      }
      audience = new Audience(access, usersKnown, whereabouts.find(members));
      kept.put(state.conversation(), audience);
    }
    return audience.users;
  }
}
