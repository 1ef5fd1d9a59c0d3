package org.chainmail.wire.waking;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Charter;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AttentionNews;
import org.chainmail.wire.authority.UserAttention;
import org.chainmail.wire.relay.Directory;

/**
 * A relay node's copy of who has muted what, and who is off duty. They change too often for the
 * directory's log, so a node holds them only in memory. Thread-safe.
 */
public final class Attentions {

  private final Map<UserId, AttentionRecords> byUser = new ConcurrentHashMap<>();
  private volatile Consumer<UserId> listener = _ -> {};
  private long serial;
  private long sum;

  public void onChange(Consumer<UserId> next) {
    listener = next;
  }

  /** As a restart does. */
  public synchronized void clear() {
    byUser.clear();
    serial = 0;
    sum = 0;
  }

  /** Through which it is complete. */
  public synchronized long serial() {
    return serial;
  }

  public synchronized void apply(AttentionNews news) {
    if (news.getNewest() < serial) {
      serial = 0; // The authority was restored.
    }
    for (UserAttention each : news.getChangedList()) {
      UserId user = new UserId(each.getUser());
      AttentionRecords held = byUser.getOrDefault(user, AttentionRecords.NONE);
      AttentionRecords newest = held.withNewerOf(AttentionRecords.of(each));
      byUser.put(user, newest);
      sum += newest.sumOfSerials() - held.sumOfSerials();
      serial = each.getSerial();
      listener.accept(user);
    }
  }

  /** For news that has been applied. Zero unless the authority lacks records that are held here. */
  public synchronized long lead(AttentionNews news) {
    return serial == news.getNewest() ? sum - news.getSum() : 0;
  }

  public List<UserAttention> all() {
    return byUser.entrySet().stream()
        .map(it -> it.getValue().toMessage(it.getKey()).build())
        .toList();
  }

  /** Whether what is not urgent in a conversation is to leave a user in peace. */
  public boolean spares(UserId user, ConversationId id, Charter charter, long nowMillis) {
    AttentionRecords held = byUser.get(user);
    return held != null
        && (held.offDuty().filter(it -> it.holdsAt(nowMillis)).isPresent()
            || held.mutes().filter(it -> it.covers(id, charter)).isPresent());
  }

  public Optional<ByteString> offDutyAt(UserId user, long millis) {
    return Optional.ofNullable(byUser.get(user))
        .flatMap(AttentionRecords::offDuty)
        .filter(it -> it.holdsAt(millis))
        .map(it -> Protos.bytes(it.encode()));
  }

  /** For that user's devices alone. */
  public Optional<Directory> ownOf(UserId user) {
    AttentionRecords held = byUser.get(user);
    if (held == null) {
      return Optional.empty();
    }
    Directory.Builder own = Directory.newBuilder();
    held.mutes().ifPresent(it -> own.setMutes(Protos.bytes(it.encode())));
    held.offDuty().ifPresent(it -> own.addOffDuty(Protos.bytes(it.encode())));
    return Optional.of(own.build());
  }
}
