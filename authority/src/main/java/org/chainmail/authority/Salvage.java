package org.chainmail.authority;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Listing;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Decreed;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.directory.Staff;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes back what the authority signed and its directory has lost. Whoever brings it is not
 * trusted, so only signatures and seals count. Repeating it changes nothing. Thread-safe.
 */
final class Salvage {
  private static final Logger LOG = LoggerFactory.getLogger(Salvage.class);
  private static final int REVOCATIONS_PER_RECORD = 2000;

  private final Ledger ledger;
  private final DirectoryState directory;
  private final Registrar registrar;
  private final Decreer decreer;
  private final Trust trust;

  Salvage(Ledger ledger, Registrar registrar, Decreer decreer, Trust trust) {
    this.ledger = ledger;
    this.registrar = registrar;
    this.decreer = decreer;
    this.trust = trust;
    directory = ledger.directory;
  }

  /** For a server that has shown its certificate. */
  void relist(Certificate server) throws IOException {
    takeEnrolments(
        List.of(
            DirectoryChange.newBuilder().addCertificates(Protos.bytes(server.encode())).build()));
  }

  /** A server's copy, in its order, so that someone who left and came back stays. */
  void takeBranch(List<DirectoryChange> lost) throws IOException {
    synchronized (ledger) {
      for (DirectoryChange change : lost) {
        takeEnrolments(List.of(change));
        takeRevocations(List.of(change));
        if (ledger.seals.isSealed(change)) {
          commit(new SealedSalvage(ledger).lackingOf(change), "orders");
        }
      }
    }
  }

  /**
   * People whom this directory has never named, and certificates with the invitations they used.
   */
  private void takeEnrolments(List<DirectoryChange> lost) throws IOException {
    synchronized (ledger) {
      List<DirectoryChange.Builder> step = new ArrayList<>();
      Set<Hash> taken = new HashSet<>();
      for (DirectoryChange change : lost) {
        DirectoryChange.Builder kept = DirectoryChange.newBuilder();
        change.getListingsList().stream().filter(this::namesAStranger).forEach(kept::addListings);
        for (ByteString encoded : change.getCertificatesList()) {
          Certificate certificate = Certificate.decode(encoded.toByteArray());
          if (isLost(certificate) && taken.add(certificate.id())) {
            kept.addCertificates(encoded);
          }
        }
        if (kept.getCertificatesCount() == 1 && change.getRedeemed().size() == Hash.BYTES) {
          kept.setRedeemed(change.getRedeemed());
        }
        if (kept.getCertificatesCount() > 0 && ledger.seals.isSealed(change)) {
          kept.setLabel(change.getLabel()).setAtMs(change.getAtMs());
        }
        if (kept.getListingsCount() + kept.getCertificatesCount() > 0) {
          step.add(kept);
        }
      }
      commit(step, "enrolments");
    }
  }

  private boolean namesAStranger(ByteString encoded) {
    Listing listing = Listing.decode(encoded.toByteArray());
    return directory.staff().find(listing.user().name()).isEmpty() && listing.isAuthentic(trust);
  }

  private boolean isLost(Certificate certificate) {
    return !ledger.devices.knows(certificate.id())
        && !directory.isRevoked(certificate.id())
        && !directory.hasLeft(certificate.subject())
        && certificate.signIn().isEmpty()
        && trust.certifies(certificate, certificate.role());
  }

  /** A device brings what no server did, so every copy of that part of the directory is gone. */
  void takeFromADevice(List<DirectoryChange> lost) throws IOException {
    synchronized (ledger) {
      long before = ledger.bytes();
      takeRevocations(lost);
      if (ledger.bytes() > before) {
        LOG.warn(
            "Devices cannot hand back the rest of what came after the backup: enrolments, spare keys and service marks. See 'If every copy was lost' in docs/identity.md");
      }
    }
  }

  /** Also the policy, the rotas and the handovers that are later than the directory's. */
  void takeRevocations(List<DirectoryChange> lost) throws IOException {
    synchronized (ledger) {
      Map<Hash, Revocation> found = new LinkedHashMap<>();
      decoded(lost, DirectoryChange::getRevocationsList, Revocation::decode)
          // One may have been repeated under another name, which its user's wards cannot record.
          .filter(it -> !directory.holds(it) && it.isAuthentic(trust))
          .forEach(it -> found.putIfAbsent(it.certificate(), it));
      Map<UserId, Revocation> leavers =
          found.values().stream()
              .filter(it -> it.isDeparture() && !directory.hasLeft(it.subject()))
              // After a later departure, whoever is on the staff has returned.
              .filter(it -> it.serial() > directory.lastDeparture(it.subject()))
              .collect(
                  Collectors.toMap(
                      Revocation::subject,
                      it -> it,
                      BinaryOperator.maxBy(Comparator.comparingLong(Revocation::serial)),
                      HashMap::new));
      leavers
          .values()
          .removeIf(it -> found.containsKey(Revocation.idOfReturnAfter(it.subject(), it.serial())));
      List<DirectoryChange.Builder> step = new ArrayList<>();
      // In their own order, so that the list is most often the one that devices hold.
      for (List<Revocation> part :
          Lists.partition(List.copyOf(found.values()), REVOCATIONS_PER_RECORD)) {
        step.add(
            DirectoryChange.newBuilder()
                .addAllRevocations(Lists.transform(part, it -> Protos.bytes(it.encode()))));
      }
      found.values().stream()
          .map(Revocation::subject)
          .distinct()
          .map(
              user ->
                  leavers.containsKey(user)
                      ? registrar.leavingBy(leavers.get(user))
                      : retiring(user, found.keySet()))
          .filter(change -> change.getListingsCount() + change.getRetiredCount() > 0)
          .forEach(step::add);
      returners(found).forEach(user -> step.add(registrar.returning(user)));
      // In the same step, so that no device acts on a lost order in between.
      found.values().stream()
          .filter(Revocation::isSupersession)
          .collect(Collectors.toMap(Revocation::subject, Revocation::serial, Math::max))
          .forEach((subject, serial) -> decreer.outranking(subject, serial).ifPresent(step::add));
      step.forEach(change -> change.setHandedBack(true));
      commit(step, "revocations");
      Set<UserId> named = takeDecrees(lost);
      decree(decreer.without(Sets.union(leavers.keySet(), Sets.filter(named, directory::hasLeft))));
      takeHandovers(lost);
    }
  }

  /** Those whose departure was handed back by a device that had not heard of their return. */
  private List<UserId> returners(Map<Hash, Revocation> found) {
    if (found.isEmpty()) {
      return List.of();
    }
    Set<UserId> leftAgain =
        found.values().stream()
            .filter(it -> it.isDeparture() && it.serial() > directory.lastDeparture(it.subject()))
            .filter(it -> !found.containsKey(Revocation.idOfReturnAfter(it.subject(), it.serial())))
            .map(Revocation::subject)
            .collect(Collectors.toSet());
    return Streams.stream(directory.staff().after(""))
        .filter(Staff.Member::left)
        .map(Staff.Member::user)
        .filter(user -> registrar.mayHaveReturned(user) && !leftAgain.contains(user))
        .filter(
            it -> found.containsKey(Revocation.idOfReturnAfter(it, directory.lastDeparture(it))))
        .toList();
  }

  /** A revocation does not say whether a spare key's wraps were to go, so they are kept. */
  private DirectoryChange.Builder retiring(UserId user, Set<Hash> revoked) {
    List<Certificate> held = directory.devices(user);
    boolean exposed = held.stream().anyMatch(it -> !it.isSpareKey() && revoked.contains(it.id()));
    DirectoryChange.Builder change = DirectoryChange.newBuilder();
    for (Certificate spare : held.stream().filter(Certificate::isSpareKey).toList()) {
      if (exposed && !revoked.contains(spare.id())) {
        change.addRevocations(registrar.revocation(spare));
      }
      if (exposed || revoked.contains(spare.id())) {
        change.addRetired(Protos.bytes(spare.encode()));
      }
    }
    return change;
  }

  /** Gives the people whom they name. */
  private Set<UserId> takeDecrees(List<DirectoryChange> lost) throws IOException {
    Set<UserId> named = new HashSet<>();
    for (RecordsPolicy policy : decoded(lost, Salvage::policyIn, RecordsPolicy::decode).toList()) {
      if (decreer.isLost(policy) && policy.isAuthentic(trust)) {
        decree(decreer.takeBack(policy));
        policy.keeper().ifPresent(named::add);
      }
    }
    for (Rota rota : decoded(lost, it -> it.getDecreed().getRotasList(), Rota::decode).toList()) {
      if (decreer.isLost(rota) && rota.isAuthentic(trust)) {
        decree(decreer.takeBack(rota));
        named.addAll(rota.people());
      }
      Optional<DirectoryChange.Builder> settled = decreer.settleTie(rota);
      if (settled.isPresent() && rota.isAuthentic(trust)) {
        decree(settled.get());
      }
    }
    return named;
  }

  private static List<ByteString> policyIn(DirectoryChange change) {
    return Stream.of(change.getDecreed().getRecordsPolicy()).filter(it -> !it.isEmpty()).toList();
  }

  private void takeHandovers(List<DirectoryChange> lost) throws IOException {
    for (Handover handover :
        decoded(lost, it -> it.getDecreed().getHandoversList(), Handover::decode).toList()) {
      Optional<Handover> held = directory.decrees().newestHandover(handover.request().role());
      if (handover.serial() > held.map(Handover::serial).orElse(0L)
          && handover.isAuthentic(trust)) {
        decree(
            DirectoryChange.newBuilder()
                .setDecreed(Decreed.newBuilder().addHandovers(Protos.bytes(handover.encode()))));
      }
    }
  }

  private static <T> Stream<T> decoded(
      List<DirectoryChange> changes,
      Function<DirectoryChange, List<ByteString>> field,
      Function<byte[], T> decoder) {
    return changes.stream()
        .flatMap(change -> field.apply(change).stream())
        .map(encoded -> decoder.apply(encoded.toByteArray()));
  }

  private void decree(DirectoryChange.Builder change) throws IOException {
    commit(change.hasDecreed() ? List.of(change) : List.of(), "decrees");
  }

  private void commit(List<DirectoryChange.Builder> step, String what) throws IOException {
    if (!step.isEmpty()) {
      ledger.commit(step);
      LOG.warn("Took back {} that this directory had lost", what);
    }
  }
}
