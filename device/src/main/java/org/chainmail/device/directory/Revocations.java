package org.chainmail.device.directory;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Multimap;
import com.google.common.collect.MultimapBuilder;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.roster.RevocationNews;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Confirmation;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Decree;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.RevocationArchive;
import org.chainmail.protocol.RevocationHead;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Succession;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/**
 * The device's verified copy of the authority's revocation list. It never gives up a revocation.
 * Those that a restored authority has lost follow the rest, until they have been handed back.
 *
 * <p>The start of the list may be {@linkplain ArchivedRevocations archived}. {@link #isRevoked}
 * covers that, but whoever is to write an entry must first ask whether the device {@link #hasAllOf}
 * its people.
 */
public final class Revocations {

  /** How far a head may be dated ahead before it counts as signed by a wrong clock. */
  private static final long EARLIEST_MILLIS = 120_000;

  /** The authority's time. */
  public interface Clock {
    long nowMillis();

    /** The authority signed a head at this time. */
    void onSigned(long atMillis);
  }

  /** An operator who repeats a lost revocation may give it another subject. Both then stand. */
  private record Claim(Hash certificate, UserId subject) {
    static Claim of(Revocation revocation) {
      return new Claim(revocation.certificate(), revocation.subject());
    }
  }

  private final Trust trust;
  private final StoredRevocations stored;
  private final ArchivedRevocations archived;
  private Consumer<Set<Integer>> onLacking = _ -> {};
  private final Clock clock;
  private final Map<Hash, Revocation> byCertificate = new HashMap<>();
  private final Multimap<UserId, Revocation> byUser =
      MultimapBuilder.hashKeys(0).arrayListValues(1).build();

  private record DueIn(Access access, List<Revocation> departures) {}

  /** A send asks many times, and each answer is a pass over the members. */
  private @Nullable DueIn lastDue;

  private final Multimap<UserId, Revocation> departures =
      MultimapBuilder.hashKeys(0).arrayListValues(1).build();
  private final Map<UserId, Long> supersededBelow = new HashMap<>(0);
  private final List<Revocation> unproven = new ArrayList<>(0);

  /** What follows the archives. */
  private final List<Revocation> list = new ArrayList<>(0);

  private Hash listHash = Hash.ZERO;
  private Level level = Level.ONE;
  private Optional<Revocation> signedLevel = Optional.empty();

  /** Every chain must record these. */
  private final List<Revocation> successions = new ArrayList<>(0);

  /** In the order in which they came, which a restore does not change. */
  private final List<Revocation> learned = new ArrayList<>(0);

  /** The authority's list from its start, while it seems not to be this one. */
  private @Nullable List<Revocation> rereading;

  private Consumer<List<Revocation>> onLost = _ -> {};
  private @Nullable RevocationHead newest;

  /** The last head that lost to the newest. It wins after all if the clock turns out wrong. */
  private @Nullable RevocationHead passedOver;

  private OptionalLong wholeAtMillis = OptionalLong.empty();
  private final List<Runnable> onLearned = new ArrayList<>(1);

  public Revocations(Trust trust, DeviceStore store, Clock clock) {
    this.clock = clock;
    this.trust = trust;
    stored = new StoredRevocations(store);
    archived = new ArchivedRevocations(store);
  }

  public void load() {
    archived.load();
    startAfterArchives();
    stored.load().forEach(this::add);
  }

  private void startAfterArchives() {
    listHash = archived.end().hash();
    for (Revocation item : archived.whole()) {
      if (!byCertificate.containsKey(item.certificate()) && item.subject().isRole()) {
        learned.add(item); // A person's is no news.
      }
      index(item);
    }
  }

  /** Hears the positions of archived items that are needed whole. */
  public void onLacking(Consumer<Set<Integer>> listener) {
    onLacking = listener;
  }

  /** Whether it holds whole all that is listed about these people. If not, that is fetched. */
  public boolean hasAllOf(Iterable<UserId> users) {
    return hasWhole(
        lacking ->
            users.forEach(
                user -> {
                  archived.addLacking(user, false, lacking);
                  archived.addLacking(user, true, lacking);
                }));
  }

  /** The same for certificates, whose users may no longer be members. */
  public boolean hasAllOfDevices(Iterable<Hash> ids) {
    return hasWhole(lacking -> ids.forEach(id -> archived.addLacking(id, lacking)));
  }

  private boolean hasWhole(Consumer<Set<Integer>> search) {
    if (!archived.isInUse()) {
      return true;
    }
    Set<Integer> lacking = new TreeSet<>();
    search.accept(lacking);
    if (!lacking.isEmpty()) {
      onLacking.accept(lacking);
    }
    return lacking.isEmpty();
  }

  /** Gives whether any was lacking. */
  boolean learnArchived(List<Revocation> items) {
    if (!archived.keep(items, trust)) {
      return false;
    }
    archived.whole().forEach(this::index);
    return true;
  }

  /** Only while it holds nothing else. */
  public boolean takesArchives() {
    return list.isEmpty() && unproven.isEmpty() && rereading == null && archived.canGrow();
  }

  /** As {@link #learn(long, List, RevocationHead)}, where archives may come before the tail. */
  public void learn(long from, List<ByteString> archives, List<ByteString> tail, ByteString head) {
    List<RevocationArchive.Vouched> offered =
        archives.stream().map(it -> RevocationArchive.Vouched.decode(it.toByteArray())).toList();
    if (takesArchives() && archived.extend(offered, trust)) {
      startAfterArchives();
    }
    learn(
        offered.isEmpty() ? from : offered.getLast().archive().end().index(),
        tail.stream().map(it -> Revocation.decode(it.toByteArray())).toList(),
        RevocationHead.decode(head.toByteArray()));
  }

  /** After a succession. The list is not whole again until a head of the new key says so. */
  public void forgetForgeries() {
    List<Revocation> genuine = list.stream().filter(it -> it.isAuthentic(trust)).toList();
    if (archived.forgetIfForged(trust) || genuine.size() < list.size()) {
      list.clear();
      byCertificate.clear();
      byUser.clear();
      departures.clear();
      lastDue = null;
      supersededBelow.clear();
      successions.clear();
      int known = learned.size();
      startAfterArchives();
      genuine.forEach(this::add);
      learned.subList(known, learned.size()).clear();
      stored.replace(list, list.size());
    }
    unproven.clear();
    rereading = null;
    newest = null;
    passedOver = null;
    wholeAtMillis = OptionalLong.empty();
    onLearned.forEach(Runnable::run);
  }

  /** Also false for a forged one that was looked up before a succession. */
  public boolean isGood(Certificate device) {
    return !isRevoked(device.id())
        && (trust.keys().serial() == 0 || trust.certifies(device, Role.DEVICE));
  }

  /** Runs after each new head or part of the list. */
  public void onLearned(Runnable listener) {
    onLearned.add(listener);
  }

  /** Hears, with each head that lacks some, of the revocations that the authority has lost. */
  public void onLost(Consumer<List<Revocation>> listener) {
    onLost = listener;
  }

  /** Whether the device holds all that the newest head it has seen lists. */
  boolean isWhole() {
    return newest != null && isOfThisList(newest);
  }

  private boolean isOfThisList(RevocationHead head) {
    return head.size() == size() && head.list().equals(listHash);
  }

  /** When the authority last signed a list that the device holds whole. */
  public OptionalLong wholeAtMillis() {
    return wholeAtMillis;
  }

  /** The highest that the authority has signed, whose forms may be written. It never goes down. */
  public Level level() {
    return level;
  }

  /** The authority's word on the level, if that is above the one given. */
  public Optional<Revocation> signedLevelAbove(Level known) {
    return known.isBelow(level) ? signedLevel : Optional.empty();
  }

  public long size() {
    return archived.end().index() + list.size();
  }

  /** All but the first so many that the device learned. */
  public List<Revocation> since(long count) {
    return List.copyOf(learned.subList((int) count, learned.size()));
  }

  /** What a store lists, without a device to run it. */
  public static Set<Hash> certificatesIn(DeviceStore store) {
    return new StoredRevocations(store)
        .load().stream().map(Revocation::certificate).collect(Collectors.toSet());
  }

  /** As {@link #isRevoked} answers now, for any thread. */
  public Predicate<Hash> snapshot() {
    return archived.marked().or(ImmutableSet.copyOf(byCertificate.keySet())::contains);
  }

  public boolean isRevoked(Hash certificate) {
    return byCertificate.containsKey(certificate) || archived.marks(certificate);
  }

  /** False once a later one has been signed. */
  public boolean stands(Decree decree) {
    return !isRevoked(decree.id()) && !isSuperseded(decree.subject(), decree.serial());
  }

  /** Up to release 0.3.0 policies were counted from 1, and only revoked by their ids. */
  public boolean isPolicyReplaced(long serial) {
    return isSuperseded(RecordsPolicy.SUBJECT, serial) || countOf(RecordsPolicy.SUBJECT) >= serial;
  }

  private boolean isSuperseded(UserId subject, long serial) {
    return serial < supersededBelow.getOrDefault(subject, 0L);
  }

  public Optional<Revocation> of(Hash certificate) {
    return Optional.ofNullable(byCertificate.get(certificate));
  }

  public RevocationNews news(long nowMillis) {
    return new RevocationNews(this::isRevoked, isCurrent(nowMillis), level());
  }

  /**
   * Whether the device holds the whole list under an unexpired head. Keys are wrapped only then.
   */
  public boolean isCurrent(long nowMillis) {
    return isWhole() && !isExpired(nowMillis);
  }

  public boolean isExpired(long nowMillis) {
    return newest != null && (newest.isExpired(nowMillis) || isEarly(newest, nowMillis));
  }

  /** The revocations of members' devices, and the successions, that a chain has not recorded. */
  public List<Revocation> unrecordedIn(Access access) {
    if (successions.isEmpty()
        && byUser.keySet().size() < access.members().size()
        && byUser.keySet().stream().noneMatch(access.members()::containsKey)) {
      return List.of();
    }
    // Every send asks, and a stream would cost it several times as much.
    List<Revocation> unrecorded =
        new ArrayList<>(access.members().isEmpty() ? List.of() : successions);
    for (UserId user : access.members().keySet()) {
      if (byUser.containsKey(user) && !user.isRole()) {
        unrecorded.addAll(byUser.get(user));
      }
    }
    unrecorded.removeIf(revocation -> access.revoked().contains(revocation.certificate()));
    return unrecorded;
  }

  /**
   * The departures of members that a chain has not acted on. Only each one's latest counts, since
   * an earlier one may be handed back after a restore, when they have returned. Archived ones are
   * fetched for next time.
   */
  @SuppressWarnings("ReferenceEquality") // Messages leave the access object as it is.
  public List<Revocation> departuresIn(Access access) {
    var _ =
        hasWhole(
            lacking ->
                access
                    .members()
                    .keySet()
                    .forEach(user -> archived.addLacking(user, true, lacking)));
    if (departures.isEmpty()) {
      return List.of();
    }
    if (lastDue == null || lastDue.access != access) {
      lastDue = new DueIn(access, awaitedIn(access));
    }
    return lastDue.departures;
  }

  private List<Revocation> awaitedIn(Access access) {
    return access.members().keySet().stream()
        .filter(departures::containsKey)
        .map(
            user ->
                Collections.max(departures.get(user), Comparator.comparingLong(Revocation::serial)))
        .filter(access::awaitsDeparture)
        .limit(Limits.CARRIED_REVOCATIONS)
        .toList();
  }

  /** Not counting departures. */
  public int countOf(UserId subject) {
    return byUser.get(subject).size();
  }

  public List<Revocation> confirmations() {
    return List.copyOf(byUser.get(Confirmation.SUBJECT));
  }

  /** Grows with each that it learns of. Archives, which may hold any number, count as one. */
  public int departureCount() {
    return departures.size() + (archived.isInUse() ? 1 : 0);
  }

  /**
   * What an entry must carry if it admits these seats to a roster: the devices of new admins, since
   * only an admin can seat others, and anyone's departures, so that none can drop them again. A
   * founding also carries the successions, or its first key would be closed at once.
   */
  public List<Revocation> ofNewcomers(List<Control.Seat> seats, Access before) {
    Stream<Revocation> personal =
        seats.stream()
            .filter(seat -> !before.isMember(seat.user()))
            .flatMap(
                seat ->
                    Stream.concat(
                        seat.admin() ? byUser.get(seat.user()).stream() : Stream.empty(),
                        departures.get(seat.user()).stream()));
    return Stream.concat(
            before.members().isEmpty() ? successions.stream() : Stream.empty(), personal)
        .filter(revocation -> !before.revoked().contains(revocation.certificate()))
        .toList();
  }

  /** Takes somebody's word for the list from a position on, as far as the head bears it out. */
  public void learn(long from, List<Revocation> tail, RevocationHead head) {
    boolean unseen = !isSame(head, newest) && !isSame(head, passedOver);
    boolean lacksSome = head.size() <= size() && !isOfThisList(head);
    if ((lacksSome ? !mayFollowARestore(head) : (isOfThisList(head) && !unseen))
        || !head.isAuthentic(trust)) {
      return;
    }
    if (!lacksSome) {
      if (unseen) {
        clock.onSigned(head.issuedAtMillis());
        weigh(head);
      }
      extend(from, tail, head);
    } else if (hashOf(archived.end().hash(), listThrough(head)).equals(head.list())) {
      meet(List.copyOf(listThrough(head)), head);
      if (!isWhole()) {
        return; // Nothing that the device relies on has changed.
      }
    } else {
      newest = head;
      passedOver = null;
      startRereading();
    }
    reread(from, tail, head);
    dateWholeList();
    onLearned.forEach(Runnable::run);
  }

  private List<Revocation> listThrough(RevocationHead head) {
    return list.subList(0, (int) Math.max(0, head.size() - archived.end().index()));
  }

  /** Otherwise it is only a head from before the list grew. */
  private boolean mayFollowARestore(RevocationHead head) {
    return newest == null
        || head.issuedAtMillis() > newest.issuedAtMillis()
        || isSame(head, newest);
  }

  private void extend(long from, List<Revocation> tail, RevocationHead head) {
    if (collect(unproven, size(), from, tail) < head.size()) {
      return;
    }
    List<Revocation> added = List.copyOf(unproven.subList(0, (int) (head.size() - size())));
    unproven.clear();
    if (!hashOf(listHash, added).equals(head.list())) {
      startRereading();
    } else if (!added.isEmpty()) {
      added.forEach(this::add);
      stored.keep(list, false);
    }
  }

  private void startRereading() {
    rereading = rereading == null ? new ArrayList<>() : rereading;
  }

  private void reread(long from, List<Revocation> tail, RevocationHead head) {
    if (isWhole()) {
      rereading = null;
    }
    if (rereading != null && collect(rereading, 0, from, tail) >= head.size()) {
      List<Revocation> theirs = List.copyOf(rereading.subList(0, (int) head.size()));
      rereading.clear();
      if (hashOf(Hash.ZERO, theirs).equals(head.list())) {
        rereading = null;
        if (archived.isInUse()) {
          list.addAll(0, archived.whole());
          listHash = hashOf(Hash.ZERO, list);
          archived.giveWayToWholeList();
          stored.keep(list, true);
        }
        meet(theirs, head);
      }
    }
  }

  /**
   * Adds what is new in a tail to a part that starts at a position, and gives where it now ends.
   */
  private static long collect(List<Revocation> part, long start, long from, List<Revocation> tail) {
    long known = start + part.size() - from;
    if (known >= 0 && known < tail.size()) {
      part.addAll(tail.subList((int) known, tail.size()));
    }
    return start + part.size();
  }

  /** Takes the order of a whole list that the authority signed, and keeps all that it lacks. */
  private void meet(List<Revocation> theirs, RevocationHead head) {
    List<Revocation> lost = without(list, theirs);
    List<Revocation> joined = Stream.concat(theirs.stream(), lost.stream()).toList();
    Hash joinedHash = hashOf(head.list(), lost);
    if (!joinedHash.equals(listHash)) {
      without(theirs, list).forEach(this::note);
      list.clear();
      list.addAll(joined);
      listHash = joinedHash;
      unproven.clear();
      newest = head;
      passedOver = null;
      stored.keep(list, true);
    }
    if (!lost.isEmpty()) {
      onLost.accept(lost);
    }
  }

  static List<Revocation> without(List<Revocation> all, List<Revocation> others) {
    Set<Claim> seen = new HashSet<>(others.stream().map(Claim::of).toList());
    return all.stream().filter(it -> seen.add(Claim.of(it))).toList();
  }

  private static Hash hashOf(Hash start, List<Revocation> added) {
    Hash hash = start;
    for (Revocation revocation : added) {
      hash = revocation.appendTo(hash);
    }
    return hash;
  }

  /** The clock may have been set, so that another head is now the newest. */
  public void onClockChecked() {
    if (passedOver != null) {
      weigh(passedOver);
      dateWholeList();
    }
  }

  private void weigh(RevocationHead head) {
    if (newest == null || supersedes(head, newest)) {
      passedOver = newest;
      newest = head;
    } else {
      passedOver = head;
    }
  }

  private void dateWholeList() {
    if (newest != null && isWhole()) {
      wholeAtMillis = OptionalLong.of(newest.issuedAtMillis());
    }
  }

  /** A long list arrives in parts, and only the whole can be checked against its head. */
  long nextWanted() {
    return rereading != null ? rereading.size() : size() + unproven.size();
  }

  /** Whether an answer from a position has left the device in the middle of a list. */
  boolean wantsMoreAfter(long from) {
    return rereading != null
        ? nextWanted() != from
        : nextWanted() > (list.isEmpty() ? from : Math.max(from, size()));
  }

  private boolean supersedes(RevocationHead head, RevocationHead other) {
    if (head.size() != other.size()) {
      return head.size() > other.size() ? !outdates(other, head) : outdates(head, other);
    }
    boolean early = isEarly(head, clock.nowMillis());
    return early == isEarly(other, clock.nowMillis())
        ? head.issuedAtMillis() > other.issuedAtMillis()
        : !early;
  }

  /** Only a restore makes a list shorter, and then the longer one may be gone for good. */
  private boolean outdates(RevocationHead shorter, RevocationHead longer) {
    return isEarly(shorter, longer.issuedAtMillis()) && !isEarly(shorter, clock.nowMillis());
  }

  private static boolean isEarly(RevocationHead head, long nowMillis) {
    return head.issuedAtMillis() - nowMillis > EARLIEST_MILLIS;
  }

  private static boolean isSame(RevocationHead head, @Nullable RevocationHead other) {
    return other != null
        && head.list().equals(other.list())
        && head.issuedAtMillis() == other.issuedAtMillis();
  }

  private void add(Revocation revocation) {
    list.add(revocation);
    listHash = revocation.appendTo(listHash);
    note(revocation);
  }

  private void note(Revocation revocation) {
    if (!archived.marks(revocation.certificate())) {
      learned.add(revocation);
    }
    index(revocation);
  }

  private void index(Revocation revocation) {
    if (level.isBelow(Level.shownBy(revocation))) {
      level = Level.shownBy(revocation);
      signedLevel = Optional.of(revocation);
    }
    if (revocation.isSupersession()) {
      supersededBelow.merge(revocation.subject(), revocation.serial(), Math::max);
    }
    // A retired spare key is listed again when its wraps are to go.
    Collection<Revocation> own =
        (revocation.isDeparture() ? departures : byUser).get(revocation.subject());
    if (byCertificate.put(revocation.certificate(), revocation) == null
        || own.stream().noneMatch(it -> it.certificate().equals(revocation.certificate()))) {
      own.add(revocation);
      lastDue = null;
      if (Succession.isItem(revocation)) {
        successions.add(revocation);
      }
    }
  }
}
