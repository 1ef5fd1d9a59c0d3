package org.chainmail.authority;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.chainmail.frames.Protos;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.frames.directory.Names;
import org.chainmail.protocol.Decree;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.RestoreNotice;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.authority.NameKeeper;
import org.chainmail.wire.directory.DirectoryState;

/** What an order about records, roles or a restore comes to. It changes nothing itself. */
final class Decreer {
  private static final int DEFAULT_PATIENCE_SECONDS = 300;
  private static final int LONGEST_PATIENCE_SECONDS = 6 * 3600;
  private static final int ROLE_CHARS = 50;

  /** So that all the rotas fit in one frame. */
  private static final int MOST_ROTA_BYTES = 4 << 20;

  /** Above every count, which is what a serial was up to release 0.3.0, and below every date. */
  private static final long FIRST_DATED_SERIAL = 1L << 32;

  private final DirectoryState directory;
  private final Seals seals;
  private final Serials serials;
  private final long startedAt;
  private final SigningKey key;

  Decreer(DirectoryState directory, Seals seals, Serials serials, SigningKey key) {
    this.seals = seals;
    startedAt = serials.after(0);
    this.serials = serials;
    this.directory = directory;
    this.key = key;
  }

  DirectoryChange.Builder nameKeeper(NameKeeper order) throws AuthorityRefusal {
    Optional<UserId> keeper =
        Optional.of(order.getUser()).filter(it -> !it.isEmpty()).map(UserId::new);
    if (keeper.isPresent()) {
      requireOnStaff(keeper.get());
    }
    DirectoryChange.Builder change = DirectoryChange.newBuilder();
    // A new policy puts an entry into every conversation that it covers.
    if (directory
        .decrees()
        .policy()
        .filter(directory::stands)
        .filter(it -> it.keeper().equals(keeper) && it.coversChats() == order.getCoversChats())
        .isEmpty()) {
      long serial = nextSerial(RecordsPolicy.SUBJECT, directory.decrees().policy());
      enact(RecordsPolicy.issue(serial, keeper, order.getCoversChats(), key), change);
    } else {
      affirm(directory.decrees().policy().orElseThrow(), change);
    }
    return change;
  }

  /**
   * An order that changes nothing must still outrank one that a restore has lost. A restore needs a
   * restart, so once after each is enough.
   */
  private void affirm(Decree held, DirectoryChange.Builder change) {
    if (Math.max(held.serial(), affirmedAt(held.subject())) < startedAt) {
      change.addAffirmed(held.subject().name());
    }
  }

  private long affirmedAt(UserId subject) {
    return seals.settledAt(Seals.Matter.AFFIRMATION, subject.name());
  }

  /** Signs the policy or rota again if it was affirmed after a lost one that would replace it. */
  Optional<DirectoryChange.Builder> outranking(UserId subject, long lostSerial) {
    long serial = affirmedAt(subject);
    return heldOn(subject)
        .filter(held -> directory.stands(held) && held.serial() < lostSerial && lostSerial < serial)
        .map(
            held -> {
              DirectoryChange.Builder change = DirectoryChange.newBuilder();
              enact(
                  switch (held) {
                    case RecordsPolicy it ->
                        RecordsPolicy.issue(serial, it.keeper(), it.coversChats(), key);
                    case Rota it ->
                        Rota.issue(
                            it.role(),
                            it.name(),
                            it.people(),
                            it.patienceSeconds(),
                            serial,
                            it.lapse(),
                            key);
                  },
                  change);
              return change;
            });
  }

  private long nextSerial(UserId subject, Optional<? extends Decree> old) {
    // One that was revoked already had a successor, which some device may hold.
    long taken = old.map(it -> it.serial() + (directory.stands(it) ? 0 : 1)).orElse(0L);
    return serials.after(taken, directory.supersededBelow(subject));
  }

  /** For a policy or a rota that the directory has lost. It stands unless there is a later one. */
  DirectoryChange.Builder takeBack(Decree lost) {
    DirectoryChange.Builder change = DirectoryChange.newBuilder();
    enact(lost, change);
    return outranking(lost.subject(), lost.serial()).orElse(change);
  }

  /**
   * Different leavers came off one rota before a restore and after it, so two lists have one
   * serial. Gives a later one without either's, unless the operator has affirmed the held one.
   */
  Optional<DirectoryChange.Builder> settleTie(Rota rival) {
    return directory
        .decrees()
        .rota(rival.role())
        .filter(held -> held.serial() == rival.serial() && !held.id().equals(rival.id()))
        .filter(held -> directory.stands(held) && directory.stands(rival))
        .map(
            held -> {
              boolean affirmed = affirmedAt(held.role()) > held.serial();
              List<UserId> rest =
                  held.people().stream()
                      .filter(it -> affirmed || rival.people().contains(it))
                      .toList();
              long serial = serialWithout(held, Math.max(1, held.people().size() - rest.size()));
              DirectoryChange.Builder change = DirectoryChange.newBuilder();
              replaceRota(held.role(), held.name(), rest, held.patienceSeconds(), serial, change);
              return change;
            });
  }

  boolean isLost(Decree decree) {
    return directory.stands(decree)
        && heldOn(decree.subject())
            .filter(held -> held.serial() >= decree.serial() && directory.stands(held))
            .isEmpty();
  }

  private Optional<? extends Decree> heldOn(UserId subject) {
    return subject.equals(RecordsPolicy.SUBJECT)
        ? directory.decrees().policy()
        : directory.decrees().rota(subject);
  }

  private void enact(Decree next, DirectoryChange.Builder change) {
    heldOn(next.subject())
        .ifPresent(old -> revoke(Revocation.issue(old.id(), old.subject(), key), change));
    revoke(Revocation.supersession(next.subject(), next.serial(), key), change);
    switch (next) {
      case RecordsPolicy policy ->
          change.getDecreedBuilder().setRecordsPolicy(Protos.bytes(policy.encode()));
      case Rota rota -> change.getDecreedBuilder().addRotas(Protos.bytes(rota.encode()));
    }
  }

  DirectoryChange.Builder listRoles(List<ListRole> orders) throws AuthorityRefusal {
    DirectoryChange.Builder change = DirectoryChange.newBuilder();
    Set<UserId> seen = new HashSet<>();
    Map<String, String> spellings = spellingsOfRoles();
    long replacedBytes = 0;
    for (ListRole order : orders) {
      UserId role = roleNamed(order.getName());
      Optional<Rota> old = directory.decrees().rota(role);
      List<UserId> people =
          order.getPeopleList().stream().map(UserId::new).distinct().sorted().toList();
      check(order, role, people);
      Vetting.checkSpelling(order.getName(), old.map(Rota::name).orElse(order.getName()));
      if (!seen.add(role)) {
        throw new AuthorityRefusal("there are two orders about " + order.getName());
      }
      String twin = spellings.putIfAbsent(Names.looseRoleKey(order.getName()), order.getName());
      if (old.isEmpty() && twin != null) {
        throw new AuthorityRefusal(
            "\"%s\" would be a second role beside \"%s\". Spell it as that is, or name it otherwise"
                .formatted(order.getName(), twin));
      }
      int patience =
          order.getPatienceSeconds() != 0
              ? order.getPatienceSeconds()
              : old.map(Rota::patienceSeconds).orElse(DEFAULT_PATIENCE_SECONDS);
      if (old.filter(
              it ->
                  directory.stands(it)
                      && it.name().equals(order.getName())
                      && it.people().equals(people)
                      && it.patienceSeconds() == patience)
          .isEmpty()) {
        replaceRota(role, order.getName(), people, patience, nextSerial(role, old), change);
        replacedBytes += old.map(it -> it.encode().length).orElse(0);
      } else {
        affirm(old.get(), change);
      }
    }
    if (directory.decrees().all().toBuilder().clearHandovers().build().getSerializedSize()
            - replacedBytes
            + change.getDecreed().getSerializedSize()
        > MOST_ROTA_BYTES) {
      throw new AuthorityRefusal(
          "the rotas of all roles may take 4 MiB, which is about 10,000 roles of 20 people");
    }
    return change;
  }

  /** The names of the roles that have not ended. */
  private Map<String, String> spellingsOfRoles() {
    Map<String, String> spellings = new HashMap<>();
    directory.decrees().all().getRotasList().stream()
        .map(encoded -> Rota.decode(encoded.toByteArray()))
        .filter(rota -> !rota.people().isEmpty())
        .forEach(rota -> spellings.put(Names.looseRoleKey(rota.name()), rota.name()));
    return spellings;
  }

  private void check(ListRole order, UserId role, List<UserId> people) throws AuthorityRefusal {
    Vetting.checkDisplayName(role, order.getName());
    if (directory.staff().find(role.name()).isPresent()) {
      throw new AuthorityRefusal(role + " is someone's login, so give the role another name");
    }
    if (people.isEmpty() && directory.decrees().rota(role).isEmpty()) {
      throw new AuthorityRefusal("there is no role \"%s\" to end".formatted(order.getName()));
    }
    if (people.size() > Rota.MOST_PEOPLE) {
      throw new AuthorityRefusal(
          "\"%s\" lists over %d people".formatted(order.getName(), Rota.MOST_PEOPLE));
    }
    if (Integer.toUnsignedLong(order.getPatienceSeconds()) > LONGEST_PATIENCE_SECONDS) {
      throw new AuthorityRefusal(
          "an urgent message can wait for a role's holder for 6 hours at most");
    }
    for (UserId user : people) {
      requireOnStaff(user);
    }
  }

  /**
   * Names that differ only in case, accents or punctuation are one role's, unless that parts two
   * digits. A role that release 0.3.0 named without such signs keeps its id.
   */
  UserId roleNamed(String name) throws AuthorityRefusal {
    String key = Names.key(name);
    if (key.isEmpty()) {
      throw new AuthorityRefusal("a role needs a name");
    }
    UserId usual = idFor(key);
    UserId distinct = idFor("#" + Names.roleKey(name));
    if (directory.decrees().rota(distinct).filter(it -> isNamed(it, name)).isPresent()) {
      return distinct;
    }
    boolean fits =
        directory
            .decrees()
            .rota(usual)
            .map(held -> isNamed(held, name))
            .orElse(key.equals(Names.roleKey(name)));
    return fits ? usual : distinct;
  }

  private static boolean isNamed(Rota rota, String name) {
    return Names.roleKey(rota.name()).equals(Names.roleKey(name));
  }

  private static UserId idFor(String key) {
    String plain = CharMatcher.inRange('a', 'z').or(CharMatcher.inRange('0', '9')).retainFrom(key);
    String digest = Hash.digest(key.getBytes(StandardCharsets.UTF_8)).toString().substring(0, 12);
    boolean whole = plain.equals(key) && plain.length() <= ROLE_CHARS;
    return new UserId("@" + (whole ? plain : Ascii.truncate(plain, ROLE_CHARS, "") + "-" + digest));
  }

  private void replaceRota(
      UserId role,
      String name,
      List<UserId> people,
      int patience,
      long serial,
      DirectoryChange.Builder change) {
    Optional<Rota.Lapse> lapse = directory.decrees().rota(role).flatMap(it -> lapseOf(it, people));
    enact(Rota.issue(role, name, people, patience, serial, lapse, key), change);
  }

  /** Those whom the newest handover names, and who are listed though they have lost that place. */
  private Optional<Rota.Lapse> lapseOf(Rota old, List<UserId> people) {
    Duty duty = new Duty(old, directory.decrees().newestHandover(old.role()));
    return duty.lapseOf(user -> people.contains(user) && !duty.stillCounts(user));
  }

  /** Unlike a handover, this outranks nothing that a restore has lost. */
  DirectoryChange.Builder withLapses(Map<UserId, Rota.Lapse> byRole) {
    DirectoryChange.Builder change = DirectoryChange.newBuilder();
    byRole.forEach(
        (role, lapse) -> {
          Rota old = directory.decrees().rota(role).orElseThrow();
          enact(
              Rota.issue(
                  role,
                  old.name(),
                  old.people(),
                  old.patienceSeconds(),
                  serialWithout(old, 1),
                  Optional.of(lapse),
                  key),
              change);
        });
    return change;
  }

  /** Leavers come off every rota, and keep no records. */
  DirectoryChange.Builder without(Set<UserId> leavers) {
    DirectoryChange.Builder change = DirectoryChange.newBuilder();
    directory
        .decrees()
        .policy()
        .filter(directory::stands)
        .filter(policy -> policy.keeper().filter(leavers::contains).isPresent())
        .ifPresent(
            old ->
                enact(
                    RecordsPolicy.issue(
                        serialWithout(old, 1), Optional.empty(), old.coversChats(), key),
                    change));
    for (Rota rota :
        leavers.stream()
            .flatMap(user -> directory.decrees().rotasListing(user).stream())
            .filter(directory::stands)
            .distinct()
            .toList()) {
      List<UserId> rest = rota.people().stream().filter(user -> !leavers.contains(user)).toList();
      long serial = serialWithout(rota, rota.people().size() - rest.size());
      replaceRota(rota.role(), rota.name(), rest, rota.patienceSeconds(), serial, change);
    }
    return change;
  }

  /**
   * Taking leavers off is no new order, so it must not outrank one that a restore has lost. It
   * counts them, so that of two lists made from one order the shorter wins.
   */
  private long serialWithout(Decree old, int leavers) {
    return Longs.max(old.serial(), affirmedAt(old.subject()), FIRST_DATED_SERIAL) + leavers;
  }

  /**
   * A compare-and-swap, so that two people who take a role at once cannot both think they hold it.
   */
  Handover handOver(Handover.Request request, long nowMillis) throws AuthorityRefusal {
    Rota rota =
        directory
            .decrees()
            .rota(request.role())
            .orElseThrow(() -> new AuthorityRefusal("there is no role " + request.role()));
    Optional<Handover> last = directory.decrees().newestHandover(rota.role());
    if (!last.map(Handover::head).orElse(Head.ZERO).equals(request.previous())) {
      if (request.previous().index() > last.map(it -> it.head().index()).orElse(0L)) {
        throw new AuthorityRefusal(
            "a restore has lost the last handover of \"%s\", so try again in a moment"
                .formatted(rota.name()));
      }
      throw new AuthorityRefusal(
          "nothing was changed, because \"%s\" has just been handed to %s. Do it again only if you mean to overrule that"
              .formatted(
                  rota.name(), last.map(it -> it.request().holder().name()).orElse("nobody")));
    }
    for (UserId user :
        Iterables.concat(
            List.of(request.signer().subject(), request.holder()),
            request.backup().stream().toList())) {
      if (!rota.people().contains(user) && !(request.isByTimetable() && user.equals(rota.role()))) {
        throw new AuthorityRefusal("%s is not listed for \"%s\"".formatted(user, rota.name()));
      }
    }
    if (request.backup().equals(Optional.of(request.holder()))) {
      throw new AuthorityRefusal("the holder cannot also be the backup");
    }
    if ((!request.holder().equals(rota.role()) && directory.devices(request.holder()).isEmpty())
        || request.backup().filter(it -> directory.devices(it).isEmpty()).isPresent()) {
      throw new AuthorityRefusal("the holder and the backup must each have a device");
    }
    if (directory.isSuspended(request.holder())
        || request.backup().filter(directory::isSuspended).isPresent()) {
      throw new AuthorityRefusal("neither the holder nor the backup may be suspended");
    }
    long serial = serials.after(last.map(Handover::serial).orElse(0L));
    return Handover.issue(request, nowMillis, serial, key);
  }

  DirectoryChange.Builder announceRestore(Map<Integer, Integer> successorShards, long nowMillis)
      throws AuthorityRefusal {
    DirectoryChange.Builder change = DirectoryChange.newBuilder();
    for (Map.Entry<Integer, Integer> each : new TreeMap<>(successorShards).entrySet()) {
      if ((each.getKey() | each.getValue()) >>> 16 != 0
          || successorShards.containsKey(each.getValue())) {
        throw new AuthorityRefusal(
            "shard %d cannot go on in shard %d".formatted(each.getKey(), each.getValue()));
      }
      long atMillis = dateOfNextNotice(each.getKey(), nowMillis);
      change
          .getDecreedBuilder()
          .addRestoreNotices(
              Protos.bytes(
                  RestoreNotice.issue(each.getKey(), each.getValue(), atMillis, key).encode()));
    }
    return change;
  }

  /** Devices rank a shard's notices by their dates, and the clock may have been put back. */
  private long dateOfNextNotice(int shard, long nowMillis) {
    return directory
        .decrees()
        .restoreNotice(shard)
        .map(last -> Math.max(nowMillis, last.atMillis() + 1))
        .orElse(nowMillis);
  }

  private void revoke(Revocation revocation, DirectoryChange.Builder change) {
    if (!directory.isRevoked(revocation.certificate())) {
      change.addRevocations(Protos.bytes(revocation.encode()));
    }
  }

  private void requireOnStaff(UserId user) throws AuthorityRefusal {
    if (directory.staff().find(user.name()).filter(known -> !known.left()).isEmpty()) {
      throw new AuthorityRefusal(
          user + " is not on the staff. Check the login, or invite them first");
    }
  }
}
