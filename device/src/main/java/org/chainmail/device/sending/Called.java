package org.chainmail.device.sending;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Payload;
import org.chainmail.client.SendId;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Wake;

/**
 * Whom an author's messages call in one conversation. A call on a role names only the role: the
 * authority knows who holds it, whatever a relay has kept from this device.
 */
public record Called(UserId author, Access access, Optional<UserId> role) {
  /** Those whom an urgent message calls by name. */
  public List<UserId> users() {
    return access.members().keySet().stream()
        .filter(user -> !user.equals(author) && roleCalled().isEmpty())
        .filter(
            user ->
                role.isPresent()
                    ? access.isAdmin(user)
                    : !access.charter().guest().equals(Optional.of(user)))
        .toList();
  }

  private Optional<UserId> roleCalled() {
    return role.filter(_ -> access.isAdmin(author));
  }

  /** For an urgent message that is about to leave. */
  public Wake.Armed armed(SendId send) {
    return Wake.Armed.newBuilder()
        .setSend(Protos.bytes(Wakes.nameOf(send)))
        .addAllUsers(users().stream().map(UserId::name).toList())
        .setRole(roleCalled().map(UserId::name).orElse(""))
        .build();
  }

  /** The calls on the role that a saved message opens, passes on or ends. */
  public List<Wake.Call> calls(Payload message, Hash entry) {
    List<Wake.Call> calls = new ArrayList<>();
    Citation cited = Content.citationIn(message).orElse(null);
    if (role.isPresent() && cited != null) {
      switch (cited.kind()) {
        case ACKNOWLEDGEMENT, CORRECTION ->
            calls.add(Wakes.call(role.get(), cited.hash(), Wake.Call.Stage.ANSWERED));
        case ESCALATED ->
            calls.add(Wakes.call(role.get(), cited.hash(), Wake.Call.Stage.PASSED_ON));
        default -> {}
      }
    }
    roleCalled()
        .filter(_ -> Content.isUrgent(message))
        .ifPresent(called -> calls.add(Wakes.call(called, entry, Wake.Call.Stage.OPENED)));
    return calls;
  }
}
