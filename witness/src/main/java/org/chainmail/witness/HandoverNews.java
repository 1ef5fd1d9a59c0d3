package org.chainmail.witness;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.directory.Decrees;
import org.chainmail.wire.relay.RoleDuty;
import org.jspecify.annotations.Nullable;

/** The handovers that one device has not been told of. Nothing else shows a relay hiding one. */
final class HandoverNews {
  private static final int MOST_ROLES = 1024;

  private final UserId user;
  private final Map<UserId, Long> held = new HashMap<>(0);
  private @Nullable Object lookedAt;

  HandoverNews(UserId user) {
    this.user = user;
  }

  void follow(Map<String, Long> roles) {
    roles.forEach((role, serial) -> note(new UserId(role), serial));
    lookedAt = roles.isEmpty() ? lookedAt : null;
  }

  List<RoleDuty> take(Decrees decrees) {
    Object edition = decrees.edition();
    if (edition.equals(lookedAt)) {
      return List.of();
    }
    lookedAt = edition;
    decrees.rotasListing(user).forEach(rota -> note(rota.role(), 0));
    List<RoleDuty> news = new ArrayList<>();
    for (Map.Entry<UserId, Long> each : held.entrySet()) {
      Duty duty = decrees.duty(each.getKey()).orElse(null);
      if (duty != null && duty.handoverSerial() > each.getValue()) {
        each.setValue(duty.handoverSerial());
        news.add(Protos.duty(duty));
      }
    }
    return news;
  }

  private void note(UserId role, long serial) {
    if (held.size() < MOST_ROLES) {
      held.merge(role, serial, Math::max);
    }
  }
}
