package org.chainmail.device.directory;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.link.Requests;
import org.chainmail.device.step.Steps;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.RestoreNotice;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Decreed;
import org.chainmail.wire.relay.Directory;
import org.chainmail.wire.relay.Lookup;
import org.chainmail.wire.relay.RoleDuty;
import org.jspecify.annotations.Nullable;

/**
 * The records policy, the restore notices and the on-call roles, as far as this device has been
 * told. A relay can hold back a newer policy or rota, but not the revocation of the older.
 */
public final class KnownDecrees {
  private static final String NOTE = "decrees";

  /** Only those on a role's rota are told of its handovers unasked. An open page asks every 5 s. */
  private static final long DUTY_FRESH_MILLIS = 4000;

  private final Trust trust;
  private final Steps steps;
  private final DeviceStore store;
  private final Requests requests;
  private final Revocations revocations;
  private final Runnable onNews;
  private final Map<Integer, RestoreNotice> notices = new TreeMap<>();
  private final Map<UserId, Duty> duties = new TreeMap<>();
  private final Map<UserId, Long> answeredAtMillis = new TreeMap<>();
  private final Set<UserId> asking = new TreeSet<>();
  private Optional<RecordsPolicy> policy = Optional.empty();
  private boolean goesByLastHeard;
  private Runnable onLost = () -> {};

  public KnownDecrees(
      Trust trust,
      Steps steps,
      DeviceStore store,
      Requests requests,
      Revocations revocations,
      Runnable onNews) {
    this.trust = trust;
    this.steps = steps;
    this.store = store;
    this.requests = requests;
    this.revocations = revocations;
    this.onNews = onNews;
  }

  public void load() {
    var _ = take(keptIn(store));
  }

  /** Runs whenever a node lacks a policy, a rota or a handover that this device holds. */
  public void onLost(Runnable listener) {
    onLost = listener;
  }

  /** After a succession. */
  public void forgetForgeries() {
    policy = Optional.empty();
    notices.clear();
    duties.clear();
    answeredAtMillis.clear();
    load();
    onNews.run();
  }

  public void learnFromOtherProcesses() {
    learn(keptIn(store));
  }

  /** For a store on which no device is open. Each notice was authentic when it was kept. */
  public static List<Integer> restoredShards(DeviceStore store) {
    return keptIn(store).getRestoreNoticesList().stream()
        .map(notice -> RestoreNotice.decode(notice.toByteArray()).shard())
        .toList();
  }

  private static Directory keptIn(DeviceStore store) {
    byte[] stored = store.note(NOTE);
    try {
      return stored == null ? Directory.getDefaultInstance() : Directory.parseFrom(stored);
    } catch (InvalidProtocolBufferException e) {
      throw new ChainmailException("the device's copy of the authority's decrees is damaged", e);
    }
  }

  public Optional<RecordsPolicy> policy() {
    return policy.filter(revocations::stands);
  }

  public Optional<RestoreNotice> notice(ConversationId conversation) {
    return notices.isEmpty()
        ? Optional.empty()
        : Optional.ofNullable(notices.get(conversation.shard()));
  }

  /** Those of a shard and of the higher ones, to which each restore moves a ward. */
  public List<RestoreNotice> noticesFrom(int shard) {
    return notices.values().stream().filter(it -> it.shard() >= shard).toList();
  }

  /** 0 without a restore notice. It changes with each, though several are issued at one time. */
  public long noticesVersion() {
    return notices.values().stream().mapToLong(RestoreNotice::atMillis).sum();
  }

  /** As last heard. */
  public Optional<Duty> duty(UserId role) {
    return Optional.ofNullable(duties.get(role));
  }

  /** Every role that this device has had to do with, as last heard. */
  public List<Duty> duties() {
    return List.copyOf(duties.values());
  }

  /** Empty also if the rota that this device holds has been replaced. */
  public Optional<Rota> rota(UserId role) {
    return duty(role).map(Duty::rota).filter(revocations::stands);
  }

  public List<Duty> listing(UserId user) {
    return duties.values().stream()
        .filter(duty -> duty.lists(user) && rota(duty.role()).isPresent())
        .toList();
  }

  /** Whether the relay has yet to answer for a rota that this device lacks. It is asked. */
  public boolean awaitsRota(UserId role) {
    return rota(role).isEmpty() && refresh(role);
  }

  /** Runs work that has no role refreshed whose rota is known. */
  public <T> T asLastHeard(Supplier<T> work) {
    goesByLastHeard = true;
    try {
      return work.get();
    } finally {
      goesByLastHeard = false;
    }
  }

  /** Asks the relay unless it has lately answered. True while the answer is on its way. */
  public boolean refresh(UserId role) {
    Long answered = answeredAtMillis.get(role);
    if ((answered == null || steps.nowMillis() - answered > DUTY_FRESH_MILLIS)
        && !(goesByLastHeard && rota(role).isPresent())
        && asking.add(role)) {
      requests.ask(
          Requests.NO_SHARD,
          DirectoryLookups.lookup(List.of(role), Lookup.Detail.CARDS),
          reply -> {
            asking.remove(role);
            answeredAtMillis.put(role, steps.nowMillis());
            missIn(reply.getDirectory(), Set.of(role), false);
            if (!learn(reply.getDirectory()) && rota(role).isEmpty()) {
              onNews.run();
            }
          });
    }
    return asking.contains(role);
  }

  void onRevoked(Revocation revocation) {
    answeredAtMillis.remove(revocation.subject());
  }

  /** Keeps whatever is authentic and newer than what is held. True if anything was. */
  public boolean learn(Directory news) {
    boolean changed = take(news);
    if (changed) {
      store.putNote(NOTE, encode());
      onNews.run();
    }
    return changed;
  }

  /**
   * Looks for what a restored authority may have lost, in the answer to a lookup.
   *
   * @param withDecrees whether it asked for the policy, and for the rotas that list those users
   */
  void missIn(Directory answer, Set<UserId> asked, boolean withDecrees) {
    Map<UserId, Duty> told = new TreeMap<>();
    try {
      for (RoleDuty each : answer.getDutiesList()) {
        Duty duty = decode(each);
        told.put(duty.role(), duty);
      }
      boolean lacksPolicy =
          withDecrees && policy().filter(it -> it.serial() > policySerial(answer)).isPresent();
      if (lacksPolicy
          || duties.values().stream()
              .filter(
                  held ->
                      asked.contains(held.role())
                          || (withDecrees && asked.stream().anyMatch(held::lists)))
              .anyMatch(held -> isAhead(held, told.get(held.role())))) {
        onLost.run();
      }
    } catch (MalformedException _) {
      // It says nothing of the authority.
    }
  }

  private static long policySerial(Directory answer) {
    return answer.getRecordsPolicy().isEmpty()
        ? 0
        : RecordsPolicy.decode(answer.getRecordsPolicy().toByteArray()).serial();
  }

  private boolean isAhead(Duty held, @Nullable Duty told) {
    return (told != null && held.handoverSerial() > told.handoverSerial())
        || (revocations.stands(held.rota())
            && (told == null || isUnknownTo(told.rota(), held.rota())));
  }

  /** After a restore two rotas can have one serial, which only the authority can settle. */
  private static boolean isUnknownTo(Rota told, Rota held) {
    return held.serial() > told.serial()
        || (held.serial() == told.serial() && !held.id().equals(told.id()));
  }

  /** For one that a search has found, or a handover that the authority has just taken. */
  public void learn(Duty duty) {
    learn(Directory.newBuilder().addDuties(Protos.duty(duty)).build());
  }

  /** The authentic duties in an answer, in its order. Nothing is kept. */
  public List<Duty> dutiesIn(Directory answer) {
    return answer.getDutiesList().stream().map(this::newer).flatMap(Optional::stream).toList();
  }

  private boolean take(Directory news) {
    boolean changed = false;
    try {
      if (!news.getRecordsPolicy().isEmpty()) {
        changed = take(RecordsPolicy.decode(news.getRecordsPolicy().toByteArray()));
      }
      for (ByteString notice : news.getRestoreNoticesList()) {
        changed |= take(RestoreNotice.decode(notice.toByteArray()));
      }
      for (Duty duty : dutiesIn(news)) {
        changed |= !duty.equals(duties.put(duty.role(), duty));
      }
    } catch (MalformedException _) {
      // It is as if the relay had held the rest back.
    }
    return changed;
  }

  private boolean take(RecordsPolicy told) {
    boolean newer =
        told.serial() > policy.map(RecordsPolicy::serial).orElse(0L) && told.isAuthentic(trust);
    policy = newer ? Optional.of(told) : policy;
    return newer;
  }

  private boolean take(RestoreNotice told) {
    RestoreNotice held = notices.get(told.shard());
    boolean newer = (held == null || told.atMillis() > held.atMillis()) && told.isAuthentic(trust);
    if (newer) {
      notices.put(told.shard(), told);
    }
    return newer;
  }

  /** The newer rota and the newer handover, of those told and those held. */
  private Optional<Duty> newer(RoleDuty encoded) {
    Duty told = decode(encoded);
    Optional<Duty> held = duty(told.role());
    Optional<Handover> handover =
        told.handover()
            .filter(it -> it.serial() > held.map(Duty::handoverSerial).orElse(0L))
            .filter(it -> it.request().role().equals(told.role()) && it.isAuthentic(trust))
            .or(() -> held.flatMap(Duty::handover));
    return held.map(Duty::rota)
        .filter(it -> it.serial() >= told.rota().serial())
        .or(() -> Optional.of(told.rota()).filter(it -> it.isAuthentic(trust)))
        .map(it -> new Duty(it, handover));
  }

  private static Duty decode(RoleDuty told) {
    return new Duty(
        Rota.decode(told.getRota().toByteArray()),
        Optional.of(told.getHandover())
            .filter(encoded -> !encoded.isEmpty())
            .map(encoded -> Handover.decode(encoded.toByteArray())));
  }

  /** All but the restore notices, since the shards that a lost one names may be gone. */
  Decreed.Builder toHandBack() {
    Decreed.Builder held = Decreed.newBuilder();
    policy.ifPresent(it -> held.setRecordsPolicy(Protos.bytes(it.encode())));
    for (Duty duty : duties.values()) {
      held.addRotas(Protos.bytes(duty.rota().encode()));
      duty.handover().ifPresent(it -> held.addHandovers(Protos.bytes(it.encode())));
    }
    return held;
  }

  private byte[] encode() {
    Directory.Builder all = Directory.newBuilder();
    policy.ifPresent(it -> all.setRecordsPolicy(Protos.bytes(it.encode())));
    notices.values().forEach(it -> all.addRestoreNotices(Protos.bytes(it.encode())));
    for (Duty duty : duties.values()) {
      all.addDuties(Protos.duty(duty));
    }
    return all.build().toByteArray();
  }
}
