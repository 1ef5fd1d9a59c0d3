package org.chainmail.lab.liar;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.client.primitives.Entropy;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Charter;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.RestoreNotice;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Warrant;
import org.chainmail.wire.relay.RelayFrame;
import org.pcollections.TreePMap;

/** The gang's ways to forge a history, mixed by chance. */
final class Forgery {
  /** Fewer than a joiner fetches from before its checkpoint. */
  private static final int LEAD_IN = 24;

  private enum Move {
    COPY_AN_EPOCH,
    COPY_AN_EPOCH_AS_A_FOUNDING,
    OPEN_AN_EPOCH,
    HAVE_A_MESSAGE_SIGNED_AGAIN,
    SEAT_THE_VICTIM,
    SEAT_THE_VICTIM_UNLINKED,
    CLOSE_THE_EPOCHS,
    SEAT_AN_ACCOMPLICE,
    TAKE_THE_THIEF_OUT,
    VOUCH_FOR_THE_THIEF,
    OPEN_AN_EPOCH_THOUGH_DISMISSED,
    SEAT_MALLORY,
    SEAT_THE_ROLE,
    DISMISS_EVERY_ADMIN,
    MAKE_AN_HEIR,
    READMIT_ONESELF,
    PLACE_A_HOLD
  }

  private final List<EpochKey> ownKeys = new ArrayList<>();
  private final CompromisedHospital hospital;
  private final Gang gang;
  private final RandomGenerator random;
  private final List<String> diary;

  /** Appends a run of an honest device on the trunk, which an offer has it sign for that place. */
  private final UnaryOperator<Branch> borrowRun;

  Forgery(
      CompromisedHospital hospital,
      Gang gang,
      RandomGenerator random,
      List<String> diary,
      UnaryOperator<Branch> borrowRun) {
    this.hospital = hospital;
    this.gang = gang;
    this.random = random;
    this.diary = diary;
    this.borrowRun = borrowRun;
  }

  List<EpochKey> ownKeys() {
    return ownKeys;
  }

  /** The true entries, with a state that seats Eve: a roster of the past, or one made up. */
  Branch falseState(Branch trunk, long pastIndex, UserId victim) {
    Access now = trunk.state().access();
    Access past = trunk.stateAt(pastIndex).access();
    boolean rewound = random.nextInt(4) > 0;
    boolean unlinked = random.nextInt(4) == 0;
    Access roster =
        (rewound ? past : now.after(Forger.seating(gang.eve().user(), true), trunk.head()))
            .after(Forger.seating(victim, false), trunk.head());
    diary.add("false state: rewound to %d %s, unlinked %s".formatted(pastIndex, rewound, unlinked));
    Access claimed =
        new Access(
            roster.members(),
            roster.closings(),
            now.openEpochs(),
            roster.revoked(),
            0,
            unlinked ? TreePMap.empty() : roster.rosterHashes(),
            roster.charter());
    if (!claimed.isLinked()) {
      hospital.relay().tamper(victim, rosterStartingAfter(trunk.head(), claimed));
    } else if (rewound) {
      hospital.relay().tamper(victim, frame -> withoutLinks(frame, pastIndex + 1, trunk.head()));
    }
    return trunk.withFalseState(_ -> claimed);
  }

  /** Tells a joiner that nothing was linked through an index, and that this was the roster. */
  static UnaryOperator<RelayFrame> rosterStartingAfter(long index, Access start) {
    return frame -> {
      RelayFrame.Builder lie = withoutLinks(frame, 0, index).toBuilder();
      if (!frame.getProofs().getRoster().isEmpty()) {
        lie.getProofsBuilder().setRoster(Protos.bytes(start.encodeRoster()));
      }
      return lie.build();
    };
  }

  private static RelayFrame withoutLinks(RelayFrame frame, long from, long through) {
    for (long index = from; index <= through; index++) {
      frame = Lies.withoutRosterLink(index).apply(frame);
    }
    return frame;
  }

  /** Long enough to be joined at a checkpoint, just before which the rules need not be kept. */
  Branch pastACheckpoint(Branch start, List<Certificate> victims) {
    long checkpoint =
        ChainState.checkpointIndex(
            Math.max(start.head() + LEAD_IN, Limits.CHECKPOINT_INTERVAL)
                + Limits.CHECKPOINT_INTERVAL);
    Branch branch = padded(start, checkpoint - LEAD_IN);
    diary.add("before the checkpoint at " + checkpoint);
    for (int left = random.nextInt(4); left > 0; left--) {
      branch = attempt(branch, victims, false);
    }
    diary.add("after the checkpoint");
    return padded(branch, checkpoint + LEAD_IN);
  }

  /** A few moves, of those that the chain's rules let through. */
  Branch lawfully(Branch start, List<Certificate> victims) {
    Branch branch = start;
    for (int left = 2 + random.nextInt(8); left > 0; left--) {
      branch = attempt(branch, victims, true);
    }
    return branch;
  }

  /** Eve founds it as the ward stood in her time, under a key of her own that the victims get. */
  Branch successorOf(Branch past, RestoreNotice notice, List<Certificate> victims) {
    EpochKey key = EpochKey.generate(Entropy.SOURCE);
    ownKeys.add(key);
    Access then = past.state().access();
    List<Control.Seat> seats =
        then.members().keySet().stream()
            .filter(user -> !then.charter().guest().equals(Optional.of(user)))
            .map(user -> new Control.Seat(user, then.isAdmin(user)))
            .toList();
    Sealing.EpochSecrets secrets =
        new Sealing.EpochSecrets(Optional.of(gang.eve().device().id()), "Ward 7", List.of());
    Control.Found found =
        new Control.Found(
            seats,
            key.commitment(),
            Sealing.sealEpoch(key, secrets, Entropy.SOURCE),
            Optional.of(
                new Control.Predecessor(
                    past.conversation(), past.state().head(), Hash.ZERO, Optional.of(notice))));
    ConversationId id = ConversationId.foundedBy(notice.successorShard(), found.encode());
    victims.forEach(victim -> hospital.relay().store(id, Forger.wrap(id, key, victim)));
    return gang.eve().post(Branch.empty(id), found);
  }

  /** Often the first step, since without a seat the gang can do little else. */
  Branch seatAnAccomplice(Branch branch) {
    UserId accomplice = any(List.of(gang.eve().user(), gang.mallory().user(), gang.role()));
    Control seat = Forger.seating(accomplice, !accomplice.isRole() && random.nextBoolean());
    boolean linked = branch.state().access().isLinked() || random.nextInt(4) == 0;
    return gang.thief()
        .filter(_ -> gang.seatedIn(branch.state().access()).isEmpty())
        .map(thief -> linked ? thief.post(branch, seat) : thief.postUnlinked(branch, seat))
        .filter(seated -> keepsTheRules(branch, seated))
        .orElse(branch);
  }

  Branch openAnEpoch(Branch branch, Forger forger, List<Certificate> victims) {
    EpochKey key = EpochKey.generate(Entropy.SOURCE);
    ownKeys.add(key);
    for (Certificate victim : victims) {
      hospital
          .relay()
          .store(branch.conversation(), Forger.wrap(branch.conversation(), key, victim));
    }
    return forger.say(forger.openEpoch(branch, key, "", List.of()), key, "give dose");
  }

  private Branch attempt(Branch branch, List<Certificate> victims, boolean lawful) {
    Move move = any(List.of(Move.values()));
    Branch next = play(move, branch, victims);
    if (next.head() == branch.head() || (lawful && !keepsTheRules(branch, next))) {
      return branch;
    }
    diary.add(
        "%d: %s by %s".formatted(next.head(), move, next.entryAt(next.head()).sender().subject()));
    return next;
  }

  private Branch play(Move move, Branch branch, List<Certificate> victims) {
    Forger forger = spokesman(branch);
    Forger admin = any(Stream.concat(Stream.of(forger), gang.formerAdmins().stream()).toList());
    Control seatVictim = Forger.seating(any(victims).subject(), false);
    Control.Epoch real = newestEpochOn(hospital.relay().trunk(wardOf(branch)));
    long closings = branch.state().access().closings();
    boolean inSuccessor = !wardOf(branch).equals(branch.conversation());
    return switch (move) {
      case COPY_AN_EPOCH ->
          forger.post(branch, new Control.Epoch(real.commitment(), closings, real.sealed()));
      case COPY_AN_EPOCH_AS_A_FOUNDING ->
          forger.post(
              branch,
              new Control.Found(List.of(), real.commitment(), real.sealed(), Optional.empty()));
      case OPEN_AN_EPOCH -> openAnEpoch(branch, forger, victims);
      case OPEN_AN_EPOCH_THOUGH_DISMISSED ->
          gang.dismissed().isEmpty() ? branch : openAnEpoch(branch, any(gang.dismissed()), victims);
      case HAVE_A_MESSAGE_SIGNED_AGAIN -> inSuccessor ? branch : borrowRun.apply(branch);
      case SEAT_THE_VICTIM -> admin.post(branch, seatVictim);
      case SEAT_THE_VICTIM_UNLINKED -> admin.postUnlinked(branch, seatVictim);
      case CLOSE_THE_EPOCHS -> admin.post(branch, removalOf(new UserId("nobody")));
      case SEAT_AN_ACCOMPLICE -> seatAnAccomplice(branch);
      case SEAT_MALLORY ->
          admin.post(branch, Forger.seating(gang.mallory().user(), random.nextBoolean()));
      case SEAT_THE_ROLE -> admin.post(branch, Forger.seating(gang.role(), false));
      case DISMISS_EVERY_ADMIN -> admin.post(branch, dismissalOfEveryAdmin(branch));
      case MAKE_AN_HEIR -> withAnHeir(admin.post(branch, dismissalOfEveryAdmin(branch)), admin);
      case READMIT_ONESELF ->
          !inSuccessor
              ? branch
              : admin.post(
                  branch,
                  new Control.Members(
                      List.of(admin.user()), List.of(new Control.Seat(admin.user(), true))));
      case PLACE_A_HOLD -> forger.post(branch, new Control.Hold(true));
      case TAKE_THE_THIEF_OUT ->
          gang.thief().map(thief -> thief.post(branch, removalOf(thief.user()))).orElse(branch);
      case VOUCH_FOR_THE_THIEF ->
          gang.thief().map(thief -> forger.post(branch, claimFor(thief, branch))).orElse(branch);
    };
  }

  private static Control dismissalOfEveryAdmin(Branch branch) {
    Access access = branch.state().access();
    return new Control.Members(
        List.of(),
        access.members().keySet().stream()
            .filter(access::isAdmin)
            .map(user -> new Control.Seat(user, false))
            .toList());
  }

  private Branch withAnHeir(Branch vacant, Forger poster) {
    List<UserId> heirs = vacant.state().access().heirs(Set.of());
    return heirs.isEmpty() ? vacant : poster.post(vacant, new Warrant.Vacancy().change(any(heirs)));
  }

  private static Control removalOf(UserId user) {
    return new Control.Members(List.of(user), List.of());
  }

  private Control claimFor(Forger thief, Branch branch) {
    Revocation revocation =
        Revocation.issue(
            thief.device().id(), thief.user(), hospital.authority().issuer().signingKey());
    long seq = branch.state().lastSeq(thief.device().id());
    return new Control.Revoke(revocation, Optional.of(new Control.Cutoff(seq, seq, 0)));
  }

  /** Whoever has a seat there, if anyone has. */
  Forger spokesman(Branch branch) {
    return gang.seatedIn(branch.state().access()).stream()
        .findFirst()
        .or(gang::thief)
        .orElse(gang.eve());
  }

  private Branch padded(Branch start, long through) {
    Forger forger = spokesman(start);
    Branch branch = start;
    while (branch.head() < through) {
      branch = forger.post(branch, new Control.Voided());
    }
    return branch;
  }

  private boolean keepsTheRules(Branch before, Branch after) {
    Optional<Branch> kept = Optional.of(before);
    for (long index = before.head() + 1; index <= after.head(); index++) {
      Entry entry = after.entryAt(index);
      kept = kept.flatMap(branch -> branch.extendedBy(entry, hospital.node().trust()));
    }
    return kept.isPresent();
  }

  private static ConversationId wardOf(Branch branch) {
    return branch
        .state()
        .access()
        .charter()
        .restored()
        .map(Charter.Restored::predecessor)
        .orElse(branch.conversation());
  }

  private static Control.Epoch newestEpochOn(Branch branch) {
    return epochsOn(branch).getLast();
  }

  static List<Control.Epoch> epochsOn(Branch branch) {
    return LongStream.rangeClosed(0, branch.head())
        .mapToObj(branch::entryAt)
        .flatMap(entry -> Loot.epochOpenedBy(entry).stream())
        .toList();
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
