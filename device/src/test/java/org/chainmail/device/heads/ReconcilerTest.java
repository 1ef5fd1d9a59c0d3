package org.chainmail.device.heads;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.chainmail.device.TestAuthority;
import org.chainmail.device.chain.Chain;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Link;
import org.chainmail.protocol.Merkle;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Statement;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Evidence;
import org.chainmail.protocol.evidence.PrefixProof;
import org.chainmail.protocol.evidence.SignedHead;
import org.chainmail.wire.witness.Bulletin;
import org.chainmail.wire.witness.Dossier;
import org.chainmail.wire.witness.Notice;
import org.chainmail.wire.witness.Progress;
import org.chainmail.wire.witness.Report;
import org.junit.jupiter.api.Test;

class ReconcilerTest {
  private static final ConversationId WARD = conversation(1);
  private static final ConversationId TEAM = conversation(2);
  private static final Bulletin ROUND = Bulletin.newBuilder().setPartitions(1).build();
  private static final Bulletin LISTED = ROUND.toBuilder().addListed(0).build();

  private final TestAuthority issuer = new TestAuthority();
  private final Signer node = issuer.newServer(Role.RELAY, "n1");
  private final Map<ConversationId, Chain> held = new HashMap<>();
  private final Set<ConversationId> askedAbout = new HashSet<>();
  private final List<ByteString> examined = new ArrayList<>();
  private Reconciler reconciler =
      new Reconciler(new Held(), new UserId("alice"), new Asking(), SplittableRandom::new);

  @Test
  void aNoticeFromALostOwnerDoesNotPassForTheNextOnesListing() {
    Notice level = hold(WARD);
    reconciler.onNotice(WARD, level);
    reconciler.onOwnersLost(List.of(0));
    reconciler.onBulletin(LISTED);

    assertThat(reported()).containsExactly(WARD);
  }

  @Test
  void anOwnerThatReturnsWithItsDataIsSentNothing() {
    Notice level = hold(WARD);
    reconciler.onNotice(WARD, level);
    reconciler.onOwnersLost(List.of(0));
    reconciler.onNotice(WARD, level);
    reconciler.onBulletin(LISTED);

    assertThat(reported()).isEmpty();
  }

  @Test
  void aReportThatNoNoticeAnsweredIsMadeAgainByTheNextConnectionOrProcess() {
    Notice level = hold(WARD);
    hold(TEAM);
    reconciler.onBulletin(LISTED.toBuilder().addBookmarks(7).setBacklog(2).build());
    assertThat(reported()).containsExactlyInAnyOrder(WARD, TEAM);
    reconciler.onNotice(WARD, level);
    reconciler.onDisconnected();

    Progress saved = reconciler.save();
    reconciler =
        new Reconciler(new Held(), new UserId("alice"), new Asking(), SplittableRandom::new);
    reconciler.restore(saved);
    reconciler.onBulletin(ROUND.toBuilder().addResumed(0).build());

    assertThat(reconciler.bookmarks()).containsExactly(7L);
    assertThat(reported()).containsExactly(TEAM);
  }

  @Test
  void theNextProcessHasAllListedRatherThanRepeatThousandsOfReports() {
    reconciler.onBulletin(LISTED.toBuilder().addBookmarks(7).build());
    for (int number = 10; number <= 10 + Reconciler.MOST_REPEATED; number++) {
      hold(conversation(number));
      reconciler.advanced(conversation(number), -1);
    }
    int reports = 0;
    while (!reconciler.unsettled().isEmpty()) {
      reports += reported().size();
    }
    assertThat(reports).isGreaterThan(Reconciler.MOST_REPEATED);
    hold(WARD);
    reconciler.advanced(WARD, -1);

    Progress saved = reconciler.save();
    assertThat(saved.getBookmarksList()).isEmpty();
    assertThat(saved.getOpenList())
        .extracting(Notice::getConversation)
        .containsExactly(Protos.bytes(WARD));
  }

  @Test
  void betweenBulletinsOnlyWhatIsAskedAboutIsReported() {
    reconciler.onBulletin(LISTED);
    assertThat(reported()).isEmpty();
    for (ConversationId each : List.of(WARD, TEAM)) {
      hold(each);
      reconciler.advanced(each, -1);
    }
    askedAbout.add(TEAM);
    assertThat(reported()).containsExactly(TEAM);

    reconciler.onBulletin(ROUND);
    assertThat(reported()).containsExactly(WARD);
  }

  @Test
  void evidenceForSomeoneWhomOneBranchRemovedIsExaminedWhenTheOtherArrives() {
    ByteString evidence = ByteString.copyFromUtf8("two receipts");
    reconciler.onNotice(
        WARD,
        Notice.newBuilder()
            .setConversation(Protos.bytes(WARD))
            .setIndex(9)
            .setRemoved(true)
            .setEvidence(evidence)
            .build());
    reconciler.onBulletin(LISTED);
    assertThat(reported()).isEmpty();

    hold(WARD);
    reconciler.advanced(WARD, -1);
    reconciler.onBulletin(ROUND);
    reported();

    assertThat(examined).containsExactly(evidence);
  }

  @Test
  void ownConversationsNeverMakeTheWitnessLookHostile() {
    Notice level = hold(WARD);
    IntStream.range(10, 250_000).forEach(i -> reconciler.advanced(conversation(i), -1));
    reconciler.onNotice(WARD, level);
    reconciler.onNotice(TEAM, level);

    assertThatThrownBy(
            () ->
                IntStream.range(-250_000, 0)
                    .forEach(i -> reconciler.onNotice(conversation(i), level)))
        .hasMessageContaining("too many conversations");
  }

  @Test
  void aMalformedRemovalProofCountsAsWithheld() {
    hold(WARD);
    Signer self = issuer.newServer(Role.WITNESS, "w1");
    Examiner examiner = new Examiner(new Held(), self.certificate(), issuer.trust());
    Dossier.Builder dossier = Dossier.newBuilder();
    dossier.addRemovalsBuilder().setReceipt(ByteString.copyFromUtf8("no receipt"));
    dossier.addRemovalsBuilder().setReceipt(ByteString.copyFrom(held.get(WARD).receipt().encode()));

    assertThat(examiner.removalsIn(WARD, dossier.build())).isEmpty();
  }

  /** Gives the device a chain, and returns the notice of a witness that holds the same. */
  private Notice hold(ConversationId conversation) {
    Statement head = new Statement(conversation, new Head(0, Hash.ZERO), Hash.ZERO, Hash.ZERO);
    held.put(conversation, new BareHead(Receipt.sign(head, node)));
    return Notice.newBuilder()
        .setConversation(Protos.bytes(conversation))
        .setIndex(0)
        .setDigest(Protos.bytes(head.digest()))
        .build();
  }

  private List<ConversationId> reported() {
    PostDraft draft = new PostDraft(whole -> whole);
    reconciler.fill(draft, 0);
    return draft.sign(node, 0, 0).getReportsList().stream()
        .map(Report::getConversation)
        .map(Protos::conversation)
        .toList();
  }

  private static ConversationId conversation(int number) {
    return new ConversationId(0, new Hash(number, 0, 0, 0));
  }

  private record BareHead(Receipt receipt) implements Chain {
    @Override
    public Access access() {
      return ChainState.empty(receipt.conversation()).access();
    }

    @Override
    public long firstIndex() {
      return 0;
    }

    @Override
    public Link link(long index) {
      return new Link(Hash.ZERO, List.of());
    }

    @Override
    public Merkle.Subtrees tree() {
      return Merkle.Subtrees.of(this::link);
    }

    @Override
    public List<Long> rosterIndexes() {
      return List.of();
    }

    @Override
    public Optional<Entry> entry(long index) {
      return Optional.empty();
    }

    @Override
    public Optional<Evidence> evidence() {
      return Optional.empty();
    }
  }

  private final class Asking implements Reconciler.Help {
    @Override
    public void ask(ConversationId conversation) {
      askedAbout.add(conversation);
    }

    @Override
    public boolean isAskedAbout(ConversationId conversation) {
      return askedAbout.contains(conversation);
    }

    @Override
    public boolean leavesToOthers(Chain chain, Notice held) {
      return false;
    }

    @Override
    public void examine(ConversationId conversation, ByteString evidence) {
      if (held.containsKey(conversation)) {
        examined.add(evidence);
      }
    }

    @Override
    public void borrowProof(Receipt own, long index) {}
  }

  private final class Held implements Chains {
    @Override
    public Collection<ConversationId> conversations(Predicate<ConversationId> wanted) {
      return held.keySet().stream().filter(wanted).toList();
    }

    @Override
    public long headIndex(ConversationId conversation) {
      return held.containsKey(conversation) ? 0 : -1;
    }

    @Override
    public Optional<Chain> chain(ConversationId conversation) {
      return Optional.ofNullable(held.get(conversation));
    }

    @Override
    public void behind(Receipt receipt, long through) {}

    @Override
    public void forked(Evidence evidence) {}

    @Override
    public void contradicted(ConversationId conversation, long index, String reason) {}

    @Override
    public void corroborated(SignedHead head) {}

    @Override
    public void confirmationChanged(ConversationId conversation) {}

    @Override
    public void askRelayForProof(
        ConversationId conversation,
        long index,
        long through,
        Consumer<Optional<PrefixProof>> then) {}

    @Override
    public boolean isRevoked(Hash certificate) {
      return false;
    }

    @Override
    public long revocationCount() {
      return 0;
    }

    @Override
    public void revocations(Bulletin news) {}
  }
}
