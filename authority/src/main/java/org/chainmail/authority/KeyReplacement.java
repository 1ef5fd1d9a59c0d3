package org.chainmail.authority;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Legacy;
import org.chainmail.protocol.Listing;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.RootKey;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.ListRole;
import org.chainmail.wire.authority.NameKeeper;
import org.chainmail.wire.directory.ChangeParts;
import org.chainmail.wire.directory.DirectoryLog;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.directory.Statements;
import org.chainmail.wire.directory.SuccessionReader;
import org.chainmail.wire.identity.Issuer;
import org.chainmail.wire.identity.KeyCover;
import org.chainmail.wire.identity.PrivateFiles;

/**
 * Gives the authority new keys. All that its directory holds stays genuine, since histories rest on
 * it. What a thief may have put there is then revoked, or decreed again as it was.
 */
public final class KeyReplacement {
  /** Among what is {@linkplain Orders#kept kept}, it names the records policy. */
  public static final String KEEPER = "keeper";

  /**
   * What the operator says.
   *
   * @param stolenSince empty if the key is not stolen
   * @param kept what is known to be honest, though it came after that: roles, the {@link #KEEPER},
   *     and the starts of certificates' ids
   */
  public record Orders(
      SigningKey root, Optional<Instant> stolenSince, Set<String> kept, boolean newPushKey) {}

  private final Path file;
  private final Issuer old;
  private final Orders orders;
  private final List<DirectoryChange> records = new ArrayList<>();
  private final DirectoryState now = new DirectoryState();

  /** Holds only decrees. */
  private final DirectoryState beforeTheft = new DirectoryState();

  private final Set<Certificate> suspects = new LinkedHashSet<>();
  private final Set<UserId> relisted = new TreeSet<>();
  private final DirectoryLog.Position end;
  private final Revocation rootNaming;
  private boolean stolen;

  /** Reads a directory's file, and changes nothing. */
  public KeyReplacement(Path file, Issuer old, Orders orders) throws IOException {
    this.file = file;
    this.old = old;
    this.orders = orders;
    end =
        DirectoryLog.replayCopyOf(
            file, old.anchor(), (record, _) -> records.add(DirectoryChange.parseFrom(record)));
    ChangeParts steps = new ChangeParts();
    SuccessionReader successions = new SuccessionReader(old.anchor());
    for (DirectoryChange record : records) {
      for (DirectoryChange change : steps.add(record)) {
        successions.apply(change);
        take(change);
      }
    }
    now.signHead(old.signingKey(), 0); // Which makes its whole list readable.
    rootNaming =
        RootKey.firstNamingIn(now.revocations(0))
            .orElseThrow(
                () -> new AuthorityRefusal("the hospital has no root key. See docs/keys.md"));
    check();
    for (String name : orders.kept) {
      keep(name);
    }
  }

  private void take(DirectoryChange change) {
    stolen |= orders.stolenSince.filter(it -> change.getSerial() >= it.toEpochMilli()).isPresent();
    now.apply(change);
    if (stolen) {
      change
          .getCertificatesList()
          .forEach(it -> suspects.add(Certificate.decode(it.toByteArray())));
      change.getListingsList().forEach(it -> relisted.add(Listing.decode(it.toByteArray()).user()));
      change.getStaffNumbersList().forEach(it -> relisted.add(new UserId(it.getUser())));
      if (change.hasTimetable()) {
        relisted.add(new UserId(change.getTimetable().getRole()));
      }
    } else if (change.hasDecreed()) {
      beforeTheft.apply(DirectoryChange.newBuilder().setDecreed(change.getDecreed()).build());
    }
  }

  private void check() throws AuthorityRefusal {
    if (!old.isInForce()) {
      throw new AuthorityRefusal(
          "that key is not the newest that "
              + file
              + " names. Use the present key, and the largest 'directory' file");
    }
    Optional<String> tooLow = now.level().whyTooLow();
    if (tooLow.isPresent()) {
      throw new AuthorityRefusal(tooLow.get());
    }
    if (!RootKey.of(orders.root).key().equals(rootNaming.certificate())) {
      throw new AuthorityRefusal(
          "that is not the hospital's root key, which is " + rootNaming.certificate());
    }
  }

  private void keep(String name) throws AuthorityRefusal {
    if (name.equals(KEEPER)
        || (name.startsWith("@") && now.decrees().rota(new UserId(name)).isPresent())) {
      return;
    }
    List<Certificate> meant =
        suspects.stream().filter(it -> it.id().toString().startsWith(name)).toList();
    if (meant.size() != 1) {
      throw new AuthorityRefusal(
          "'%s' cannot be kept: it is no role, and starts the ids of %d certificates since the theft"
              .formatted(name, meant.size()));
    }
    suspects.remove(meant.getFirst());
  }

  /** Those that will be revoked. A retired spare key still opens what it was given. */
  public List<Certificate> suspects() {
    return suspects.stream().filter(it -> !now.losesItsWraps(it.id())).toList();
  }

  /**
   * Whose name, staff number, standing or timetable has changed since the theft. That is not
   * undone.
   */
  public List<UserId> relisted() {
    return List.copyOf(relisted);
  }

  /** The orders that put rotas back as they were, by their roles. */
  public Map<UserId, ListRole> rotas() {
    Map<UserId, ListRole> earlier = new TreeMap<>();
    for (ByteString encoded : now.decrees().all().getRotasList()) {
      Rota rota = Rota.decode(encoded.toByteArray());
      Optional<Rota> was = beforeTheft.decrees().rota(rota.role());
      if (!was.map(Rota::id).equals(Optional.of(rota.id()))
          && !orders.kept.contains(rota.role().name())) {
        earlier.put(
            rota.role(),
            ListRole.newBuilder()
                .setName(was.orElse(rota).name())
                .setPatienceSeconds(was.orElse(rota).patienceSeconds())
                .addAllPeople(stillHere(was.map(Rota::people).orElse(List.of()).stream()).toList())
                .build());
      }
    }
    return earlier;
  }

  /** The order that puts the records policy back as it was. */
  public Optional<NameKeeper> keeper() {
    Optional<RecordsPolicy> was = beforeTheft.decrees().policy();
    if (was.map(RecordsPolicy::id).equals(now.decrees().policy().map(RecordsPolicy::id))
        || orders.kept.contains(KEEPER)) {
      return Optional.empty();
    }
    return Optional.of(
        NameKeeper.newBuilder()
            .setUser(stillHere(was.flatMap(RecordsPolicy::keeper).stream()).findAny().orElse(""))
            .setCoversChats(was.filter(RecordsPolicy::coversChats).isPresent())
            .build());
  }

  private Stream<String> stillHere(Stream<UserId> people) {
    return people.filter(it -> !now.hasLeft(it)).map(UserId::name);
  }

  /**
   * Makes a folder with the new key and the directory that goes with it. Fails if an authority runs
   * on the old file, since all that it went on to sign would count as forged.
   */
  public void writeTo(Path out, KeyCover cover) throws IOException {
    if (Files.exists(out.resolve(Authority.KEY_FILE))
        || Files.exists(out.resolve(DirectoryLog.FILE_NAME))) {
      throw new IOException(out + " already holds a key or a directory. Choose another folder");
    }
    Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
    try (DirectoryLog held =
        DirectoryLog.open(folder, old.anchor(), DirectoryLog.OnDamage.REFUSE, (_, _) -> {})) {
      if (!held.end().equals(end)) {
        throw new IOException(file + " has changed meanwhile. Stop the authority, and try again");
      }
      PrivateFiles.createFolder(out);
      Files.copy(file, out.resolve(DirectoryLog.FILE_NAME));
    }
    Issuer fresh = Issuer.generate();
    Legacy legacy = bequeathTo(fresh);
    // These open what has been sealed. Phones that are closed are subscribed under the push key.
    List<String> keptUses = Lists.newArrayList("push-subscription", "sign-out");
    if (!orders.newPushKey) {
      keptUses.add("push");
    }
    Issuer successor = fresh.succeeding(old, legacy, keptUses);
    try (Authority authority = Authority.succeed(out, successor, legacy, suspects())) {
      var _ = authority.listRoles(List.copyOf(rotas().values()));
      if (keeper().isPresent()) {
        var _ = authority.nameKeeper(keeper().orElseThrow());
      }
    }
    // Last, so that a folder with a key is whole.
    PrivateFiles.write(out.resolve(Authority.KEY_FILE), cover.seal(successor.encode()));
  }

  private Legacy bequeathTo(Issuer fresh) {
    Legacy.Draft draft = new Legacy.Draft(old.anchor().keys(), fresh.signingKey().publicKey());
    Trust collector = draft.collector();
    records.parallelStream().forEach(record -> Statements.bequeath(record, collector));
    return draft.sign(
        fresh.tlsPublicKey(),
        new Head(end.offset(), end.hash()),
        System.currentTimeMillis(),
        rootNaming,
        orders.root);
  }
}
