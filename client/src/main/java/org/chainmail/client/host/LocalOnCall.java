package org.chainmail.client.host;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.chainmail.client.Conversation;
import org.chainmail.client.people.OnCall;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.UserId;

/** Carries each call about a role to the device's thread. */
record LocalOnCall(CoreThread thread) implements OnCall {
  @Override
  public CompletableFuture<List<Duty>> search(String text, int limit) {
    return thread.ask((core, result) -> core.roles().search(text, limit, result));
  }

  @Override
  public CompletableFuture<List<Duty>> own() {
    return thread.call(core -> core.roles().own());
  }

  @Override
  public CompletableFuture<Conversation> writeTo(UserId role) {
    return thread.ask(
        (core, result) ->
            core.roles().writeTo(role, result.from(id -> new LocalConversation(thread, id))));
  }

  @Override
  public CompletableFuture<Duty> handOver(UserId role, UserId holder, Optional<UserId> backup) {
    return thread.ask((core, result) -> core.roles().handOver(role, holder, backup, result));
  }

  @Override
  public CompletableFuture<List<Handover>> record(UserId role, long before) {
    return thread.ask((core, result) -> core.roles().record(role, before, result));
  }
}
