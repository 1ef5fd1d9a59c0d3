package org.chainmail.protocol;

import static org.chainmail.protocol.Cast.ALICE;
import static org.chainmail.protocol.Cast.AUTHORITY;
import static org.chainmail.protocol.Cast.BOB;
import static org.chainmail.protocol.Cast.BOB_LAPTOP;
import static org.chainmail.protocol.Cast.CAROL;
import static org.chainmail.protocol.Cast.DAVE;
import static org.chainmail.protocol.Cast.add;
import static org.chainmail.protocol.Cast.epoch;
import static org.chainmail.protocol.Cast.remove;
import static org.chainmail.protocol.Cast.revoke;
import static org.chainmail.protocol.TestChain.FIRST_EPOCH;
import static org.chainmail.protocol.TestChain.ward;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Short chains, each with one more entry to judge. They are also the published vectors. */
final class RuleCases {
  /** The fault is empty if the entry is valid. */
  record Case(String name, TestChain chain, Entry entry, Optional<Fault> fault) {
    @Override
    public String toString() {
      return name;
    }
  }

  private final List<Case> cases = new ArrayList<>();

  private RuleCases() {}

  static List<Case> all() {
    RuleCases rules = new RuleCases();
    rules.founding();
    rules.signatures();
    rules.seqsAndBases();
    rules.signIns();
    rules.membership();
    rules.epochs();
    rules.revocations();
    rules.rosterLinks();
    rules.erasure();
    rules.departures();
    rules.heirs();
    rules.confirmations();
    rules.rotas();
    rules.renaming();
    rules.records();
    rules.restores();
    rules.splits();
    return rules.cases;
  }

  private void founding() {
    Control found = TestChain.founding(List.of(Cast.admin(ALICE), Cast.member(BOB)));
    Supplier<TestChain> empty = () -> TestChain.awaiting(7, found);
    Control other = TestChain.founding(List.of(Cast.admin(ALICE)));
    valid("an admin founds", empty.get(), c -> c.control(ALICE, found));
    broken("a plain member founds", Fault.NOT_AN_ADMIN, empty.get(), c -> c.control(BOB, found));
    broken("another record", Fault.BAD_FOUNDING, empty.get(), c -> c.control(ALICE, other));
    broken("a message comes first", Fault.BAD_FOUNDING, empty.get(), c -> c.message(ALICE, "hi"));
    broken("a second founding", Fault.BAD_FOUNDING, ward(), c -> c.control(ALICE, found));
    broken(
        "a founding with a base",
        Fault.BAD_FOUNDING,
        empty.get(),
        c -> c.control(ALICE, found).with(d -> d.base = new Head(1, Hash.ZERO)));
  }

  private void signatures() {
    Signer selfMade = Cast.certify(Role.DEVICE, "bob", BOB.key(), BOB.key());
    Signer nodeNamedBob = Cast.certify(Role.RELAY, "bob", BOB.key(), AUTHORITY);
    valid("a member's message", ward(), c -> c.message(BOB, "give dose"));
    valid("an empty message", ward(), c -> c.message(BOB, ""));
    broken("a self-made certificate", Fault.BAD_SIGNATURE, ward(), c -> c.message(selfMade, "hi"));
    broken("a node's certificate", Fault.BAD_SIGNATURE, ward(), c -> c.message(nodeNamedBob, "hi"));
    broken(
        "signed by another member",
        Fault.BAD_SIGNATURE,
        ward(),
        c -> c.message(BOB, "hi").with(d -> d.sender = ALICE.certificate()));
    Entry loser = ward().message(BOB, "give dose").sign();
    judge("signed for an earlier head", ward().post(CAROL, "stop"), loser, Fault.BAD_SIGNATURE);
  }

  private void signIns() {
    Signer morning = Cast.signedIn(BOB, 1_800_000_000_000L, AUTHORITY);
    Signer evening = Cast.signedIn(BOB, 1_800_040_000_000L, AUTHORITY);
    Signer selfMade = Cast.signedIn(BOB, 1_800_040_000_000L, BOB.key());
    Supplier<TestChain> used = () -> ward().post(morning, "a").post(morning, "b");
    valid("a sign-in starts its own range", ward(), c -> c.message(morning, "a"));
    valid("a sign-in goes on", used.get(), c -> c.message(morning, "c"));
    valid("a later sign-in", used.get(), c -> c.message(evening, "c"));
    broken(
        "a sign-in counts from 1",
        Fault.REPEATED_SEQ,
        ward(),
        c -> c.message(morning, "a").with(d -> d.seq = 1));
    broken(
        "a sign-in skips its first",
        Fault.SKIPPED_SEQ,
        used.get(),
        c -> c.message(evening, "c").with(d -> d.seq++));
    broken(
        "a sign-in counts on from an earlier one",
        Fault.REPEATED_SEQ,
        used.get(),
        c -> c.message(evening, "c").with(d -> d.seq = c.message(morning, "").seq));
    broken(
        "a sign-in after a later one",
        Fault.ENDED_SIGN_IN,
        used.get().post(evening, "c"),
        c -> c.message(morning, "d"));
    broken(
        "a self-made sign-in",
        Fault.BAD_SIGNATURE,
        ward().post(morning, "a"),
        c -> c.message(selfMade, "b"));
    broken(
        "a spare key signs nothing",
        Fault.BAD_SIGNATURE,
        ward(),
        c -> c.message(new Signer(Cast.spareKeyOf(BOB), BOB.key()), "a"));
    broken(
        "a sign-in under a revoked spare key",
        Fault.REVOKED_DEVICE,
        used.get().post(ALICE, Cast.revoke(morning)),
        c -> c.message(evening, "c"));
  }

  private void seqsAndBases() {
    Head otherBranch = ward().post(BOB, "another history").state().head();
    valid(
        "relinked past another", ward().post(CAROL, "stop"), c -> c.message(BOB, "go").basedOn(0));
    valid("each device counts alone", ward().post(BOB, "a"), c -> c.message(BOB_LAPTOP, "b"));
    valid("a void", ward(), c -> c.control(BOB, new Control.Voided()));
    broken(
        "a retry of what landed",
        Fault.REPEATED_SEQ,
        ward().post(BOB, "a"),
        c -> c.message(BOB, "a").with(d -> d.seq = 1));
    broken("a gap", Fault.SKIPPED_SEQ, ward(), c -> c.message(BOB, "b").with(d -> d.seq = 2));
    broken(
        "a base on another branch",
        Fault.FOREIGN_BASE,
        ward().post(CAROL, "a"),
        c -> c.message(BOB, "b").with(d -> d.base = otherBranch));
    broken(
        "an answer ahead of what it answers",
        Fault.FOREIGN_BASE,
        ward(),
        c -> c.message(CAROL, "yes").with(d -> d.base = otherBranch));
    broken(
        "a checkpoint before the first",
        Fault.WRONG_CHECKPOINT,
        ward(),
        c -> c.message(BOB, "a").with(d -> d.checkpoint = Cast.hash("made up")));
    broken(
        "a void with a body",
        Fault.MALFORMED_BODY,
        ward(),
        c -> c.control(BOB, new Control.Voided()).with(d -> d.body = new byte[1]));
  }

  private void membership() {
    Control promote = new Control.Members(List.of(), List.of(Cast.admin(BOB)));
    valid("a new member speaks", ward().post(ALICE, add(DAVE)), c -> c.message(DAVE, "hi"));
    valid("a member leaves", ward(), c -> c.control(BOB, remove(BOB)));
    valid("a new admin adds", ward().post(ALICE, promote), c -> c.control(BOB, add(DAVE)));
    valid("removed twice", ward().post(ALICE, remove(BOB)), c -> c.control(ALICE, remove(BOB)));
    broken("a stranger speaks", Fault.NOT_A_MEMBER, ward(), c -> c.message(DAVE, "hi"));
    broken("a member adds", Fault.NOT_AN_ADMIN, ward(), c -> c.control(BOB, add(DAVE)));
    broken("a member removes", Fault.NOT_AN_ADMIN, ward(), c -> c.control(BOB, remove(CAROL)));
    broken("a member promotes itself", Fault.NOT_AN_ADMIN, ward(), c -> c.control(BOB, promote));
    broken(
        "leaving and coming back as an admin",
        Fault.NOT_AN_ADMIN,
        ward(),
        c ->
            c.control(BOB, new Control.Members(List.of(Cast.user(BOB)), List.of(Cast.admin(BOB)))));
    broken(
        "a removed member speaks",
        Fault.NOT_A_MEMBER,
        ward().post(ALICE, remove(BOB)),
        c -> c.control(BOB, new Control.Voided()));
    broken(
        "sealed before a removal and a return",
        Fault.STALE_BASE,
        ward().post(ALICE, remove(BOB)).post(ALICE, add(BOB)),
        c -> c.control(BOB, new Control.Voided()).basedOn(0));
  }

  private void epochs() {
    Supplier<TestChain> withoutCarol = () -> ward().post(ALICE, remove(CAROL));
    valid(
        "an older epoch that is still open",
        ward().post(CAROL, epoch("second", 0)),
        c -> c.message(BOB, "a").with(d -> d.epoch = FIRST_EPOCH));
    valid("any member opens an epoch", withoutCarol.get(), c -> c.control(BOB, epoch("next", 1)));
    broken(
        "a key that a leaver has",
        Fault.CLOSED_EPOCH,
        withoutCarol.get(),
        c -> c.message(BOB, "a"));
    broken(
        "wrapped before a removal",
        Fault.STALE_EPOCH,
        withoutCarol.get(),
        c -> c.control(BOB, epoch("next", 0)));
    broken(
        "wrapped for the future", Fault.STALE_EPOCH, ward(), c -> c.control(BOB, epoch("next", 1)));
    broken(
        "opened twice", Fault.REPEATED_EPOCH, ward(), c -> c.control(BOB, epoch("first epoch", 0)));
    broken(
        "a control entry names an epoch",
        Fault.CLOSED_EPOCH,
        ward(),
        c -> c.control(ALICE, add(DAVE)).with(d -> d.epoch = FIRST_EPOCH));
  }

  private void revocations() {
    Supplier<TestChain> rekeyed =
        () -> ward().post(CAROL, revoke(BOB)).post(CAROL, epoch("next", 1));
    Revocation forged = Revocation.issue(BOB.certificate().id(), Cast.user(BOB), CAROL.key());
    valid("the user's other device speaks", rekeyed.get(), c -> c.message(BOB_LAPTOP, "a"));
    valid(
        "a repeated revocation closes nothing",
        rekeyed.get().post(ALICE, revoke(BOB)),
        c -> c.message(ALICE, "a"));
    broken(
        "a revoked device speaks", Fault.REVOKED_DEVICE, rekeyed.get(), c -> c.message(BOB, "a"));
    broken(
        "a key that a revoked device has",
        Fault.CLOSED_EPOCH,
        ward().post(CAROL, revoke(BOB)),
        c -> c.message(ALICE, "a"));
    broken(
        "a forged revocation",
        Fault.BAD_SIGNATURE,
        ward(),
        c -> c.control(CAROL, new Control.Revoke(forged, revoke(BOB).cutoff())));
    Control.Members seatsDave = new Control.Members(List.of(), List.of(Cast.admin(DAVE)));
    Control withOldPhone = seatsDave.with(List.of(revoke(DAVE).revocation()));
    valid("a seat that carries a revocation", ward(), c -> c.control(ALICE, withOldPhone));
    valid(
        "a message after a carried revocation",
        ward().post(ALICE, withOldPhone),
        c -> c.message(BOB, "a"));
    broken(
        "a device whose revocation was carried",
        Fault.REVOKED_DEVICE,
        ward().post(ALICE, withOldPhone),
        c -> c.message(DAVE, "a"));
    broken(
        "a carried revocation in version 1",
        Fault.MALFORMED_BODY,
        ward(),
        c -> c.control(ALICE, withOldPhone).unlinked());
    broken(
        "a carried revocation of a member",
        Fault.NOTHING_TO_REVOKE,
        ward().post(ALICE, seatsDave),
        c -> c.control(ALICE, withOldPhone));
    broken(
        "a carried revocation of a stranger",
        Fault.NOTHING_TO_REVOKE,
        ward(),
        c ->
            c.control(
                ALICE,
                new Control.Members(List.of(), List.of())
                    .with(List.of(revoke(DAVE).revocation()))));
    broken(
        "a forged carried revocation",
        Fault.BAD_SIGNATURE,
        ward(),
        c -> c.control(ALICE, seatsDave.with(List.of(forged))));
    Control founded =
        TestChain.founding(List.of(Cast.admin(ALICE), Cast.admin(DAVE)))
            .with(List.of(revoke(DAVE).revocation()));
    broken(
        "a device whose revocation the founding carried",
        Fault.REVOKED_DEVICE,
        TestChain.awaiting(7, founded).post(ALICE, founded),
        c -> c.message(DAVE, "a"));
    broken(
        "a revocation that its user's removal overtook",
        Fault.NOTHING_TO_REVOKE,
        ward().post(ALICE, remove(BOB)),
        c -> c.control(CAROL, revoke(BOB)).basedOn(0));
  }

  private void rosterLinks() {
    Supplier<TestChain> linked = () -> ward().post(ALICE, add(DAVE));
    Supplier<TestChain> old =
        () -> ward().append(ward().control(ALICE, add(DAVE)).unlinked().sign());
    Hash founded = ward().state().access().rosterHash();

    Control promote =
        new Control.Members(List.of(), List.of(Cast.admin(BOB)), List.of(Cast.user(BOB)));
    valid("a change of a member's rights", ward(), c -> c.control(ALICE, promote));
    broken(
        "a change of rights that a leaving overtook",
        Fault.NO_LONGER_A_MEMBER,
        ward().post(BOB, remove(BOB)),
        c -> c.control(ALICE, promote).basedOn(0));
    broken(
        "present members in version 1",
        Fault.MALFORMED_BODY,
        ward(),
        c -> c.control(ALICE, promote).unlinked());
    valid("a change of version 1", ward(), c -> c.control(ALICE, add(DAVE)).unlinked());
    valid("a revocation of version 1", ward(), c -> c.control(ALICE, revoke(BOB)).unlinked());
    valid("the first link of an old chain", old.get(), c -> c.control(BOB, remove(BOB)));
    valid("a change that raced another", linked.get(), c -> c.control(BOB, remove(BOB)).basedOn(0));
    valid(
        "a revocation of a former member's device that had posted",
        ward().post(BOB, "a").post(ALICE, remove(BOB)),
        c -> c.control(CAROL, revoke(BOB)));
    broken(
        "a change outside the links",
        Fault.WRONG_ROSTER,
        linked.get(),
        c -> c.control(ALICE, remove(BOB)).unlinked());
    broken(
        "a link past a change that its base holds",
        Fault.WRONG_ROSTER,
        linked.get(),
        c -> c.control(ALICE, remove(BOB)).with(d -> d.roster = founded));
    broken(
        "a first link that raced a change of version 1",
        Fault.WRONG_ROSTER,
        old.get(),
        c -> c.control(BOB, remove(BOB)).basedOn(0));
    broken(
        "a linked revocation without a cut-off",
        Fault.MALFORMED_BODY,
        ward(),
        c -> c.control(ALICE, revoke(BOB)).with(d -> d.body = revoke(BOB).revocation().encode()));
    broken(
        "a cut-off in version 1",
        Fault.MALFORMED_BODY,
        ward(),
        c -> c.control(ALICE, revoke(BOB)).with(d -> d.roster = Hash.ZERO));
  }

  private void erasure() {
    Entry erased = ward().message(BOB, "old").sign().withBodyErased();
    Entry erasedControl = ward().control(ALICE, add(DAVE)).sign().withBodyErased();
    valid("an admin erases", ward(), c -> c.control(ALICE, new Control.Erase(1)));
    broken(
        "a member erases", Fault.NOT_AN_ADMIN, ward(), c -> c.control(BOB, new Control.Erase(1)));
    broken(
        "erasing ahead", Fault.ERASES_AHEAD, ward(), c -> c.control(ALICE, new Control.Erase(2)));
    cases.add(new Case("erased by order", ward().allowErasureBefore(2), erased, Optional.empty()));
    judge("erased past the order", ward().allowErasureBefore(1), erased, Fault.MISSING_BODY);
    judge("a control body erased", ward().allowErasureBefore(2), erasedControl, Fault.MISSING_BODY);
  }

  private void departures() {
    Revocation aliceLeft = Revocation.departure(Cast.user(ALICE), 1, AUTHORITY);
    Control.Members dropAlice = dropping(aliceLeft);
    valid("a member drops a leaver", ward(), c -> c.control(BOB, dropAlice));
    broken(
        "a forged departure",
        Fault.BAD_SIGNATURE,
        ward(),
        c -> c.control(BOB, dropping(Revocation.departure(Cast.user(ALICE), 1, BOB.key()))));
    broken(
        "a lost phone as a departure",
        Fault.UNWARRANTED,
        ward(),
        c -> c.control(BOB, dropping(revoke(ALICE).revocation())));
    broken(
        "a departure removes another",
        Fault.UNWARRANTED,
        ward(),
        c ->
            c.control(
                BOB,
                new Control.Members(List.of(Cast.user(ALICE), Cast.user(CAROL)), List.of())
                    .under(dropAlice.warrant().orElseThrow())));
    broken(
        "a warrant in version 1",
        Fault.MALFORMED_BODY,
        ward(),
        c -> c.control(BOB, dropAlice).unlinked());
    broken(
        "a departure recorded as a revocation",
        Fault.NOTHING_TO_REVOKE,
        ward(),
        c ->
            c.control(
                BOB, new Control.Revoke(aliceLeft, Optional.of(new Control.Cutoff(0, 0, 0)))));

    Revocation daveLeft = Revocation.departure(Cast.user(DAVE), 1, AUTHORITY);
    Control returning =
        new Control.Members(List.of(), List.of(Cast.admin(DAVE))).with(List.of(daveLeft));
    broken(
        "a departure from before a return",
        Fault.UNWARRANTED,
        ward().post(ALICE, returning),
        c -> c.control(BOB, dropping(daveLeft)));
    Control staying =
        new Control.Members(
                List.of(),
                List.of(new Control.Seat(Cast.user(DAVE), false)),
                List.of(Cast.user(DAVE)))
            .with(List.of(daveLeft));
    valid(
        "a return of someone who is still a member",
        ward().post(ALICE, add(DAVE)),
        c -> c.control(ALICE, staying));
    broken(
        "a departure that a return has settled",
        Fault.UNWARRANTED,
        ward().post(ALICE, add(DAVE)).post(ALICE, staying),
        c -> c.control(BOB, dropping(daveLeft)));
    broken(
        "a return that changes rights",
        Fault.NOTHING_TO_REVOKE,
        ward().post(ALICE, add(DAVE)),
        c ->
            c.control(
                ALICE,
                new Control.Members(List.of(), List.of(Cast.admin(DAVE)), List.of(Cast.user(DAVE)))
                    .with(List.of(daveLeft))));
    broken(
        "a departure used twice",
        Fault.UNWARRANTED,
        ward().post(ALICE, add(DAVE)).post(BOB, dropping(daveLeft)).post(ALICE, add(DAVE)),
        c -> c.control(BOB, dropping(daveLeft)));
    valid(
        "a second departure",
        ward().post(ALICE, returning),
        c -> c.control(BOB, dropping(Revocation.departure(Cast.user(DAVE), 2, AUTHORITY))));
  }

  private static Control.Members dropping(Revocation departure) {
    return new Warrant.Departures(List.of(departure)).change();
  }

  private void confirmations() {
    ConversationId here = ward().id();
    ConversationId elsewhere = new ConversationId(0, Hash.ZERO);
    valid(
        "a member posts an admin's confirmation", ward(), confirming(here, here, ALICE, AUTHORITY));
    broken(
        "a confirmation of no admin",
        Fault.UNWARRANTED,
        ward(),
        confirming(here, here, BOB, AUTHORITY));
    broken(
        "a confirmation in another ward",
        Fault.UNWARRANTED,
        ward(),
        confirming(elsewhere, elsewhere, ALICE, AUTHORITY));
    broken(
        "a confirmation with another ward's word",
        Fault.UNWARRANTED,
        ward(),
        confirming(here, elsewhere, ALICE, AUTHORITY));
    broken(
        "a forged confirmation",
        Fault.BAD_SIGNATURE,
        ward(),
        confirming(here, here, ALICE, BOB.key()));
  }

  private void splits() {
    Split word = new Split(ward().state().conversation(), 4, true, List.of(Cast.user(DAVE)));
    valid("a member says that the ward has split", ward(), c -> c.control(BOB, word.change()));
    Control removal =
        new Control.Members(
            List.of(Cast.user(ALICE)), List.of(), List.of(), List.of(), Optional.of(word));
    broken(
        "a removal under word of a split", Fault.UNWARRANTED, ward(), c -> c.control(BOB, removal));
  }

  private static Function<TestChain, Draft> confirming(
      ConversationId named, ConversationId signedFor, Signer admin, SigningKey issuer) {
    Revocation word = Confirmation.issue(signedFor, Cast.user(admin), 1, issuer);
    return c -> c.control(BOB, new Confirmation(named, Cast.user(admin), word).change());
  }

  private void heirs() {
    Signer abe = Cast.device("abe", "phone");
    Control role =
        new Control.Members(List.of(), List.of(new Control.Seat(new UserId("@icu"), false)));
    Supplier<TestChain> orphaned =
        () ->
            ward()
                .post(ALICE, role)
                .post(
                    ALICE,
                    keeping(1, Cast.device("records", "desk")).change(ward().state().access()))
                .post(ALICE, add(DAVE))
                .post(ALICE, add(abe))
                .post(ALICE, remove(ALICE));
    Function<Signer, Control> appoint = heir -> new Warrant.Vacancy().change(Cast.user(heir));
    valid("a member appoints the heir", orphaned.get(), c -> c.control(abe, appoint.apply(BOB)));
    valid(
        "the third heir, after a role and the keeper",
        orphaned.get(),
        c -> c.control(DAVE, appoint.apply(DAVE)));
    broken(
        "the fourth in line",
        Fault.UNWARRANTED,
        orphaned.get(),
        c -> c.control(abe, appoint.apply(abe)));
    BiFunction<Listing.Standing, SigningKey, Warrant.Vacancy> withoutBob =
        (standing, issuer) ->
            new Warrant.Vacancy(
                List.of(Listing.issue(Cast.user(BOB), "Bob", "", standing, 1, issuer)));
    Warrant.Vacancy botless = withoutBob.apply(Listing.Standing.SERVICE, AUTHORITY);
    valid(
        "the fourth in line, behind a service",
        orphaned.get(),
        c -> c.control(abe, botless.change(Cast.user(abe))));
    broken(
        "a service that is passed over and appointed",
        Fault.UNWARRANTED,
        orphaned.get(),
        c -> c.control(abe, botless.change(Cast.user(BOB))));
    broken(
        "a person passed over as a service",
        Fault.UNWARRANTED,
        orphaned.get(),
        c ->
            c.control(
                abe, withoutBob.apply(Listing.Standing.STAFF, AUTHORITY).change(Cast.user(abe))));
    broken(
        "a forged listing of a service",
        Fault.BAD_SIGNATURE,
        orphaned.get(),
        c ->
            c.control(
                abe, withoutBob.apply(Listing.Standing.SERVICE, abe.key()).change(Cast.user(abe))));
    broken(
        "an heir beside an admin",
        Fault.UNWARRANTED,
        ward(),
        c -> c.control(BOB, appoint.apply(BOB)));
    broken(
        "a second heir",
        Fault.UNWARRANTED,
        orphaned.get().post(BOB, appoint.apply(BOB)),
        c -> c.control(CAROL, appoint.apply(CAROL)));
  }

  private void rotas() {
    UserId role = new UserId("@icu");
    Control seatsRole = new Control.Members(List.of(), List.of(new Control.Seat(role, false)));
    Supplier<TestChain> thread = () -> ward().post(ALICE, seatsRole);
    Access before = thread.get().state().access();
    Rota rota = withoutCarol(role, AUTHORITY);
    valid(
        "a member drops whoever is off the rota",
        thread.get(),
        c -> c.control(BOB, rota.change(before)));
    broken(
        "a rota that drops the admin",
        Fault.UNWARRANTED,
        thread.get(),
        c ->
            c.control(
                BOB,
                new Control.Members(List.of(Cast.user(ALICE), Cast.user(CAROL)), List.of())
                    .under(rota)));
    valid(
        "a member seats whoever has joined the rota",
        thread.get(),
        c -> c.control(BOB, rota.seating(before)));
    Optional<Rota.Lapse> lapse = Optional.of(new Rota.Lapse(7, List.of(Cast.user(DAVE))));
    Rota relisting = Rota.issue(role, "On call", rota.people(), 300, 3, lapse, AUTHORITY);
    valid(
        "a rota that lists a former holder again",
        thread.get(),
        c -> c.control(BOB, relisting.seating(before)));
    broken(
        "a rota that seats an admin",
        Fault.UNWARRANTED,
        thread.get(),
        c ->
            c.control(
                BOB,
                new Control.Members(List.of(), List.of(new Control.Seat(Cast.user(DAVE), true)))
                    .under(rota)));
    broken(
        "a rota that seats someone whom it does not list",
        Fault.UNWARRANTED,
        thread.get(),
        c ->
            c.control(
                BOB,
                new Control.Members(List.of(), List.of(new Control.Seat(new UserId("eve"), false)))
                    .under(rota)));
    broken(
        "a rota that both drops and seats",
        Fault.UNWARRANTED,
        thread.get(),
        c ->
            c.control(
                BOB,
                new Control.Members(
                        List.of(Cast.user(CAROL)),
                        List.of(new Control.Seat(Cast.user(DAVE), false)))
                    .under(rota)));
    broken(
        "the rota of another role",
        Fault.UNWARRANTED,
        thread.get(),
        c -> c.control(BOB, withoutCarol(new UserId("@renal"), AUTHORITY).change(before)));
    broken(
        "a forged rota",
        Fault.BAD_SIGNATURE,
        thread.get(),
        c -> c.control(BOB, withoutCarol(role, BOB.key()).change(before)));
  }

  private static Rota withoutCarol(UserId role, SigningKey issuer) {
    return Rota.issue(role, "On call", List.of(Cast.user(BOB), Cast.user(DAVE)), 300, 2, issuer);
  }

  private void renaming() {
    Control rename = new Control.Rename(FIRST_EPOCH, 0, new byte[] {1});
    valid("an admin renames", ward(), c -> c.control(ALICE, rename));
    broken("a member renames", Fault.NOT_AN_ADMIN, ward(), c -> c.control(BOB, rename));
    broken(
        "a title that a removal overtook",
        Fault.STALE_EPOCH,
        ward().post(ALICE, remove(CAROL)),
        c -> c.control(ALICE, rename));
    broken(
        "a title in version 1",
        Fault.MALFORMED_BODY,
        ward(),
        c -> c.control(ALICE, rename).unlinked());
  }

  private void records() {
    Access founded = ward().state().access();
    Supplier<TestChain> kept = () -> ward().post(BOB, keeping(2, DAVE).change(founded));
    Supplier<TestChain> held = () -> kept.get().post(DAVE, new Control.Hold(true));
    Access withDave = kept.get().state().access();
    RecordsPolicy forged = RecordsPolicy.issue(1, Optional.of(Cast.user(DAVE)), false, BOB.key());
    valid(
        "a member seats the keeper", ward(), c -> c.control(BOB, keeping(1, DAVE).change(founded)));
    broken(
        "a forged policy",
        Fault.BAD_SIGNATURE,
        ward(),
        c -> c.control(BOB, forged.change(founded)));
    broken(
        "a keeper seated as an admin",
        Fault.UNWARRANTED,
        ward(),
        c ->
            c.control(
                BOB,
                new Control.Members(List.of(), List.of(Cast.admin(DAVE))).under(keeping(1, DAVE))));
    broken(
        "an older policy",
        Fault.UNWARRANTED,
        kept.get(),
        c -> c.control(BOB, keeping(1, CAROL).change(withDave)));
    valid(
        "a member becomes the keeper",
        held.get(),
        c -> c.control(BOB, keeping(3, CAROL).change(withDave)));
    valid(
        "a policy keeps its keeper",
        kept.get(),
        c -> c.control(BOB, keeping(3, DAVE).change(withDave)));
    Supplier<TestChain> pair = () -> kept.get().post(ALICE, remove(CAROL));
    Control exempting = new Warrant.Exemption(keeping(3, DAVE)).change(withDave);
    Control coveringChats =
        new Warrant.Exemption(RecordsPolicy.issue(3, Optional.of(Cast.user(DAVE)), true, AUTHORITY))
            .change(withDave);
    valid("a chat is exempted", pair.get(), c -> c.control(BOB, exempting));
    valid(
        "the same policy seats its keeper after an exemption",
        pair.get().post(BOB, exempting),
        c -> c.control(BOB, keeping(3, DAVE).change(c.state().access())));
    broken(
        "a ward of three is exempted",
        Fault.UNWARRANTED,
        kept.get(),
        c -> c.control(BOB, exempting));
    broken(
        "a held chat is exempted",
        Fault.UNWARRANTED,
        pair.get().post(DAVE, new Control.Hold(true)),
        c -> c.control(BOB, exempting));
    broken(
        "an exemption under a policy that covers chats",
        Fault.UNWARRANTED,
        pair.get(),
        c -> c.control(BOB, coveringChats));
    broken(
        "an admin removes the keeper",
        Fault.REMOVES_KEEPER,
        kept.get(),
        c -> c.control(ALICE, remove(DAVE)));
    valid(
        "a keeper leaves the hospital",
        held.get(),
        c -> c.control(BOB, dropping(Revocation.departure(Cast.user(DAVE), 1, AUTHORITY))));
    broken(
        "an admin lifts a hold",
        Fault.NOT_THE_KEEPER,
        held.get(),
        c -> c.control(ALICE, new Control.Hold(false)));
    broken(
        "erasing under a hold",
        Fault.ON_HOLD,
        held.get(),
        c -> c.control(ALICE, new Control.Erase(1)));
    valid(
        "erasing after a hold",
        held.get().post(DAVE, new Control.Hold(false)),
        c -> c.control(ALICE, new Control.Erase(1)));
  }

  private static RecordsPolicy keeping(long serial, Signer keeper) {
    return RecordsPolicy.issue(serial, Optional.of(Cast.user(keeper)), false, AUTHORITY);
  }

  private void restores() {
    RestoreNotice notice = RestoreNotice.issue(7, 9, 1, AUTHORITY);
    Control found = successor(notice, 0);
    Control forged = successor(RestoreNotice.issue(7, 9, 1, Cast.NODE.key()), 0);
    valid(
        "a member founds after a restore",
        TestChain.awaiting(9, found),
        c -> c.control(BOB, found));
    broken(
        "a stranger founds after a restore",
        Fault.NOT_AN_ADMIN,
        TestChain.awaiting(9, found),
        c -> c.control(DAVE, found));
    Control.Found first = (Control.Found) found;
    Control.Predecessor cited = first.predecessor().orElseThrow();
    Control replacing =
        new Control.Found(
            first.members(),
            FIRST_EPOCH,
            new byte[0],
            Optional.of(
                new Control.Predecessor(
                    cited.conversation(),
                    cited.lastAgreed(),
                    Hash.ZERO,
                    cited.notice(),
                    Control.Predecessor.Terms.REPLACING)));
    valid(
        "an admin replaces a false successor",
        TestChain.awaiting(9, replacing),
        c -> c.control(ALICE, replacing));
    broken(
        "a member replaces a successor",
        Fault.NOT_AN_ADMIN,
        TestChain.awaiting(9, replacing),
        c -> c.control(BOB, replacing));
    broken(
        "a successor in another shard",
        Fault.UNWARRANTED,
        TestChain.awaiting(8, found),
        c -> c.control(ALICE, found));
    broken(
        "a relay's own notice",
        Fault.BAD_SIGNATURE,
        TestChain.awaiting(9, forged),
        c -> c.control(ALICE, forged));

    Supplier<TestChain> next = () -> TestChain.awaiting(9, found).post(BOB, found);
    Control later = successor(notice, 1);
    Control earlier = new Control.EraseEarlier(ward().id(), 5);
    valid("an admin erases an earlier part", next.get(), c -> c.control(ALICE, earlier));
    broken(
        "a member erases an earlier part",
        Fault.NOT_AN_ADMIN,
        next.get(),
        c -> c.control(BOB, earlier));
    broken(
        "an earlier part under a hold",
        Fault.ON_HOLD,
        next.get().post(BOB, new Control.Hold(true)),
        c -> c.control(ALICE, earlier));
    broken(
        "an earlier part with no restore",
        Fault.MALFORMED_BODY,
        ward(),
        c -> c.control(ALICE, earlier));
    Optional<Control.CatchUp> mark = Optional.of(new Control.CatchUp(ward().id(), 5));
    Control removal = new Control.Members(List.of(Cast.user(CAROL)), List.of()).marked(mark);
    Control rename = new Control.Rename(FIRST_EPOCH, 0, new byte[] {1}, mark);
    valid("an admin catches up with a removal", next.get(), c -> c.control(ALICE, removal));
    valid("an admin catches up with a title", next.get(), c -> c.control(ALICE, rename));
    broken("a member catches up", Fault.NOT_AN_ADMIN, next.get(), c -> c.control(BOB, removal));
    broken(
        "a catch-up with no restore", Fault.MALFORMED_BODY, ward(), c -> c.control(ALICE, removal));
    Control ranked =
        new Control.Found(
            Stream.of(DAVE, CAROL, BOB, ALICE).map(Cast::member).toList(),
            FIRST_EPOCH,
            new byte[0],
            Optional.of(
                new Control.Predecessor(
                    cited.conversation(),
                    cited.lastAgreed(),
                    Hash.ZERO,
                    cited.notice(),
                    Control.Predecessor.Terms.NONE,
                    true)));
    Supplier<TestChain> leaderless = () -> TestChain.awaiting(9, ranked).post(BOB, ranked);
    valid(
        "an heir by service before a restore",
        leaderless.get(),
        c -> c.control(BOB, new Warrant.Vacancy().change(Cast.user(DAVE))));
    broken(
        "an heir by login after a restore",
        Fault.UNWARRANTED,
        leaderless.get(),
        c -> c.control(BOB, new Warrant.Vacancy().change(Cast.user(ALICE))));
    Control.Cutoff claim = new Control.Cutoff(1, 1, 2);
    Control cutoff =
        new Control.Revoke(
            revoke(DAVE).revocation(),
            Optional.of(claim),
            Optional.of(new Control.EarlierCutoff(ward().id(), claim)));
    valid("a cut-off in an earlier part", next.get(), c -> c.control(BOB, cutoff));
    broken(
        "an earlier cut-off with no restore",
        Fault.MALFORMED_BODY,
        ward(),
        c -> c.control(BOB, cutoff));
    valid("a member repeats a lost hold", next.get(), c -> c.control(BOB, new Control.Hold(true)));
    broken(
        "an admin lifts a repeated hold",
        Fault.NOT_THE_KEEPER,
        next.get().post(BOB, new Control.Hold(true)),
        c -> c.control(ALICE, new Control.Hold(false)));
    valid("a member repeats a lost removal", next.get(), c -> repeating(c, ward(), ALICE, ALICE));
    valid("a member repeats a lost leaving", next.get(), c -> repeating(c, ward(), CAROL, CAROL));
    broken(
        "a lost removal by no admin",
        Fault.UNWARRANTED,
        next.get(),
        c -> repeating(c, ward(), BOB, BOB));
    broken(
        "a forged lost removal",
        Fault.BAD_SIGNATURE,
        next.get(),
        c -> repeating(c, ward(), ALICE, BOB));
    broken(
        "a removal from another ward",
        Fault.UNWARRANTED,
        next.get(),
        c -> repeating(c, ward(6), ALICE, ALICE));
    broken(
        "a removal that the founder had seen",
        Fault.UNWARRANTED,
        TestChain.awaiting(9, later).post(BOB, later),
        c -> repeating(c, ward(), ALICE, ALICE));
    broken(
        "a lost removal of someone added since",
        Fault.UNWARRANTED,
        next.get().post(ALICE, remove(CAROL)).post(ALICE, add(CAROL)),
        c -> repeating(c, ward(), ALICE, ALICE));
  }

  private static Control successor(RestoreNotice notice, long lastAgreed) {
    Control.Predecessor cited =
        new Control.Predecessor(
            ward().id(), new Head(lastAgreed, Hash.ZERO), Hash.ZERO, Optional.of(notice));
    return new Control.Found(
        List.of(Cast.admin(ALICE), Cast.member(BOB), Cast.member(CAROL)),
        FIRST_EPOCH,
        new byte[0],
        Optional.of(cited));
  }

  /** Bob repeats a removal of Carol that followed the old chain's founding. */
  private static Draft repeating(
      TestChain successor, TestChain old, Signer remover, Signer signer) {
    Head head = old.state().head();
    Entry removal = old.control(remover, remove(CAROL)).sign().signedAfter(head, signer.key());
    return successor.control(
        BOB,
        new Control.Members(List.of(Cast.user(CAROL)), List.of())
            .under(new Warrant.LostRemoval(head, removal)));
  }

  private void valid(String name, TestChain chain, Function<TestChain, Draft> next) {
    cases.add(new Case(name, chain, next.apply(chain).sign(), Optional.empty()));
  }

  private void broken(String name, Fault fault, TestChain chain, Function<TestChain, Draft> next) {
    judge(name, chain, next.apply(chain).sign(), fault);
  }

  private void judge(String name, TestChain chain, Entry entry, Fault fault) {
    cases.add(new Case(name, chain, entry, Optional.of(fault)));
  }
}
