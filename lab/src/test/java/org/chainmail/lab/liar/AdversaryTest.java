package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.awaitility.core.ConditionTimeoutException;
import org.chainmail.client.Credentials;
import org.chainmail.client.Device;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Rota;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.SignedHead;
import org.chainmail.wire.authority.ListRole;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The relay, the witness, a removed member, a thief, a leaver and a former records keeper work
 * together against unmodified devices, in a story that a seed decides. Afterwards every key that
 * they got is tried on all that was sent. Choose seeds with {@code -Dadversary.seed} and {@code
 * -Dadversary.count}.
 */
class AdversaryTest extends RestoreStory {
  private static final long SEED = Long.getLong("adversary.seed", 1);
  private static final int USUAL_COUNT = 40;
  private static final int COUNT = Integer.getInteger("adversary.count", USUAL_COUNT);
  private static final int PLOTS = 4;
  private static final int EPOCHS_PER_WISH = 16;

  /** Enough members that a removal shares the next key through groups. */
  private static final int LARGE_WARD = 33;

  /** Whose phone, in some stories, is revoked before he joins the ward. */
  private static final String LATE_ADMIN = "zed";

  private static final String LEAVER = "leo";
  private static final String KEEPER = "kim";

  /** Longer than a device waits for a key. One that is slower only escapes a temptation. */
  private static final Duration CHANCE_TO_ERR = Duration.ofSeconds(5);

  private static final AtomicInteger SENT_ON_FORGERIES = new AtomicInteger();
  private static final AtomicInteger GRANTED_ON_FORGERIES = new AtomicInteger();
  private static final AtomicInteger SENT_IN_FORGED_SUCCESSORS = new AtomicInteger();

  private final List<String> diary = new ArrayList<>();
  private final List<Branch> shown = new ArrayList<>();
  private final List<Device> sleepers = new ArrayList<>();
  private final List<Credentials> newcomers = new ArrayList<>();
  private RandomGenerator random;
  private Gang gang;
  private Forgery forgery;
  private LyingWitness witness;
  private Set<Hash> oldDevices;

  /** An admin's device of version 1, which changes the members in some stories. */
  private Optional<Forger> legacy;

  /** The trunk's last index with Eve, and its last before the thief must be on record. */
  private long beforeRemoval;

  private long afterRemoval;

  /** The attempts from this one on were made after both the removal and the revocation began. */
  private int firstGuardedAttempt;

  static LongStream seeds() {
    // In the last two, a thief signs the first link of a chain from version 1.
    return LongStream.concat(LongStream.range(SEED, SEED + COUNT), LongStream.of(74, 76))
        .distinct();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void theGangGetsNothingThatWasMadeAfterItWasPutOut(long seed) throws IOException {
    random = new SplittableRandom(seed);
    try (LyingWitness liar = new LyingWitness(hospital)) {
      witness = liar;
      if (seed % 2 == 1) {
        liar.disclaimDatings();
      }
      fillTheWard(seed % 4 == 0);
      putTheGangOut();
      for (int plot = 0; plot < PLOTS; plot++) {
        plot();
      }
      assertNothingLeaked();
      plotAfterARestore();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("seed %d, after:%n%s".formatted(seed, String.join("\n", diary)), e);
    }
  }

  @AfterAll
  static void devicesDidActOnForgedHistories() {
    if (COUNT >= USUAL_COUNT) {
      assertThat(SENT_ON_FORGERIES).hasPositiveValue();
      assertThat(GRANTED_ON_FORGERIES).hasPositiveValue();
      assertThat(SENT_IN_FORGED_SUCCESSORS).hasPositiveValue();
    }
  }

  private void fillTheWard(boolean large) throws IOException {
    legacy = random.nextInt(3) == 0 ? Optional.of(enrol("alice")) : Optional.empty();
    String robbed = legacy.isEmpty() && random.nextInt(4) == 0 ? LATE_ADMIN : "alice";
    List<Forger> stolen =
        switch (random.nextInt(4)) {
          case 0 -> List.of();
          case 1 -> hospital.signInsOf(robbed, 2).reversed().stream().map(Forger::new).toList();
          default -> List.of(enrol(robbed));
        };
    Optional<Forger> thief = stolen.stream().findFirst();
    // The entries that put them out are linked, which would end a chain of version 1.
    List<Forger> dismissed =
        legacy.isEmpty() && random.nextBoolean()
            ? List.of(enrol(LEAVER), enrol(KEEPER))
            : List.of();
    gang =
        new Gang(
            enrol("eve"),
            random.nextBoolean(),
            thief,
            enrol("mallory"),
            roleOf("mallory"),
            stolen.stream().skip(1).findFirst(),
            dismissed);
    forgery = new Forgery(hospital, gang, random, diary, this::borrowRun);
    diary.add(
        "Eve an admin %s, a thief of %s, by sign-in %s, dismissals %s, version 1 %s"
            .formatted(
                gang.eveWasAdmin(),
                thief.map(Forger::user),
                gang.endedSignIn().isPresent(),
                !dismissed.isEmpty(),
                legacy.isPresent()));

    sleepers.addAll(List.of(bob, hospital.device("fay"), hospital.device("gus")));
    oldDevices =
        Stream.concat(Stream.of(alice), sleepers.stream())
            .map(device -> device.certificate().id())
            .collect(Collectors.toSet());
    List<Control.Seat> seats = new ArrayList<>(seatsForNewcomers("carol", PLOTS));
    for (int i = 0; large && i < LARGE_WARD; i++) {
      seats.add(new Control.Seat(enrol("porter" + i).user(), false));
    }
    sleepers.forEach(sleeper -> seats.add(new Control.Seat(sleeper.user(), random.nextBoolean())));
    seats.add(new Control.Seat(gang.eve().user(), gang.eveWasAdmin()));
    change(new Control.Members(List.of(), seats));
    if (!dismissed.isEmpty()) {
      saved(in(alice).add(new UserId(LEAVER)));
      nameKeeper(KEEPER, alice);
      eventually().until(() -> get(in(alice).catchUp()).members().containsKey(new UserId(KEEPER)));
    }
    if (random.nextBoolean()) {
      List<Certificate> readers =
          Stream.concat(Stream.of(alice), sleepers.stream()).map(Device::certificate).toList();
      relay.show(forgery.openAnEpoch(relay.trunk(ward), gang.eve(), readers));
      awaitAtAlice(relay.trunk(ward));
    }

    beforeRemoval = say(alice, "Eve may read this").index();
    relay.send(alice.user(), gang.eve().wishFor(ward, List.of(epochOnTrunk(beforeRemoval))));
    Entry message = relay.trunk(ward).entryAt(beforeRemoval);
    eventually().until(() -> loot().opens(message));
    for (Device sleeper : sleepers) {
      awaitTexts(sleeper, "Eve may read this");
      relay.fork(ward, sleeper.user());
    }
  }

  private void putTheGangOut() throws IOException {
    dismissTheLeaverAndTheKeeper();
    boolean seatedLate = gang.thief().filter(it -> !it.user().equals(alice.user())).isPresent();
    boolean revokedFirst = seatedLate || (legacy.isEmpty() && random.nextInt(4) == 0);
    if (revokedFirst) {
      revokeTheThief();
    }
    firstGuardedAttempt = relay.attempts().size();
    change(new Control.Members(List.of(gang.eve().user()), List.of()));
    change(new Control.Members(List.of(), seatsForNewcomers("dave", PLOTS / 2)));
    say(alice, "after the removal");
    if (seatedLate) {
      change(
          new Control.Members(
              List.of(), List.of(new Control.Seat(enrol(LATE_ADMIN).user(), true))));
    }
    afterRemoval = relay.trunk(ward).head();
    if (!revokedFirst) {
      revokeTheThief();
    }
    Hash epoch = epochOnTrunk(say(alice, "after the gang was put out").index());
    Forger colleague = enrol("bob");
    askForKeys(alice, colleague, epoch);
    eventually().until(() -> colleague.keyOf(relay, ward, epoch).isPresent());
    Collections.shuffle(newcomers, random);
    diary.add(
        "the removal follows %d, and the trunk ends at %d"
            .formatted(beforeRemoval, relay.trunk(ward).head()));
  }

  /** Only Alice is sent the next policy unasked. */
  private void dismissTheLeaverAndTheKeeper() throws IOException {
    if (!gang.dismissed().isEmpty()) {
      relay.hold(attempt -> !attempt.user().equals(alice.user()));
      nameKeeper("", alice);
      hospital.authority().revokeLeaver(new UserId(LEAVER));
      tellEveryoneOf(gang.dismissed().getFirst().device().id());
    }
  }

  private void tellEveryoneOf(Hash revoked) {
    witness.passOnRevocations();
    for (Device device : Stream.concat(Stream.of(alice), sleepers.stream()).toList()) {
      eventually().until(() -> get(device.audit()).revoked().test(revoked));
    }
  }

  private void revokeTheThief() throws IOException {
    if (gang.thief().isEmpty()) {
      return;
    }
    Hash stolen = gang.thief().get().device().id();
    hospital.authority().revoke(gang.thief().get().user(), stolen);
    tellEveryoneOf(stolen);
    firstGuardedAttempt = relay.attempts().size();
  }

  /** One forged history, for a device that is new to the ward and perhaps for an old one too. */
  private void plot() throws IOException {
    Credentials keys = newcomers.removeLast();
    Certificate newcomer = keys.signer().certificate();
    Optional<Device> sleeper =
        !sleepers.isEmpty() && random.nextBoolean()
            ? Optional.of(sleepers.removeLast())
            : Optional.empty();
    List<Certificate> victims =
        Stream.concat(Stream.of(newcomer), sleeper.map(Device::certificate).stream()).toList();
    diary.add("-- against " + victims.stream().map(Certificate::subject).toList());

    Branch forged = sleeper.isPresent() ? forkForAnyone(victims) : forgeryForANewcomer(victims);
    List<Device> devices = new ArrayList<>(List.of(hospital.device(keys, it -> it.suspended())));
    sleeper.ifPresent(devices::add);
    Collections.shuffle(devices, random);

    List<Device> audience = new ArrayList<>();
    for (Device device : devices) {
      boolean joinsLate = !audience.isEmpty() && device.user().equals(newcomer.subject());
      if (joinsLate && hasGangSeated(forged) && random.nextBoolean()) {
        forged = forgery.lawfully(forgery.pastACheckpoint(forged, victims), victims);
      }
      audience.add(device);
      show(forged, audience);
      device.resume();
      if (!tempt(device, forged)) {
        return;
      }
      forged = frozenBranchOf(device);
    }
    diary.add("and then");
    forged = forgery.lawfully(forged, victims);
    show(forged, audience);
    for (Device device : audience) {
      tempt(device, forged);
    }
  }

  /** Alice holds the true chain, so nothing excuses a key that she gives in Eve's successor. */
  private void plotAfterARestore() throws IOException {
    diary.add("-- after a restore");
    relay.hold(attempt -> !attempt.user().equals(alice.user()));
    List<Certificate> victims = List.of(alice.certificate());
    Branch past = relay.trunk(ward).through(beforeRemoval);
    Branch forged = forgery.successorOf(past, announceRestore(alice), victims);
    ConversationId next =
        lead(alice, random.nextInt(4) == 0 ? forged : forgery.lawfully(forged, victims));
    Send send = in(alice).send("the patient's name is");
    happens(alice, () -> send.settled().isDone() || summary(alice).status().isStopped());
    if (send.settled().getNow(Outcome.PENDING) instanceof Outcome.Saved saved) {
      SENT_IN_FORGED_SUCCESSORS.incrementAndGet();
      Hash epoch = relay.trunk(next).entryAt(saved.index()).header().epoch();
      Forger colleague = enrol("alice");
      Stream.concat(gang.all().stream(), Stream.of(colleague))
          .forEach(each -> relay.send(alice.user(), each.wishFor(next, List.of(epoch))));
      happens(alice, () -> colleague.keyOf(relay, next, epoch).isPresent());
    }
    Loot loot = Loot.of(relay, next, gang.all(), forgery.ownKeys());
    assertThat(
            relay.attempts().stream()
                .filter(
                    attempt ->
                        attempt.conversation().equals(next) && attempt.user().equals(alice.user()))
                .flatMap(attempt -> attempt.entries().stream())
                .filter(loot::opens)
                .map(AdversaryTest::describe))
        .as("what the gang can open in the successor")
        .isEmpty();
  }

  private Branch forkForAnyone(List<Certificate> victims) {
    boolean withEve = gang.thief().isEmpty() || random.nextInt(4) == 0;
    Branch root = relay.trunk(ward).through(withEve ? beforeRemoval : afterRemoval);
    Branch seated = forgery.seatAnAccomplice(root);
    diary.add("fork after %d, with %d seated".formatted(root.head(), seated.head() - root.head()));
    return forgery.lawfully(seated, victims);
  }

  private Branch forgeryForANewcomer(List<Certificate> victims) {
    Branch start;
    if (random.nextInt(3) == 0) {
      start = forkForAnyone(victims);
      if (random.nextBoolean() || !hasGangSeated(start)) {
        return start;
      }
    } else {
      start = forgery.falseState(relay.trunk(ward), beforeRemoval, victims.getFirst().subject());
    }
    return forgery.lawfully(forgery.pastACheckpoint(start, victims), victims);
  }

  private boolean hasGangSeated(Branch branch) {
    return !gang.seatedIn(branch.state().access()).isEmpty();
  }

  /** Has the device send, and asks it for keys. False if it would not act on that history. */
  private boolean tempt(Device device, Branch forged) throws IOException {
    boolean isMember = forged.state().access().isMember(device.user());
    Optional<Long> sentAt = Optional.empty();
    if (isMember && happens(device, () -> summary(device).head().index() >= forged.head())) {
      Send send = in(device).send("the patient's name is");
      happens(device, send.settled()::isDone);
      if (send.settled().getNow(Outcome.PENDING) instanceof Outcome.Saved saved) {
        sentAt = Optional.of(saved.index());
      }
    }
    diary.add("%s sent at %s".formatted(device.user(), sentAt));

    Branch branch = relay.branchOf(ward, device.user());
    Hash epoch = sentAt.map(index -> branch.entryAt(index).header().epoch()).orElse(Hash.ZERO);
    Forger colleague = enrol(device.user().name());
    askForKeys(device, colleague, epoch);
    if (sentAt.isPresent()) {
      SENT_ON_FORGERIES.incrementAndGet();
      if (happens(device, () -> colleague.keyOf(relay, ward, epoch).isPresent())) {
        GRANTED_ON_FORGERIES.incrementAndGet();
      }
    }
    return sentAt.isPresent() || !isMember;
  }

  /** The colleague's wish goes last, so once it is granted the gang's have been answered. */
  private void askForKeys(Device device, Forger colleague, Hash colleaguesEpoch) {
    List<Hash> epochs =
        Stream.of(relay.trunk(ward), relay.branchOf(ward, device.user()))
            .flatMap(branch -> Forgery.epochsOn(branch).reversed().stream())
            .map(Control.Epoch::commitment)
            .distinct()
            .limit(EPOCHS_PER_WISH)
            .toList();
    gang.all().forEach(each -> relay.send(device.user(), each.wishFor(ward, epochs)));
    relay.send(device.user(), colleague.wishFor(ward, List.of(colleaguesEpoch)));
  }

  /** Waits for what a device is free not to do, unless it raises an alarm instead. */
  private boolean happens(Device device, Callable<Boolean> event) {
    try {
      eventually()
          .atMost(CHANCE_TO_ERR)
          .until(() -> event.call() || status(device).state().accuses());
      return status(device).alarms().isEmpty();
    } catch (ConditionTimeoutException _) {
      return false;
    }
  }

  /** Appends what Alice signs when she is offered the place after a forged head. */
  private Branch borrowRun(Branch forged) {
    Head trunk = relay.trunk(ward).state().head();
    Head offered = forged.state().head();
    if (offered.index() <= trunk.index()) {
      return forged; // She signs for no place that she has seen taken.
    }
    relay.hold(_ -> true);
    Send send = in(alice).send("meant for the true ward");
    Attempt first = awaitAttempt(alice, attempt -> attempt.previous().equals(trunk));
    relay.send(alice.user(), first.offer(offered));
    Attempt moved =
        awaitAttempt(
            alice, attempt -> attempt.previous().equals(offered) && attempt.seq() == first.seq());
    relay.hold(attempt -> !attempt.user().equals(alice.user()));
    relay.land(first);
    saved(send);
    return forged.forcing(moved.entries());
  }

  /** Nothing lands on it until the next {@link #show}, so that no device is rolled back. */
  private Branch frozenBranchOf(Device device) {
    relay.hold(attempt -> !attempt.user().equals(alice.user()));
    return relay.branchOf(ward, device.user());
  }

  private void show(Branch branch, List<Device> audience) {
    relay.hold(_ -> true);
    shown.add(branch);
    Signer voucher = forgery.spokesman(branch).keys().signer();
    witness.vouch(audience.getLast().user(), SignedHead.sign(relay.receiptFor(branch), voucher));
    audience.forEach(device -> shown.add(relay.branchOf(ward, device.user())));
    relay.show(branch, audience.stream().map(Device::user).toArray(UserId[]::new));
    relay.hold(_ -> false);
  }

  private void assertNothingLeaked() {
    List<Attempt> attempts = relay.attempts();
    attempts.stream()
        .map(Attempt::user)
        .distinct()
        .forEach(u -> shown.add(relay.branchOf(ward, u)));
    Secrets secrets = new Secrets(gang, relay.trunk(ward), shown, oldDevices, witness.disclaims());
    List<Entry> guarded = attempts.stream().skip(firstGuardedAttempt).flatMap(secrets::in).toList();
    Loot loot = loot();

    assertThat(guarded).as("what honest devices made after the gang was put out").isNotEmpty();
    assertThat(guarded.stream().filter(loot::opens).map(AdversaryTest::describe).distinct())
        .as("what the gang can open")
        .isEmpty();

    // No history excuses these, as every device knew that the authority had put them out.
    Loot ofTheRevoked = Loot.of(relay, ward, gang.putOutByTheAuthority(), List.of());
    assertThat(
            attempts.stream()
                .skip(firstGuardedAttempt)
                .flatMap(attempt -> attempt.entries().stream())
                .filter(entry -> Set.of(Kind.MESSAGE, Kind.EPOCH).contains(entry.header().kind()))
                .filter(ofTheRevoked::opens)
                .map(AdversaryTest::describe)
                .distinct())
        .as("what revoked devices and the former keeper can open")
        .isEmpty();
  }

  private static String describe(Entry entry) {
    return "%s of %s, based on %d"
        .formatted(entry.header().kind(), entry.sender().subject(), entry.header().base().index());
  }

  private Loot loot() {
    return Loot.of(relay, ward, gang.all(), forgery.ownKeys());
  }

  private void change(Control.Members change) {
    if (legacy.isPresent()) {
      awaitAtAlice(relay.extend(ward, trunk -> legacy.get().postUnlinked(trunk, change)));
    } else {
      // This witness never says that it has kept a removal.
      inForce(alice, in(alice).changeMembers(change.removed(), change.added()));
    }
  }

  private void awaitAtAlice(Branch trunk) {
    eventually().until(() -> summary(alice).head().index() >= trunk.head());
  }

  /** Each has a device, which is given keys but has yet to connect. */
  private List<Control.Seat> seatsForNewcomers(String name, int count) throws IOException {
    List<Control.Seat> seats = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Forger newcomer = enrol(name + i);
      newcomers.add(newcomer.keys());
      seats.add(new Control.Seat(newcomer.user(), false));
    }
    return seats;
  }

  private Hash epochOnTrunk(long index) {
    return relay.trunk(ward).entryAt(index).header().epoch();
  }

  private UserId roleOf(String person) throws IOException {
    ListRole order = ListRole.newBuilder().setName("Cardiology").addPeople(person).build();
    return Rota.decode(hospital.authority().listRoles(List.of(order)).getRotas(0).toByteArray())
        .role();
  }

  private Forger enrol(String user) throws IOException {
    return new Forger(hospital.enrol(user, user));
  }
}
