package org.chainmail.wire.directory;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.chainmail.frames.Folding;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.RestoreNotice;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Decreed;
import org.chainmail.wire.authority.Roles;
import org.chainmail.wire.relay.Directory;

/**
 * What the authority has decreed and not replaced: the records policy, restore notices, and each
 * role's rota and newest handover. Thread-safe.
 */
public final class Decrees {
  /** Hears what devices should be told, and whose. */
  public interface Listener {
    void onNews(Directory news, Predicate<UserId> concerns);
  }

  private final SortedMap<Integer, RestoreNotice> notices = new TreeMap<>();
  private final SortedMap<UserId, Rota> rotas = new TreeMap<>();
  private final Map<UserId, Handover> handovers = new HashMap<>();
  private final Map<UserId, StandIns> standIns = new HashMap<>();
  private final SetMultimap<UserId, UserId> rolesOf = LinkedHashMultimap.create();
  private Optional<RecordsPolicy> policy = Optional.empty();
  private volatile Object edition = new Object();
  private volatile Listener listener = (_, _) -> {};

  public void onNews(Listener next) {
    listener = next;
  }

  Listener listener() {
    return listener;
  }

  public synchronized Optional<RecordsPolicy> policy() {
    return policy;
  }

  /** The shard in which the conversations of a restored one go on. */
  public synchronized OptionalInt successorOf(int shard) {
    RestoreNotice notice = notices.get(shard);
    return notice == null ? OptionalInt.empty() : OptionalInt.of(notice.successorShard());
  }

  public synchronized List<RestoreNotice> restoreNotices() {
    return List.copyOf(notices.values());
  }

  public synchronized Optional<RestoreNotice> restoreNotice(int shard) {
    return Optional.ofNullable(notices.get(shard));
  }

  public synchronized Optional<Rota> rota(UserId role) {
    return Optional.ofNullable(rotas.get(role));
  }

  public synchronized List<Rota> rotasListing(UserId user) {
    return rolesOf.get(user).stream().flatMap(role -> rota(role).stream()).toList();
  }

  public synchronized Optional<Handover> newestHandover(UserId role) {
    return Optional.ofNullable(handovers.get(role));
  }

  public synchronized Optional<StandIns> standIns(UserId role) {
    return Optional.ofNullable(standIns.get(role));
  }

  public synchronized Optional<Duty> duty(UserId role) {
    return rota(role).map(rota -> new Duty(rota, newestHandover(role)));
  }

  public synchronized List<Duty> duties() {
    return rotas.values().stream().map(it -> new Duty(it, newestHandover(it.role()))).toList();
  }

  /** Another object after each change, which can be told without taking the lock. */
  public Object edition() {
    return edition;
  }

  public synchronized Decreed all() {
    Decreed.Builder all = Decreed.newBuilder();
    policy.ifPresent(it -> all.setRecordsPolicy(Protos.bytes(it.encode())));
    notices.values().forEach(it -> all.addRestoreNotices(Protos.bytes(it.encode())));
    for (Rota rota : rotas.values()) {
      all.addRotas(Protos.bytes(rota.encode()));
      newestHandover(rota.role()).ifPresent(it -> all.addHandovers(Protos.bytes(it.encode())));
    }
    return all.build();
  }

  /** What every device must know. */
  synchronized Directory general() {
    Directory.Builder general = Directory.newBuilder();
    policy.ifPresent(it -> general.setRecordsPolicy(Protos.bytes(it.encode())));
    notices.values().forEach(it -> general.addRestoreNotices(Protos.bytes(it.encode())));
    return general.build();
  }

  public synchronized Decreed dutiesOf(Roles asked) {
    MalformedException.requireAtMost(asked.getRolesCount(), 1000, "the number of roles");
    Decreed.Builder found = Decreed.newBuilder();
    for (String role : new LinkedHashSet<>(asked.getRolesList())) {
      Optional<Duty> duty = duty(new UserId(role));
      duty.ifPresent(it -> found.addRotas(Protos.bytes(it.rota().encode())));
      duty.flatMap(Duty::handover).ifPresent(it -> found.addHandovers(Protos.bytes(it.encode())));
    }
    return found.build();
  }

  synchronized Directory duties(List<Rota> of) {
    Directory.Builder found = Directory.newBuilder();
    for (Rota rota : of) {
      found.addDuties(Protos.duty(new Duty(rota, newestHandover(rota.role()))));
    }
    return found.build();
  }

  /** The roles whose names hold every word, the shortest names first. */
  Directory search(String text, int limit) {
    List<String> words = Folding.query(text).words();
    List<Rota> all;
    synchronized (this) {
      all = List.copyOf(rotas.values());
    }
    return duties(
        all.stream()
            .filter(rota -> !rota.people().isEmpty())
            .filter(
                rota ->
                    words.stream()
                        .allMatch((Folding.fold(rota.name()) + " " + rota.role())::contains))
            .sorted(Comparator.comparingInt(rota -> words.isEmpty() ? 0 : rota.name().length()))
            .limit(limit)
            .toList());
  }

  void apply(Decreed decreed) {
    Set<Rota> changed = record(decreed);
    if (!decreed.getRecordsPolicy().isEmpty() || decreed.getRestoreNoticesCount() > 0) {
      listener.onNews(general(), _ -> true);
    }
    for (Rota rota : changed) {
      listener.onNews(duties(List.of(rota)), new HashSet<>(rota.people())::contains);
    }
  }

  /** Gives the rotas of the roles that changed. */
  private synchronized Set<Rota> record(Decreed decreed) {
    Set<Rota> changed = new LinkedHashSet<>();
    if (!decreed.getRecordsPolicy().isEmpty()) {
      policy = Optional.of(RecordsPolicy.decode(decreed.getRecordsPolicy().toByteArray()));
    }
    for (ByteString encoded : decreed.getRestoreNoticesList()) {
      RestoreNotice notice = RestoreNotice.decode(encoded.toByteArray());
      notices.put(notice.shard(), notice);
    }
    for (ByteString encoded : decreed.getRotasList()) {
      Rota rota = Rota.decode(encoded.toByteArray());
      rota(rota.role())
          .ifPresent(old -> old.people().forEach(user -> rolesOf.remove(user, rota.role())));
      rota.people().forEach(user -> rolesOf.put(user, rota.role()));
      rotas.put(rota.role(), rota);
      standIns.computeIfPresent(rota.role(), (_, named) -> named.within(rota));
      changed.add(rota);
    }
    for (ByteString encoded : decreed.getHandoversList()) {
      Handover handover = Handover.decode(encoded.toByteArray());
      UserId role = handover.request().role();
      StandIns.after(standIns(role), newestHandover(role), handover)
          .ifPresentOrElse(it -> standIns.put(role, it), () -> standIns.remove(role));
      handovers.put(role, handover);
      rota(role).ifPresent(changed::add);
    }
    edition = new Object();
    return changed;
  }
}
