package org.chainmail.wire.waking;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.KeptSubscription;

/** The devices that every message may wake. One thread changes it, and any may read. */
public final class Phones {
  private record Phone(Hash device, UserId user) {}

  private final Map<Long, Phone> byTag = new ConcurrentHashMap<>();
  private final Map<UserId, List<Hash>> byUser = new ConcurrentHashMap<>();

  /** What servers call a phone among themselves. */
  public static long tagOf(Hash device) {
    return device.a();
  }

  public boolean isEmpty() {
    return byTag.isEmpty();
  }

  public List<Hash> of(UserId user) {
    return byUser.getOrDefault(user, List.of());
  }

  public Optional<Hash> tagged(long tag) {
    return Optional.ofNullable(byTag.get(tag)).map(Phone::device);
  }

  public Optional<UserId> userOf(Hash device) {
    return Optional.ofNullable(byTag.get(tagOf(device))).map(Phone::user);
  }

  public void apply(KeptSubscription subscription) {
    Hash device = Protos.hash(subscription.getDevice());
    if (subscription.getUser().isEmpty()) {
      remove(device);
      return;
    }
    UserId user = new UserId(subscription.getUser());
    if (byTag.putIfAbsent(tagOf(device), new Phone(device, user)) == null) {
      byUser.put(user, Stream.concat(of(user).stream(), Stream.of(device)).toList());
    }
  }

  public void remove(Hash device) {
    Phone phone = byTag.get(tagOf(device));
    if (phone != null && phone.device.equals(device)) {
      byTag.remove(tagOf(device));
      byUser.put(phone.user, of(phone.user).stream().filter(it -> !it.equals(device)).toList());
    }
  }
}
