package org.chainmail.client.people;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.chainmail.client.Conversation;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.UserId;

/**
 * The hospital's on-call roles. A role is named by {@link Duty#role}. Thread-safe, and no call
 * blocks.
 */
public interface OnCall {
  /** The roles whose names hold every word, and who holds each. */
  CompletableFuture<List<Duty>> search(String text, int limit);

  /**
   * Those whose rotas list this user. {@code DeviceListener.onRolesChanged} says when to ask again.
   */
  CompletableFuture<List<Duty>> own();

  /**
   * The user's one conversation with a role, which is started if there is none. All on its rota can
   * read it, and its messages call whoever holds the role.
   */
  CompletableFuture<Conversation> writeTo(UserId role);

  /** Anyone on the rota may. It needs the authority, and fails if another handover comes first. */
  CompletableFuture<Duty> handOver(UserId role, UserId holder, Optional<UserId> backup);

  /**
   * Up to 1,000 handovers before a number, newest first. Their signatures and links are checked.
   */
  CompletableFuture<List<Handover>> record(UserId role, long before);
}
