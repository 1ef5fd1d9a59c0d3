package org.chainmail.device.heads;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.chainmail.device.directory.KnownDecrees;
import org.chainmail.device.host.Callback;
import org.chainmail.device.link.AuthorityAsker;
import org.chainmail.device.step.Steps;
import org.chainmail.frames.heads.PostLimits;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.Decreed;
import org.chainmail.wire.authority.Roles;
import org.chainmail.wire.relay.Directory;
import org.chainmail.wire.relay.RoleDuty;

/**
 * The on-call roles whose handovers the witness passes on, or failing that the authority, so that a
 * relay cannot hide one.
 */
public final class FollowedRoles {
  /** A witness that only restarts must not send every device to the authority. */
  private static final long PATIENCE_MILLIS = 60_000;

  private static final int ROLES_AT_ONCE = 100;

  private final Steps steps;
  private final KnownDecrees decrees;
  private final AuthorityAsker authority;
  private final Set<UserId> posted = new HashSet<>(0);
  private OptionalLong unheardSinceMillis = OptionalLong.empty();

  public FollowedRoles(Steps steps, KnownDecrees decrees, AuthorityAsker authority) {
    this.steps = steps;
    this.decrees = decrees;
    this.authority = authority;
  }

  void onConnected() {
    posted.clear();
    unheardSinceMillis = OptionalLong.empty();
  }

  /** Each time that every witness has been tried in vain. */
  void onUnreachable() {
    long now = steps.nowMillis();
    long since = unheardSinceMillis.orElse(now);
    boolean isDue = now - since >= PATIENCE_MILLIS;
    unheardSinceMillis = OptionalLong.of(isDue ? now : since);
    if (isDue) {
      Lists.partition(decrees.duties(), ROLES_AT_ONCE).forEach(this::askAuthorityAbout);
    }
  }

  private void askAuthorityAbout(List<Duty> known) {
    Roles.Builder roles = Roles.newBuilder();
    known.forEach(duty -> roles.addRoles(duty.role().name()));
    authority.ask(
        AuthorityRequest.newBuilder().setDutiesOf(roles),
        Callback.of(reply -> take(reply.getDecreed()), _ -> {}));
  }

  private void take(Decreed told) {
    Map<UserId, Handover> handovers = new TreeMap<>();
    try {
      for (ByteString encoded : told.getHandoversList()) {
        Handover handover = Handover.decode(encoded.toByteArray());
        handovers.put(handover.request().role(), handover);
      }
      for (ByteString encoded : told.getRotasList()) {
        Rota rota = Rota.decode(encoded.toByteArray());
        decrees.learn(new Duty(rota, Optional.ofNullable(handovers.get(rota.role()))));
      }
    } catch (MalformedException _) {
      // It is as if the authority had not answered.
    }
  }

  /** Those that this connection has not been told of, with the serials of their handovers. */
  Map<String, Long> toPost() {
    Map<String, Long> roles = new TreeMap<>();
    for (Duty duty : decrees.duties()) {
      if (roles.size() < PostLimits.ITEMS && posted.add(duty.role())) {
        roles.put(duty.role().name(), duty.handoverSerial());
      }
    }
    return roles;
  }

  void learn(List<RoleDuty> duties) {
    if (!duties.isEmpty()) {
      decrees.learn(Directory.newBuilder().addAllDuties(duties).build());
    }
  }
}
