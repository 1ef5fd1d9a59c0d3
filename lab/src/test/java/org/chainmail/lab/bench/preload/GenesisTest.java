package org.chainmail.lab.bench.preload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.chainmail.client.store.Keyring;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.frames.Protos;
import org.chainmail.lab.bench.control.Assignment;
import org.chainmail.lab.bench.control.RunPlan;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.workload.Population;
import org.chainmail.lab.workload.Workloads;
import org.chainmail.protocol.ChainRules;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Verdict;
import org.chainmail.wire.identity.Issuer;
import org.junit.jupiter.api.Test;

class GenesisTest {
  private final Issuer issuer = Issuer.generate();
  private final RunPlan run =
      RunPlan.of(
          Assignment.newBuilder()
              .setWorkload(Protos.bytes(Workloads.edited("smoke", "")))
              .setScale(1)
              .setHistoryCap(Integer.MAX_VALUE)
              .setHistoryChanges(12)
              .setShards(3)
              .setWorkers(1)
              .build());
  private final Population population = run.population();
  private final int ward = population.conversations() - 1;
  private final Cast cast = new Cast(run, issuer.newIdentity(Role.OPERATOR, "op").signer());
  private final Genesis genesis = new Genesis(run, cast);

  GenesisTest() {
    cast.certify(
        IntStream.range(0, population.devices())
            .mapToObj(d -> Protos.bytes(issuer.certify(cast.claims(d)).encode()))
            .toList());
  }

  @Test
  void historyVerifiesAndEndsWithTheWorkloadsMembers() {
    Trust trust = issuer.anchor().newTrust(Ed25519.fastest());
    List<ChainState> states = new ArrayList<>(List.of(ChainState.empty(genesis.id(ward))));
    genesis.derive(
        ward,
        step -> {
          Verdict verdict =
              ChainRules.extend(states.getLast(), genesis.signed(step), _ -> Hash.ZERO, trust);
          assertThat(verdict).isEqualTo(new Verdict.Extends(step.state(), step.link()));
          states.add(step.state());
        });
    ChainState last = states.getLast();
    assertThat(last.head().index() + 1).isEqualTo(genesis.entries(ward)).isEqualTo(1 + 2500 + 24);
    assertThat(last.access().closings()).isEqualTo(12);
    assertThat(last.access().members().keySet())
        .containsExactlyInAnyOrderElementsOf(
            Arrays.stream(population.members(ward)).mapToObj(cast::name).toList());
  }

  /** The history holds no wraps, so such a device fetches it and may wait for a key for ever. */
  @Test
  @KnownIssue(failsAt = "former members who are online")
  void noFormerMemberStartsOnline() {
    byte[] workload = Workloads.edited("smoke", "'online_share':1,'storms':[]");
    RunPlan allOnline =
        RunPlan.of(run.assignment().toBuilder().setWorkload(Protos.bytes(workload)).build());
    Set<UserId> former = new HashSet<>();

    new Genesis(allOnline, cast)
        .derive(ward, step -> former.addAll(step.state().access().members().keySet()));

    Population all = allOnline.population();
    Arrays.stream(all.members(ward)).mapToObj(cast::name).forEach(former::remove);
    assertThat(IntStream.range(0, all.devices()).filter(all::startsOnline))
        .map(device -> cast.name(all.owner(device)))
        .filteredOn(former::contains)
        .as("former members who are online")
        .isEmpty();
  }

  @Test
  void devicesCanShowTheWitnessWhoBelongs() {
    Library library = new Library(run, genesis, issuer.newIdentity(Role.RELAY, "n1").signer());
    Map.of(0, 1, ward, 13)
        .forEach(
            (conversation, rosterEntries) -> {
              ConversationId id = library.id(conversation);
              SeededStore store =
                  library.storeFor(population.firstDevice(population.members(conversation)[0]));
              assertThat(store.rosterIndexes(id))
                  .hasSize(rosterEntries)
                  .allSatisfy(
                      index -> {
                        StoredEntry stored = store.entries(id, index, index).getFirst();
                        assertThat(
                                stored
                                    .entry()
                                    .isAuthentic(
                                        stored.head(), issuer.anchor().newTrust(Ed25519.fastest())))
                            .isTrue();
                        assertThat(
                                index == 0
                                    || store.link(id, index - 1).hash().equals(stored.previous()))
                            .isTrue();
                      });
            });
  }

  @Test
  void anotherDevicesAdvanceIsFollowedOnlyFromItsHeadAndWithItsKey() {
    Library library = new Library(run, genesis, issuer.newIdentity(Role.RELAY, "n1").signer());
    Seed seed = library.chain(ward).orElseThrow().seed();
    View before = seed.unread();
    View after =
        before.withChain(seed.upToDate().chain(), seed.upToDate().receipt()).withShown(2524);
    Hash epoch = before.keyring().recent().getLast();
    Advance advance = Advance.of(epoch, before, after);

    assertThat(advance.applyTo(before.withShown(before.shown()))).isEqualTo(after);
    assertThat(advance.applyTo(after)).as("a duplicate").isNull();
    assertThat(advance.applyTo(before.with(Keyring.EMPTY))).as("without the key").isNull();
    assertThat(advance.applyTo(before.withShown(0))).as("with older ones unshown").isNull();
    assertThat(advance.applyTo(before.with(before.standing().withProvisional(true)))).isNull();
    assertThat(Advance.of(epoch, before, after.with(Keyring.EMPTY)))
        .as("a change of keys")
        .isNull();
  }

  @Test
  void deviceThatStartsOfflineLacksTheUnreadMessages() {
    Library library = new Library(run, genesis, issuer.newIdentity(Role.RELAY, "n1").signer());
    Map<Boolean, Set<Long>> heads = Map.of(true, new HashSet<>(), false, new HashSet<>());
    for (int device :
        Arrays.stream(population.members(ward)).flatMap(population::devicesOf).toArray()) {
      SeededStore store = library.storeFor(device);
      heads.get(population.startsOnline(device)).add(store.headIndex(library.id(ward)));
      heads.get(population.startsOnline(device)).add(store.view(library.id(ward)).head().index());
    }
    assertThat(heads).isEqualTo(Map.of(true, Set.of(2524L), false, Set.of(2519L)));
  }
}
