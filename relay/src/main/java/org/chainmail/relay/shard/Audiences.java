package org.chainmail.relay.shard;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.store.ChainStore;
import org.chainmail.relay.store.Landed;

/**
 * Who is owed a conversation's pushes. Most recipients are in a few large conversations, whose
 * members are looked up once and not for each message. Not thread-safe.
 */
final class Audiences {
  private static final int FEWEST_MEMBERS = 13;

  /** About what the access of so many takes. */
  private static final int FEWEST_BYTES = 400;

  private static final int MOST_KEPT = 4096;

  /** The source is the access that they were found in, decoded or not. */
  private record Audience(Object source, int usersKnown, int[] users) {}

  private final Whereabouts whereabouts;
  private final Map<ConversationId, Audience> kept = new HashMap<>();

  Audiences(Whereabouts whereabouts) {
    this.whereabouts = whereabouts;
  }

  /** For each run, the members and those whom its last entry removed. */
  @SuppressWarnings("ReferenceEquality") // A message leaves the very same object in the state.
  List<int[]> ofLanded(List<Landed> landed) {
    List<List<UserId>> names = new ArrayList<>(landed.size());
    for (Landed run : landed) {
      Set<UserId> members = run.state().access().members().keySet();
      if (!run.removed().isEmpty()) {
        names.add(List.copyOf(Sets.union(members, ImmutableSet.copyOf(run.removed()))));
      } else {
        names.add(members.size() < FEWEST_MEMBERS ? new ArrayList<>(members) : List.of());
      }
    }
    List<int[]> found = whereabouts.findAll(names);
    for (int i = 0; i < names.size(); i++) {
      if (names.get(i).isEmpty()) {
        ChainState state = landed.get(i).state();
        Access access = state.access();
        found.set(
            i, recall(state.conversation(), access, it -> it == access, access.members()::keySet));
      }
    }
    return found;
  }

  /** The present members of each, with no state decoded. */
  List<int[]> ofStored(List<ConversationId> conversations, ChainStore store) {
    List<ByteBuffer> accesses = new ArrayList<>(conversations.size());
    List<List<UserId>> names = new ArrayList<>(conversations.size());
    for (ConversationId conversation : conversations) {
      ByteBuffer access = store.accessOf(conversation);
      accesses.add(access);
      names.add(access.remaining() < FEWEST_BYTES ? membersIn(access) : List.of());
    }
    List<int[]> found = whereabouts.findAll(names);
    for (int i = 0; i < names.size(); i++) {
      if (names.get(i).isEmpty()) {
        ByteBuffer access = accesses.get(i);
        found.set(i, recall(conversations.get(i), access, access::equals, () -> membersIn(access)));
      }
    }
    return found;
  }

  private static List<UserId> membersIn(ByteBuffer access) {
    return Access.membersOf(access.duplicate());
  }

  private int[] recall(
      ConversationId conversation,
      Object source,
      Predicate<Object> isSame,
      Supplier<Collection<UserId>> members) {
    int usersKnown = whereabouts.count();
    Audience audience = kept.get(conversation);
    if (audience == null || !isSame.test(audience.source) || audience.usersKnown != usersKnown) {
      if (kept.size() >= MOST_KEPT) {
        kept.clear();
      }
      audience = new Audience(source, usersKnown, whereabouts.find(members.get()));
      kept.put(conversation, audience);
    }
    return audience.users;
  }
}
