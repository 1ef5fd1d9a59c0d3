package org.chainmail.device.sending;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.SendId;
import org.chainmail.client.content.Citation;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Summons;
import org.chainmail.wire.authority.Wake;

/**
 * Whom an author's messages call in one conversation. A call on a role names only the role: the
 * authority knows who holds it, whatever a relay has kept from this device.
 */
public record Called(UserId author, Access access, Optional<Duty> duty) {
  /** Those whom an urgent message calls by name. */
  public List<UserId> users() {
    if (roleCalled().isPresent()) {
      return duty.orElseThrow().alsoCalledBy(author, access.members());
    }
    return access.members().keySet().stream()
        .filter(user -> !user.equals(author))
        .filter(
            user ->
                duty.isPresent()
                    ? access.isAdmin(user)
                    : !access.charter().guest().equals(Optional.of(user)))
        .toList();
  }

  private Optional<UserId> roleCalled() {
    return duty.map(Duty::role).filter(_ -> access.isAdmin(author));
  }

  /** For an urgent message that is about to leave. */
  public Wake.Armed armed(SendId send, boolean isAlert) {
    return Wake.Armed.newBuilder()
        .setAlert(isAlert && duty.isEmpty())
        .setSend(Protos.bytes(Wakes.nameOf(send)))
        .addAllUsers(users().stream().map(UserId::name).toList())
        .setRole(roleCalled().map(UserId::name).orElse(""))
        .build();
  }

  /**
   * Keeps a saved urgent message calling until this device can show it, and so state it in full.
   */
  public Summons summons(ConversationId part, long index, Hash entry, SendId send) {
    return Summons.newBuilder()
        .setMessage(Protos.bytes(entry))
        .setConversation(Protos.bytes(part))
        .setIndex(index)
        .setSend(Protos.bytes(Wakes.nameOf(send)))
        .addAllUsers(users().stream().map(UserId::name).toList())
        .setRole(roleCalled().map(UserId::name).orElse(""))
        .build();
  }

  /** Empty unless it is the remark that passes a call on to the backup. */
  public List<Wake.Call> passedOn(Citation cited) {
    return cited.kind() == Citation.Kind.ESCALATED
        ? onRole(cited.hash(), Wake.Call.Stage.PASSED_ON)
        : List.of();
  }

  /** For an acknowledgement, or a correction that is not urgent. */
  public List<Wake.Call> ended(Hash call) {
    return onRole(call, Wake.Call.Stage.ANSWERED);
  }

  private List<Wake.Call> onRole(Hash message, Wake.Call.Stage stage) {
    return duty.stream().map(it -> Wakes.call(it.role(), message, stage)).toList();
  }

  public static Wake.Call corrected(UserId role, Hash version, Hash standing) {
    return Wakes.call(role, version, Wake.Call.Stage.CORRECTED).toBuilder()
        .setReplacement(Protos.bytes(standing))
        .build();
  }

  /** For an urgent message, which takes over any call that its earlier versions left open. */
  public List<Wake.Call> opened(Hash entry, List<Hash> earlier) {
    List<Wake.Call> calls = new ArrayList<>();
    roleCalled()
        .ifPresent(
            called -> {
              for (Hash version : earlier) {
                calls.add(corrected(called, version, entry));
              }
              calls.add(Wakes.call(called, entry, Wake.Call.Stage.OPENED));
            });
    return calls;
  }
}
