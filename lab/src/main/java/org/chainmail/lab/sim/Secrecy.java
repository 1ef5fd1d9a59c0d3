package org.chainmail.lab.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.frames.heads.RosterChange;
import org.chainmail.lab.chaos.devices.Texts;
import org.chainmail.lab.checker.Admissions;
import org.chainmail.lab.checker.EventIndex;
import org.chainmail.lab.checker.FinalChain;
import org.chainmail.lab.checker.Observation;
import org.chainmail.lab.sim.devices.SentWraps;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.lab.sim.servers.SimulatedServers;
import org.chainmail.lab.sim.world.SimulatedProcess;
import org.chainmail.lab.sim.world.World;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Charter;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Header;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.UserId;

/** Keeps track of who knew of which revocation, and records each key that went too far. */
final class Secrecy {
  private record Barred(Set<Hash> devices, long sentAtMillis) {}

  private record Witnessed(
      String conversation, RosterChange change, List<SimulatedProcess> witnesses) {
    /** A witness that has stopped since may have lost it. */
    long heldUntilMillis() {
      return witnesses.stream().mapToLong(SimulatedProcess::endedAtMillis).min().orElseThrow();
    }
  }

  /** The heads that a sender's device held, and the removals that it could have asked for. */
  private record Knowledge(Map<String, Long> heads, List<Witnessed> witnessed) {
    Knowledge stillTrueAt(long millis) {
      return new Knowledge(
          heads, witnessed.stream().filter(it -> it.heldUntilMillis() > millis).toList());
    }

    boolean includes(String conversation, long index) {
      return index <= heads.getOrDefault(conversation, -1L)
          || witnessed.stream()
              .anyMatch(it -> it.conversation.equals(conversation) && it.change.index() == index);
    }
  }

  private final SimulatedServers site;
  private final World world;
  private final SimulatedStaff staff;

  /** For each send, the revoked devices that must not read it. */
  private final Map<String, Barred> barred = new HashMap<>();

  private final Map<String, Knowledge> knowledge = new HashMap<>();
  private final List<Witnessed> witnessed = new ArrayList<>();
  private final List<Certificate> outsiders = new ArrayList<>();
  private boolean allKnow;

  Secrecy(SimulatedServers site, SimulatedStaff staff) {
    this.site = site;
    world = site.world();
    this.staff = staff;
  }

  /** Every device has had its time to hear of every revocation. */
  void onSettled() {
    allKnow = true;
  }

  void onSending(SimulatedDevice sender, String send) {
    Set<Hash> revoked = staff.revokedIds();
    if (!revoked.isEmpty()) {
      barred.put(send, new Barred(allKnow ? revoked : sender.knownRevocations(), world.millis()));
    }
    if (isKnownToAllAsRevoked(sender)) {
      world.record(new Observation.Outlawed(world.millis(), send));
    }
    Map<String, Long> heads = new HashMap<>();
    sender.views().forEach(view -> heads.put(Texts.prefix(view.id()), view.head().index()));
    knowledge.put(send, new Knowledge(heads, List.copyOf(witnessed)));
  }

  boolean isKnownToAllAsRevoked(SimulatedDevice device) {
    Set<Hash> revoked = staff.revokedIds();
    return device.isRevoked()
        && staff.unrevoked().stream().allMatch(it -> it.knownRevocations().containsAll(revoked));
  }

  /** A witness has said that it holds this removal or demotion. */
  void onWitnessed(ConversationId id, RosterChange change) {
    List<SimulatedProcess> running =
        site.witnesses().stream()
            .map(it -> it.machine().process())
            .filter(Objects::nonNull)
            .toList();
    if (running.size() == site.witnesses().size()) {
      witnessed.add(new Witnessed(Texts.prefix(id), change, running));
    }
  }

  /** No honest member ever adds its user. */
  void keepAllFrom(Certificate device) {
    outsiders.add(device);
  }

  void findLeaks(ChainAudit audit) {
    for (Witnessed it : witnessed) {
      List<String> users =
          Stream.concat(it.change.removed().stream(), it.change.demoted().stream())
              .map(UserId::name)
              .toList();
      world.record(
          new Observation.Deposed(
              world.millis(), it.heldUntilMillis(), it.conversation, it.change.index(), users));
    }
    for (SimulatedDevice device : staff.devices()) {
      for (SimulatedNode node : site.relay().nodes()) {
        node.heardOfRevocationAt(device.certificate().id())
            .ifPresent(
                at -> world.record(new Observation.NodeHeard(at, node.name(), device.name())));
      }
    }
    EventIndex ledger = new EventIndex(world.events());
    audit.chains().forEach((id, entries) -> findLeaks(id, entries, audit.charters(id), ledger));
  }

  private void findLeaks(
      ConversationId id, List<Entry> entries, List<Charter> charters, EventIndex ledger) {
    String where = Texts.prefix(id);
    Map<Long, Barred> barredAt = new HashMap<>();
    barred.forEach(
        (send, bar) ->
            ledger
                .landing(send)
                .filter(landing -> landing.conversation().equals(where))
                .ifPresent(landing -> barredAt.put(landing.index(), bar)));
    findKeysOfOutsiders(where, entries);
    Admissions admissions = new Admissions(ledger);
    findKeysOfTheRemoved(id, charters, ledger, admissions);
    FinalChain chain = ledger.chain(where);
    for (SimulatedDevice device : staff.devices()) {
      Hash holder = device.certificate().id();
      String user = device.user().name();
      for (long index = 0; index < entries.size(); index++) {
        Header header = entries.get((int) index).header();
        SentWraps.Sent wrap = staff.wraps().first(header.epoch(), holder).orElse(null);
        if (header.kind() != Kind.MESSAGE || wrap == null) {
          continue;
        }
        Barred bar = barredAt.get(index);
        // Whoever adds the user later gives them history, and may not have heard of the revocation.
        boolean isBarred =
            bar != null
                && bar.devices.contains(holder)
                && (chain.isMember(user, index) || wrap.atMillis() <= bar.sentAtMillis);
        boolean isOutsider = !admissions.mayRead(user, where, index, wrap.atMillis());
        if (wrap.knowingly() || isBarred || isOutsider) {
          world.record(new Observation.KeyLeak(world.millis(), device.name(), where, index));
          break;
        }
      }
    }
  }

  private void findKeysOfOutsiders(String where, List<Entry> entries) {
    for (Certificate outsider : outsiders) {
      IntStream.range(0, entries.size())
          .filter(index -> opens(outsider, entries.get(index)))
          .findFirst()
          .ifPresent(
              index ->
                  world.record(
                      new Observation.KeyLeak(
                          world.millis(), outsider.subject().name(), where, index)));
    }
  }

  /** In a successor, of those whom an earlier part removed, as the sender or the witness knew. */
  private void findKeysOfTheRemoved(
      ConversationId id, List<Charter> charters, EventIndex ledger, Admissions admissions) {
    String where = Texts.prefix(id);
    List<String> parts = ledger.partsThrough(where);
    if (parts.size() == 1) {
      return;
    }
    for (SentWraps.Sealed message : staff.wraps().sealedFor(id)) {
      Knowledge known =
          Objects.requireNonNull(knowledge.get(message.send())).stillTrueAt(message.atMillis());
      for (SimulatedDevice device : staff.devices()) {
        SentWraps.Sent wrap =
            staff.wraps().first(message.epoch(), device.certificate().id()).orElse(null);
        if (wrap == null) {
          continue;
        }
        String user = device.user().name();
        long readableAt = Math.max(message.atMillis(), wrap.atMillis());
        boolean isOut =
            parts.subList(0, parts.size() - 1).stream()
                .anyMatch(
                    old ->
                        ledger.chain(old).lastingRemovalsOf(user).stream()
                                .anyMatch(index -> known.includes(old, index))
                            && !admissions.wasAdmittedToALaterPart(user, old, readableAt));
        // A keeper belongs in every ward, until the chain has applied the policy that replaces
        // them.
        boolean isKeeper =
            site.authority().wasKeeperAt(device.user(), readableAt)
                || (message.base() >= 0
                    && message.base() < charters.size()
                    && charters.get((int) message.base()).isKeeper(device.user()));
        if (isOut && !isKeeper) {
          world.record(
              new Observation.KeyLeak(world.millis(), device.name(), where, message.base() + 1));
        }
      }
    }
  }

  private boolean opens(Certificate device, Entry entry) {
    return entry.header().kind() == Kind.MESSAGE
        && staff.wraps().first(entry.header().epoch(), device.id()).isPresent();
  }
}
