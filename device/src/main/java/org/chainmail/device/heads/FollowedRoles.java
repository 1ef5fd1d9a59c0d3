package org.chainmail.device.heads;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.chainmail.device.directory.KnownDecrees;
import org.chainmail.frames.heads.PostLimits;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.Directory;
import org.chainmail.wire.relay.RoleDuty;

/** The on-call roles whose handovers the witness passes on, so that a relay cannot hide one. */
final class FollowedRoles {
  private final KnownDecrees decrees;
  private final Set<UserId> posted = new HashSet<>(0);

  FollowedRoles(KnownDecrees decrees) {
    this.decrees = decrees;
  }

  void onConnected() {
    posted.clear();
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
