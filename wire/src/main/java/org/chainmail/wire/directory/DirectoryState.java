package org.chainmail.wire.directory;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.chainmail.frames.Protos;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Decree;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.RevocationArchive;
import org.chainmail.protocol.RevocationHead;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.Suspension;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.relay.Card;
import org.chainmail.wire.relay.Directory;
import org.chainmail.wire.relay.Lookup;
import org.chainmail.wire.relay.Search;
import org.chainmail.wire.waking.Attentions;
import org.chainmail.wire.waking.Phones;
import org.jspecify.annotations.Nullable;

/**
 * The directory in memory: unrevoked certificates, the revocation list and its signed head. One
 * thread changes it, and any may read without waiting on a disk.
 */
public final class DirectoryState {
  public static final int SEARCH_RESULTS = 200;

  /** Keeps a reply well inside a frame. Whoever needs more asks again from where it got to. */
  public static final int REVOCATIONS_PER_REPLY = 20_000;

  private volatile Staff staff = new Staff();
  private volatile Decrees decrees = new Decrees();
  private volatile Suspensions suspensions = new Suspensions();
  private volatile Map<UserId, Long> departures = new ConcurrentHashMap<>();
  private volatile Map<UserId, Long> supersessions = new ConcurrentHashMap<>();
  private volatile Map<UserId, List<Certificate>> serversAndOperators = new ConcurrentHashMap<>();
  private final Map<Hash, byte[]> revoked = new ConcurrentHashMap<>();
  private volatile Set<Hash> decreed = ConcurrentHashMap.newKeySet();

  /** The digests of revocations whose certificates were later revoked again, in other bytes. */
  private final Set<Hash> relisted = ConcurrentHashMap.newKeySet();

  private Map<UserId, Long> witnessesSince = new HashMap<>();
  private final Set<Hash> handedBack = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> boundAt = new ConcurrentHashMap<>();
  private volatile Map<UserId, List<Certificate>> retired = new ConcurrentHashMap<>();
  private volatile Set<Hash> retiredIds = ConcurrentHashMap.newKeySet();
  private List<byte[]> revocations = new ArrayList<>();
  private Hash revocationList = Hash.ZERO;
  private RevocationArchives archives = new RevocationArchives();
  private @Nullable RevocationHead head;
  private final AtomicLong deviceCount = new AtomicLong();
  private final ActiveLevel level = new ActiveLevel();
  private volatile Phones phones = new Phones();
  private final Attentions attentions = new Attentions();
  private volatile Consumer<Directory> onServices = _ -> {};

  /** Present if a whole copy of the revocations shows a level that is below the floor. */
  public Optional<String> whyLevelIsTooLow() {
    return head().flatMap(_ -> level().whyTooLow());
  }

  /** The hospital's active level: the highest that the authority has signed. It never goes down. */
  public Level level() {
    return level.get();
  }

  public ActiveLevel activeLevel() {
    return level;
  }

  public Phones phones() {
    return phones;
  }

  public Attentions attentions() {
    return attentions;
  }

  public Decrees decrees() {
    return decrees;
  }

  /** Whether the revocation list holds a departure of this user. */
  public boolean hasDeparted(UserId user) {
    return departures.containsKey(user);
  }

  /** The serial of their latest, or -1. */
  public long lastDeparture(UserId user) {
    return departures.getOrDefault(user, -1L);
  }

  /** Whether the user is a leaver now. */
  public boolean hasLeft(UserId user) {
    return staff.find(user.name()).filter(Staff.Member::left).isPresent();
  }

  public Suspension suspensionOf(UserId user) {
    return suspensions.of(user);
  }

  /** A leaver's last suspension stays on record, but they are more than suspended. */
  public boolean isSuspended(UserId user) {
    return suspensions.of(user).isInForce() && !hasLeft(user);
  }

  /** A server or an operator is not, even one that has a suspended person's name. */
  public boolean isSuspended(Certificate peer) {
    return peer.role() == Role.DEVICE && isSuspended(peer.subject());
  }

  /** Whether a certificate is here, unrevoked, and no leaver's device. */
  public boolean lists(Certificate certificate) {
    UserId subject = certificate.subject();
    return certificate.role() == Role.DEVICE
        ? staff
            .find(subject.name())
            .filter(it -> !it.left())
            .filter(it -> it.devices().contains(Protos.bytes(certificate.device().encode())))
            .isPresent()
        : serversAndOperators.getOrDefault(subject, List.of()).contains(certificate);
  }

  /** Whether it is a leaver's, which their leaving did not revoke because it had been lost. */
  public boolean isStrayOfALeaver(Certificate certificate) {
    return hasDeparted(certificate.subject())
        && ServerRole.of(certificate.role()).isEmpty()
        && hasLeft(certificate.subject())
        && !lists(certificate);
  }

  /** Whether any node or witness has an unrevoked certificate. */
  public boolean hasServers() {
    return !servers().isEmpty();
  }

  public List<Certificate> operators() {
    return serversAndOperators.values().stream()
        .flatMap(List::stream)
        .filter(it -> it.role() == Role.OPERATOR)
        .sorted(Comparator.comparing(it -> it.subject().name()))
        .toList();
  }

  public List<Certificate> servers() {
    return serversAndOperators.values().stream()
        .flatMap(List::stream)
        .filter(it -> ServerRole.of(it.role()).isPresent())
        .toList();
  }

  /** Rotas of a role, or records policies, with a lower serial than this have been replaced. */
  public long supersededBelow(UserId subject) {
    return supersessions.getOrDefault(subject, 0L);
  }

  public boolean stands(Decree decree) {
    return !isRevoked(decree.id()) && decree.serial() >= supersededBelow(decree.subject());
  }

  /** Whether the directory holds these very bytes, though they may have been replaced since. */
  public boolean holds(Decree decree) {
    return decreed.contains(decree.id());
  }

  public boolean holds(Revocation revocation) {
    return Arrays.equals(revoked.get(revocation.certificate()), revocation.encode())
        || relisted.contains(Hash.digest(revocation.encode()));
  }

  /** How long the list of revocations was when a witness of this name was first certified. */
  public synchronized long revocationsBefore(UserId witness) {
    return witnessesSince.getOrDefault(witness, Long.MAX_VALUE);
  }

  public Staff staff() {
    return staff;
  }

  public boolean isRevoked(Hash certificate) {
    return revoked.containsKey(certificate);
  }

  /** Whether its revocation was lost for a time, in which nodes may have served it. */
  public boolean wasHandedBack(Hash certificate) {
    return handedBack.contains(certificate);
  }

  /** No bytes unless it is revoked. */
  public ByteString revocationOf(Hash certificate) {
    return Protos.bytes(revoked.getOrDefault(certificate, new byte[0]));
  }

  /** The user's unrevoked devices, oldest first. */
  public List<Certificate> devices(UserId user) {
    return staff.find(user.name()).stream()
        .flatMap(member -> member.devices().stream())
        .map(encoded -> Certificate.decode(encoded.toByteArray()))
        .toList();
  }

  /** The spare keys that were revoked along with a device, and still open what they were given. */
  public List<Certificate> retiredSpareKeys(UserId user) {
    return retired.getOrDefault(user, List.of());
  }

  /** What its user is shown, and may revoke. */
  public List<Certificate> devicesAndRetiredKeys(UserId user) {
    return Stream.concat(retiredSpareKeys(user).stream(), devices(user).stream()).toList();
  }

  public boolean keepsWrapsOf(Revocation revoked) {
    return retiredIds.contains(revoked.certificate());
  }

  /** Whether it is revoked, and is no retired spare key. */
  public boolean losesItsWraps(Hash certificate) {
    return isRevoked(certificate) && !retiredIds.contains(certificate);
  }

  /** All whose wraps are kept, retired or not. */
  public List<Certificate> spareKeys(UserId user) {
    return devicesAndRetiredKeys(user).stream().filter(Certificate::isSpareKey).toList();
  }

  /** The unrevoked certificates of every role. */
  public List<Certificate> certificates(UserId subject) {
    List<Certificate> all = new ArrayList<>(devices(subject));
    all.addAll(serversAndOperators.getOrDefault(subject, List.of()));
    return all;
  }

  public static void bindTo(MeterRegistry registry, Supplier<DirectoryState> current) {
    Gauge.builder("chainmail.directory.devices", () -> current.get().deviceCount())
        .register(registry);
    Gauge.builder("chainmail.directory.revocations", () -> current.get().revoked.size())
        .register(registry);
  }

  public void bindHeadTo(MeterRegistry registry) {
    Gauge.builder("chainmail.revocation.head.age", this::headAgeSeconds)
        .baseUnit("seconds")
        .register(registry);
  }

  /** A head from the future counts as old, so that a wrong clock raises the same alert. */
  private double headAgeSeconds() {
    return head()
        .map(signed -> Math.abs(System.currentTimeMillis() - signed.issuedAtMillis()) / 1000.0)
        .orElse(Double.POSITIVE_INFINITY);
  }

  public long deviceCount() {
    return deviceCount.get();
  }

  /** Empty until the authority has been reached once. It may have expired. */
  public synchronized Optional<RevocationHead> head() {
    return Optional.ofNullable(head);
  }

  /** The revocations from a position in the list through {@link #head}. */
  public List<Revocation> revocations(long from) {
    return signedRevocations(from, Integer.MAX_VALUE).stream().map(Revocation::decode).toList();
  }

  /**
   * Answers a device's {@code Lookup}.
   *
   * @throws MalformedException if the answer would not fit in a frame
   */
  public Directory lookup(Lookup request) {
    Directory.Builder reply = Directory.newBuilder();
    addRevocations(request, reply);
    if (request.getDecrees()) {
      reply.mergeFrom(decrees.general());
    }
    if (request.hasServices()) {
      staff.servicesUnless(request.getServices()).ifPresent(reply::setServices);
    }
    long bytes = reply.build().getSerializedSize();
    for (String user : request.getUsersList()) {
      Directory found =
          staff
              .find(user)
              .map(member -> describe(member, request.getDetail()))
              .orElseGet(() -> unknown(user));
      if (request.getDecrees()) {
        found =
            found.toBuilder()
                .mergeFrom(decrees.duties(decrees.rotasListing(new UserId(user))))
                .build();
      }
      if (request.getOffDuty()) {
        // A time that is surely past, by the authority's clock. The device judges the rest.
        long lately = head().map(RevocationHead::issuedAtMillis).orElse(0L);
        attentions.offDutyAt(new UserId(user), lately).ifPresent(reply::addOffDuty);
      }
      bytes += found.getSerializedSize();
      if (bytes > Limits.FRAME_BYTES - 64) {
        throw new MalformedException("the answer would not fit in a frame: look up fewer users");
      }
      reply.mergeFrom(found);
    }
    return reply.build();
  }

  private synchronized void addRevocations(Lookup request, Directory.Builder reply) {
    long from =
        request.getTakesArchives()
            ? archives.addFrom(request.getRevocationsFrom(), reply)
            : request.getRevocationsFrom();
    if (!(request.getTakesArchives() && archives.startsAt(from))) {
      signedRevocations(from, REVOCATIONS_PER_REPLY)
          .forEach(it -> reply.addRevocations(Protos.bytes(it)));
    }
    for (long position : Iterables.limit(request.getArchivedList(), Limits.CARRIED_REVOCATIONS)) {
      reply.addArchived(
          position >= 0 && position < revocations.size()
              ? Protos.bytes(revocations.get((int) position))
              : ByteString.EMPTY);
    }
    head().ifPresent(signed -> reply.setRevocationHead(Protos.bytes(signed.encode())));
  }

  /** How many of the list's items are in archives. */
  public synchronized long archivedCount() {
    return archives.size();
  }

  /** For the authority: an archive of the items after those, up to a position. */
  public synchronized RevocationArchive nextArchive(long through) {
    return archives.next(revocations, through);
  }

  /** It scans every user, so keep it off an event loop. */
  public Directory search(Search request) {
    int limit = (int) Math.min(Integer.toUnsignedLong(request.getLimit()), SEARCH_RESULTS);
    if (request.getRoles()) {
      MalformedException.requireAtMost(
          request.getText().length(), Staff.SEARCH_CHARS, "a search's length");
      return decrees.search(request.getText(), limit);
    }
    Directory.Builder reply = Directory.newBuilder();
    staff.search(request, limit).forEach(it -> reply.mergeFrom(describe(it, Lookup.Detail.CARDS)));
    return reply.build();
  }

  private Directory unknown(String user) {
    Optional<Rota> role = user.startsWith("@") ? decrees.rota(new UserId(user)) : Optional.empty();
    return role.isPresent()
        ? decrees.duties(List.of(role.get()))
        : Directory.newBuilder().addCards(Card.newBuilder().setUser(user)).build();
  }

  private Directory describe(Staff.Member member, Lookup.Detail detail) {
    Directory.Builder found = Directory.newBuilder();
    if (detail == Lookup.Detail.SPARE_KEYS) {
      spareKeys(member.user()).forEach(it -> found.addCertificates(Protos.bytes(it.encode())));
    } else if (detail != Lookup.Detail.DEVICES && isSuspended(member.user())) {
      // Their devices still get keys, so that they have missed nothing if it is undone.
      found.addCards(staff.card(member).toBuilder().setSuspended(true));
    } else if (member.devices().isEmpty()) {
      found.addCards(staff.card(member));
    } else if (detail == Lookup.Detail.CARDS) {
      found.addCards(staff.card(member)).addCertificates(member.devices().getLast());
    } else if (detail == Lookup.Detail.DEVICES) {
      found.addAllCertificates(member.devices());
      if (member.isService()) { // So that it is not made an heir.
        found.addCards(staff.card(member));
      }
    }
    return found.build();
  }

  /**
   * The serial of the last change that bound a login to a staff number or an account, or untied it.
   * 0 if none did.
   */
  public long boundAt(UserId user) {
    return boundAt.getOrDefault(user.name(), 0L);
  }

  /** Returns the revocations that the change made. */
  public List<Revocation> apply(DirectoryChange change) {
    change
        .getStaffNumbersList()
        .forEach(it -> boundAt.merge(it.getUser(), change.getSerial(), Math::max));
    change
        .getAccountsList()
        .forEach(it -> boundAt.merge(it.getUser(), change.getSerial(), Math::max));
    if (change.getListingsCount() == 0) {
      change
          .getUninvitedList()
          .forEach(
              untied ->
                  boundAt.computeIfPresent(untied, (_, at) -> Math.max(at, change.getSerial())));
    }
    long services = staff.servicesDigest();
    change.getListingsList().forEach(staff::list);
    tellOfServicesUnless(services);
    change.getCertificatesList().forEach(this::add);
    if (change.getLeft()) {
      staff.markLeft(new UserId(change.getUninvited(0)));
    }
    List<Revocation> made =
        change.getRevocationsList().stream().map(r -> Revocation.decode(r.toByteArray())).toList();
    if (change.getHandedBack()) {
      made.forEach(it -> handedBack.add(it.certificate()));
    }
    List<Certificate> retiring =
        change.getRetiredList().stream().map(it -> Certificate.decode(it.toByteArray())).toList();
    // First, so that no shard's thread sees one of them as merely revoked.
    made.forEach(it -> retiredIds.remove(it.certificate()));
    retiring.forEach(spare -> retiredIds.add(spare.id()));
    made.forEach(this::revoke);
    retiring.forEach(spare -> addTo(retired, spare));
    if (change.hasSubscription()) {
      phones.apply(change.getSubscription());
    }
    if (change.hasDecreed()) {
      Statements.decreesIn(change.getDecreed()).forEach(it -> decreed.add(it.id()));
      decrees.apply(change.getDecreed());
    }
    return made;
  }

  /** The listener hears what every device should be told when the list of services changes. */
  public void onServices(Consumer<Directory> listener) {
    onServices = listener;
  }

  private void tellOfServicesUnless(long digest) {
    staff
        .servicesUnless(digest)
        .ifPresent(list -> onServices.accept(Directory.newBuilder().setServices(list).build()));
  }

  /** Shuts a certificate out before its revocation has a place in the list. False if it was. */
  boolean bar(Revocation revocation) {
    suspensions.take(revocation);
    return revoked.putIfAbsent(revocation.certificate(), revocation.encode()) == null;
  }

  /**
   * Takes over another branch of the directory. Whatever was revoked here stays so, unless by a
   * thief.
   */
  synchronized void become(DirectoryState other, Trust trust) {
    revoked
        .entrySet()
        .removeIf(
            it ->
                !other.isRevoked(it.getKey())
                    && !Revocation.decode(it.getValue()).isAuthentic(trust));
    other.level.signed().ifPresent(level::learn);
    retiredIds = other.retiredIds;
    revoked.putAll(other.revoked);
    suspensions = Suspensions.in(revoked.values().stream().map(Revocation::decode));
    handedBack.addAll(other.handedBack);
    other.decrees.onNews(decrees.listener());
    phones = other.phones;
    long services = staff.servicesDigest();
    staff = other.staff;
    tellOfServicesUnless(services);
    decrees = other.decrees;
    decreed = other.decreed;
    relisted.addAll(other.relisted);
    witnessesSince = other.witnessesSince;
    departures = other.departures;
    supersessions = other.supersessions;
    serversAndOperators = other.serversAndOperators;
    retired = other.retired;
    revocations = other.revocations;
    revocationList = other.revocationList;
    archives = other.archives;
    head = other.head;
    deviceCount.set(other.deviceCount.get());
  }

  /** For the authority: a head for the list as it stands. */
  public synchronized void signHead(SigningKey authority, long nowMillis) {
    head = RevocationHead.issue(revocations.size(), revocationList, nowMillis, authority);
  }

  /** Takes an authentic head if it describes the start of this list, and says whether it did. */
  synchronized boolean adopt(RevocationHead signed) {
    if (signed.size() > revocations.size() || !signed.list().equals(listHash(signed.size()))) {
      return false;
    }
    head = signed;
    return true;
  }

  private Hash listHash(long size) {
    if (size == revocations.size()) {
      return revocationList;
    }
    Hash list = Hash.ZERO; // Only after a crash between storing a revocation and its head.
    for (byte[] revocation : revocations.subList(0, (int) size)) {
      list = Revocation.decode(revocation).appendTo(list);
    }
    return list;
  }

  private synchronized List<byte[]> signedRevocations(long from, int limit) {
    long through = head == null ? 0 : head.size();
    if (from < 0 || from >= through) {
      return List.of();
    }
    return List.copyOf(revocations.subList((int) from, (int) Math.min(through, from + limit)));
  }

  private void add(ByteString encoded) {
    Certificate certificate = Certificate.decode(encoded.toByteArray());
    if (certificate.role() == Role.DEVICE) {
      staff.add(certificate, encoded);
      deviceCount.incrementAndGet();
    } else {
      addTo(serversAndOperators, certificate);
    }
    if (certificate.role() == Role.WITNESS) {
      noteWitness(certificate.subject());
    }
  }

  private synchronized void noteWitness(UserId name) {
    witnessesSince.putIfAbsent(name, (long) revocations.size());
  }

  private static void addTo(Map<UserId, List<Certificate>> held, Certificate certificate) {
    held.merge(
        certificate.subject(),
        List.of(certificate),
        (before, added) -> Stream.concat(before.stream(), added.stream()).toList());
  }

  private synchronized void revoke(Revocation revocation) {
    revocations.add(revocation.encode());
    level.learn(revocation);
    suspensions.take(revocation);
    archives.onItem(revocation, revocations);
    if (revocation.isDeparture()) {
      departures.merge(revocation.subject(), revocation.serial(), Math::max);
    } else if (revocation.isSupersession()) {
      supersessions.merge(revocation.subject(), revocation.serial(), Math::max);
    }
    byte[] former = revoked.put(revocation.certificate(), revocations.getLast());
    if (former != null && !Arrays.equals(former, revocations.getLast())) {
      relisted.add(Hash.digest(former));
    }
    revocationList = revocation.appendTo(revocationList);
    phones.remove(revocation.certificate());
    if (staff.remove(revocation)) {
      deviceCount.decrementAndGet();
    }
    for (Map<UserId, List<Certificate>> each : List.of(serversAndOperators, retired)) {
      each.computeIfPresent(
          revocation.subject(),
          (_, held) ->
              held.stream().filter(it -> !it.id().equals(revocation.certificate())).toList());
    }
  }
}
