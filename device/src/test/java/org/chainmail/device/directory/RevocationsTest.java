package org.chainmail.device.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.RevocationArchive;
import org.chainmail.protocol.RevocationHead;
import org.chainmail.protocol.RootKey;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RevocationsTest {
  private final SigningKey authority = SigningKey.generate(Ed25519.portable());
  private final Trust trust = new Trust(authority.publicKey(), Ed25519.portable());
  private final MemoryStore store = new MemoryStore();
  private final Revocations.Clock clock =
      new Revocations.Clock() {
        private long nowMillis;

        @Override
        public long nowMillis() {
          return nowMillis;
        }

        @Override
        public void onSigned(long atMillis) {
          nowMillis = Math.max(nowMillis, atMillis);
        }
      };
  private final Revocations known = new Revocations(trust, store, clock);
  private final List<Revocation> list =
      IntStream.range(0, 4)
          .mapToObj(i -> Revocation.issue(new Hash(0, 0, 0, i), new UserId("eve"), authority))
          .toList();

  private RevocationHead head(int size, long atMillis, SigningKey signer) {
    return head(list.subList(0, size), atMillis, signer);
  }

  private static RevocationHead head(List<Revocation> of, long atMillis, SigningKey signer) {
    Hash hash = Hash.ZERO;
    for (Revocation revocation : of) {
      hash = revocation.appendTo(hash);
    }
    return RevocationHead.issue(of.size(), hash, atMillis, signer);
  }

  /** As a node does, one revocation at a time. */
  private void serve(List<Revocation> theirs, long atMillis) {
    long from;
    do {
      from = known.nextWanted();
      known.learn(
          from, theirs.stream().skip(from).limit(1).toList(), head(theirs, atMillis, authority));
    } while (known.wantsMoreAfter(from));
  }

  @Test
  void aDepartureIsDueAsSoonAsItIsKnownThoughTheWardIsUnchanged() {
    UserId ann = new UserId("ann");
    UserId ben = new UserId("ben");
    Access none = ChainState.empty(new ConversationId(0, Hash.ZERO)).access();
    Access.Member plain = new Access.Member(false, 0);
    Access ward =
        new Access(
            none.members().plus(ann, plain).plus(ben, plain),
            0,
            none.openEpochs(),
            none.revoked(),
            0,
            none.rosterHashes(),
            none.charter());
    List<Revocation> left =
        List.of(Revocation.departure(ann, 1, authority), Revocation.departure(ben, 2, authority));

    serve(left.subList(0, 1), 0);
    assertThat(known.departuresIn(ward)).extracting(Revocation::subject).containsExactly(ann);
    serve(left, 1);
    assertThat(known.departuresIn(ward)).extracting(Revocation::subject).containsExactly(ann, ben);
    assertThat(known.departuresIn(none)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "02", "2", "023"})
  void whatARestoredAuthorityLostIsHandedBackAndNothingIsForgotten(String restored) {
    List<Revocation> lost = new ArrayList<>();
    known.onLost(lost::addAll);
    serve(list.subList(0, 2), 0);
    List<Revocation> theirs = new ArrayList<>();
    restored.chars().forEach(digit -> theirs.add(list.get(digit - '0')));

    serve(theirs, 1);
    assertThat(lost).contains(list.get(1)).doesNotContainAnyElementsOf(theirs);
    theirs.addAll(lost.reversed());
    serve(theirs, 2);

    assertThat(known.isCurrent(2 + RevocationHead.LIFETIME.toMillis())).isTrue();
    assertThat(known.since(0)).hasSameSizeAs(theirs);
    assertThat(Revocations.certificatesIn(store))
        .containsExactlyInAnyOrderElementsOf(theirs.stream().map(Revocation::certificate).toList());
  }

  @Test
  void aHeadWhoseListWasLostBeforeItCouldBeFetchedIsNotAwaitedForEver() {
    known.learn(0, List.of(), head(2, 0, authority));

    serve(list.subList(0, 1), 600_000);

    assertThat(known.isCurrent(600_000)).isTrue();
  }

  @Test
  void listInPartsIsCurrentOnlyOnceWhole() {
    known.learn(0, list.subList(0, 3), head(4, 0, authority));
    assertThat(known.isCurrent(0)).isFalse();

    known.learn(known.nextWanted(), list.subList(3, 4), head(4, 0, authority));
    assertThat(known.isCurrent(0)).isTrue();
    assertThat(list).allMatch(revocation -> known.isRevoked(revocation.certificate()));
  }

  @Test
  void listWithOneSwappedOutIsNotCurrentAndCanBeMended() {
    known.learn(0, List.of(list.get(0), list.get(2)), head(2, 0, authority));
    assertThat(known.isCurrent(0)).isFalse();

    known.learn(0, list.subList(0, 2), head(2, 0, authority));
    assertThat(known.isCurrent(0)).isTrue();
  }

  @Test
  void olderHeadCannotHideWhatANewerOneAnnounced() {
    known.learn(0, List.of(), head(1, 5, authority));
    known.learn(0, List.of(), head(0, 4, authority));

    assertThat(known.isCurrent(5)).isFalse();
  }

  @Test
  void headExpiresAndOnlyTheAuthorityRenewsIt() {
    long later = RevocationHead.LIFETIME.toMillis() + 1;
    known.learn(0, List.of(), head(0, 0, authority));
    known.learn(0, List.of(), head(0, later, SigningKey.generate(Ed25519.portable())));
    assertThat(known.isCurrent(later)).isFalse();

    known.learn(0, List.of(), head(0, later, authority));
    assertThat(known.isCurrent(later)).isTrue();
  }

  /** The first so many come in an archive. */
  private void serveArchived(int count, SigningKey voucher) {
    RevocationArchive archive = RevocationArchive.of(Head.ZERO, list.subList(0, count));
    known.learn(
        0,
        List.of(
            Protos.bytes(new RevocationArchive.Vouched(archive, archive.wordOf(voucher)).encode())),
        list.stream().skip(count).map(it -> Protos.bytes(it.encode())).toList(),
        Protos.bytes(head(list, 0, authority).encode()));
  }

  @Test
  void onlyTheAuthoritysArchiveStandsForTheStartOfTheListAndItOutlastsARestart() {
    serveArchived(3, SigningKey.generate(Ed25519.portable()));
    assertThat(known.isCurrent(0)).isFalse();
    serveArchived(3, authority);

    Revocations restarted = new Revocations(trust, store, clock);
    restarted.load();
    restarted.learn(4, List.of(), head(4, 0, authority));

    assertThat(restarted.isCurrent(0)).isTrue();
    assertThat(list).allMatch(it -> restarted.isRevoked(it.certificate()));
    assertThat(restarted.isRevoked(new Hash(0, 0, 0, 9))).isFalse();
  }

  @Test
  void anArchivedItemIsLackingUntilTheAuthoritysOwnHasCome() {
    serveArchived(2, authority);
    List<UserId> eve = List.of(list.getFirst().subject());
    Revocation forged =
        Revocation.issue(
            list.get(1).certificate(), eve.getFirst(), SigningKey.generate(Ed25519.portable()));

    known.learnArchived(List.of(list.getFirst(), forged, list.get(2)));
    assertThat(known.hasAllOf(eve)).isFalse();
    known.learnArchived(List.of(list.get(1)));

    assertThat(known.hasAllOf(eve)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "01", "02", "012", "0213"})
  void noRestoreUnrevokesWhatIsArchived(String restored) {
    List<Revocation> lost = new ArrayList<>();
    known.onLost(lost::addAll);
    serveArchived(2, authority);
    List<Revocation> theirs = new ArrayList<>();
    restored.chars().forEach(digit -> theirs.add(list.get(digit - '0')));

    serve(theirs, 1);
    theirs.addAll(lost);
    serve(theirs, 2);

    Revocations restarted = new Revocations(trust, store, clock);
    restarted.load();
    restarted.learn(0, List.of(), head(theirs, 2, authority));
    for (Revocations each : List.of(known, restarted)) {
      assertThat(each.isCurrent(2)).isTrue();
      assertThat(list).allMatch(it -> each.isRevoked(it.certificate()));
    }
  }

  @Test
  void restartForgetsNoRevocation() {
    known.learn(0, list, head(4, 0, authority));
    Revocations restarted = new Revocations(trust, store, clock);
    restarted.load();
    restarted.learn(0, List.of(), head(0, 0, authority));

    assertThat(restarted.isRevoked(list.getLast().certificate())).isTrue();
    assertThat(restarted.isCurrent(0)).isFalse();
  }

  @Test
  void theFirstRootStaysPinnedThoughAThiefsListPutsAnotherFirst() {
    RootKey first = new RootKey(new Hash(1, 1, 1, 1));
    RootKey thiefs = new RootKey(new Hash(2, 2, 2, 2));
    known.onLearned(new RootPin(known, store, trust.keys())::onLearned);
    serve(List.of(first.signedBy(authority)), 0);
    serve(List.of(thiefs.signedBy(authority), list.getFirst()), 1_000);

    Revocations restarted = new Revocations(trust, store, clock);
    restarted.load();
    new RootPin(restarted, store, trust.keys()).onLearned();

    assertThat(RootKey.firstIn(restarted.since(0))).contains(thiefs);
    assertThat(RootPin.in(store)).contains(first);
  }
}
