package org.chainmail.lab.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.lab.checker.Observation.Alarm;
import org.chainmail.lab.checker.Observation.Cancelling;
import org.chainmail.lab.checker.Observation.Connected;
import org.chainmail.lab.checker.Observation.CutOff;
import org.chainmail.lab.checker.Observation.Ended;
import org.chainmail.lab.checker.Observation.Held;
import org.chainmail.lab.checker.Observation.Leak;
import org.chainmail.lab.checker.Observation.Opened;
import org.chainmail.lab.checker.Observation.Queued;
import org.chainmail.lab.checker.Observation.Read;
import org.chainmail.lab.checker.Observation.Receipted;
import org.chainmail.lab.checker.Observation.Refused;
import org.chainmail.lab.checker.Observation.Restored;
import org.chainmail.lab.checker.Observation.Saved;
import org.chainmail.lab.checker.Observation.Sending;
import org.chainmail.lab.checker.Observation.Shown;
import org.chainmail.lab.checker.Observation.Trouble;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each test spoils one sound record in one way, and names exactly the promises that this breaks.
 */
class PromiseTest {
  private static final String WARD = "ward";

  private final List<Observation> events = new ArrayList<>();

  /** Ann sends "give" and "stop". Bob sends "why" without having seen "stop", and removes Cy. */
  @BeforeEach
  void aSoundRecord() {
    for (String user : List.of("ann", "bob", "cy")) {
      events.add(new Opened(0, user + "-1", user));
      events.add(new Connected(0, user + "-1", "n1"));
    }
    sendAndSave(10, "ann-1", "give", 0, 1);
    sendAndSave(20, "ann-1", "stop", 1, 2);
    sendAndSave(30, "bob-1", "why", 1, 4);
    for (boolean live : List.of(true, false)) {
      for (String device : List.of("ann-1", "bob-1")) {
        events.add(shown(device, 1, "ann", "give", false, live));
        events.add(shown(device, 2, "ann", "stop", false, live));
        events.add(shown(device, 4, "bob", "why", true, live));
      }
    }
    events.add(new Read(50, "ann-1", WARD, 4, "h4"));
    events.add(new Held(60, WARD, 0, "h0", false, List.of(), List.of("ann", "bob", "cy")));
    events.add(heldMessage(1));
    events.add(heldMessage(2));
    events.add(new Held(60, WARD, 3, "h3", false, List.of("cy"), List.of()));
    events.add(heldMessage(4));
    events.add(new Ended(70));
  }

  @Test
  void aSoundRecordPassesAndSurvivesItsFile(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("record.jsonl");
    Files.write(file, events.stream().map(RecordFile::format).toList());
    assertThat(RecordFile.read(file)).isEqualTo(events);
    assertBroken();
  }

  @Test
  void aLineThatDoesNotParseIsNamed(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("record.jsonl");
    Files.write(file, List.of(RecordFile.format(new Ended(1)), "{\"event\":\"Saved\",\"at\":1}"));
    assertThatThrownBy(() -> RecordFile.read(file)).hasMessageContaining("line 2");
  }

  @Test
  void aSavedMessageIsLost() {
    events.remove(heldMessage(4));
    assertBroken(Promise.SAVED_STAYS);
  }

  @Test
  void aWholeConversationIsLost() {
    events.removeIf(Held.class::isInstance);
    assertBroken(Promise.SAVED_STAYS);
  }

  @Test
  void aReceiptIsGivenForAnEntryThatNeverCommits() {
    events.add(new Receipted(40, "bob-1", WARD, 2, "other", "n2"));
    assertBroken(Promise.SAVED_STAYS, Promise.ONE_HISTORY);
  }

  @Test
  void aReadGoesBackEvenAcrossACrash() {
    events.add(new Opened(51, "ann-1", "ann"));
    events.add(new Read(52, "ann-1", WARD, 2, "h2"));
    assertBroken(Promise.ONLY_EXTENDS);
  }

  @Test
  void aRestoredDeviceMayStartLower() {
    events.add(new Restored(51, "ann-1", 25));
    events.add(new Read(52, "ann-1", WARD, 2, "h2"));
    assertBroken();
  }

  @Test
  void aMessageArrivesTwice() {
    events.add(shown("bob-1", 4, "bob", "why", true, true));
    assertBroken(Promise.ONLY_EXTENDS);
  }

  @Test
  void aMessageIsSkipped() {
    events.remove(shown("bob-1", 2, "ann", "stop", false, true));
    assertBroken(Promise.NO_GAPS);
  }

  @Test
  void aNodeThatIsCutOffVouchesForANewSend() {
    events.add(new CutOff(15, 45, List.of("n1")));
    events.add(new Receipted(16, "ann-1", WARD, 1, "h1", "n1"));
    events.add(new Receipted(22, "ann-1", WARD, 2, "h2", "n2"));
    events.add(new Receipted(46, "ann-1", WARD, 2, "h2", "n1"));
    assertBroken();
    events.add(new Receipted(22, "ann-1", WARD, 2, "h2", "n1"));
    assertBroken(Promise.NO_MINORITY);
  }

  @Test
  void aSendTakesTooLongWithoutAFault() {
    events.add(new Observation.Healed(20, 5, 100));
    assertBroken();
    events.add(new Observation.Changing(30, "bob-1", "removal"));
    events.add(new Observation.Changed(140, "removal", "saved"));
    assertBroken(Promise.SETTLES);
  }

  @Test
  void aListenerNeverHearsOfTheFirstMessage() {
    events.add(new Observation.Healed(20, 5, 100));
    events.remove(shown("bob-1", 1, "ann", "give", false, true));
    assertBroken(Promise.SETTLES);
    events.add(new Observation.LiedTo(5, "bob-1"));
    events.add(new Observation.Misled(5, "bob-1", "another"));
    events.add(new Observation.Holds(6, "bob-1", WARD, 2));
    assertBroken(Promise.SETTLES);
    events.add(new Observation.Misled(5, "bob-1", WARD));
    assertBroken();
  }

  @Test
  void onlyACopyThatHeldAnErasedSendMayGiveUpOnIt() {
    events.add(new Observation.Abandoned(55, "ann-1", "stop", false));
    events.add(new Observation.Erased(60, WARD, 2));
    events.add(new Restored(51, "ann-1", 15));
    assertBroken(Promise.SETTLES);
    events.add(new Restored(52, "ann-1", 25));
    assertBroken();
    events.add(new Observation.Refused(56, "stop", "SUPERSEDED"));
    assertBroken(Promise.EXACTLY_ONCE);
  }

  @Test
  void aMessageIsMarkedAsCrossedThoughItsAuthorHadSeenAll() {
    events.add(shown("bob-1", 2, "ann", "stop", true, false));
    assertBroken(Promise.CROSSED);
  }

  @Test
  void aMessageIsSaidToHaveCrossedAnErasedOneThoughNoneIsErased() {
    events.add(new Observation.CrossedErased(40, "ann-1", WARD, 4));
    events.add(shown("ann-1", 4, "bob", "why", true, false));
    assertBroken(Promise.CROSSED);
    events.add(new Observation.Erased(60, WARD, 2));
    assertBroken();
  }

  @Test
  void aReadThatCatchesUpIsStale() {
    events.add(new Receipted(36, "bob-1", WARD, 4, "h4", "n1"));
    events.add(new Observation.CaughtUp(40, 35, "ann-1", WARD, 2));
    assertBroken();
    events.add(new Observation.CaughtUp(40, 37, "ann-1", WARD, 2));
    assertBroken(Promise.CATCHES_UP);
  }

  @Test
  void aLieExcusesAStaleReadOnlyWhileItLasts() {
    events.add(new Receipted(36, "bob-1", WARD, 4, "h4", "n1"));
    events.add(new Observation.CaughtUp(40, 37, "ann-1", WARD, 2));
    events.add(new Observation.LiedTo(10, "ann-1"));
    assertBroken();
    events.add(new Observation.LieEnded(20, "ann-1"));
    assertBroken(Promise.CATCHES_UP);
  }

  @Test
  void devicesDisagreeOnARevokedDevicesMessageOrAllTrustALateOne() {
    events.add(new Observation.Marked(65, "ann-1", "why", false));
    assertBroken();
    events.add(new Observation.Marked(65, "bob-1", "why", true));
    assertBroken(Promise.CUT_OFF);
    events.set(events.size() - 1, new Observation.Outlawed(30, "why"));
    assertBroken(Promise.CUT_OFF);
  }

  @Test
  void aLateMessageMayStandOnlyIfANodeThatHadNotHeardDoesSoWithinEightSeconds() {
    events.add(new Observation.Revoked(25, "bob-1"));
    events.add(new Observation.Outlawed(30, "why"));
    events.add(new Observation.Marked(65, "ann-1", "why", false));
    events.add(new Observation.NodeHeard(29, "n1", "bob-1"));
    events.add(new Observation.NodeHeard(8026, "n2", "bob-1"));
    events.add(new Observation.NodeHeard(31, "n3", "cy-1"));
    assertBroken(Promise.CUT_OFF);
    events.add(new Observation.NodeHeard(8025, "n3", "bob-1"));
    assertBroken();

    // So that it stands behind a message that was written after those eight seconds.
    events.set(
        events.indexOf(sending(20, "ann-1", "stop", 1, false)),
        sending(8026, "ann-1", "stop", 1, false));
    assertBroken(Promise.CUT_OFF);
  }

  @Test
  void aFalsePushExcusesALaterAlarmOnlyIfThatNamesItsNodeAndIndex() {
    events.add(new Alarm(45, "bob-1", WARD, "BrokenLink[index=2, node=n1:9400]"));
    events.add(new Observation.PushedFalsely(41, "bob-1", WARD, "n2", 2, 3));
    events.add(new Observation.PushedFalsely(41, "bob-1", WARD, "n1", 3, 4));
    assertBroken(Promise.NO_FALSE_ALARM);
    events.add(new Observation.PushedFalsely(41, "bob-1", WARD, "n1", 2, 3));
    assertBroken();
  }

  @Test
  void aForkHidesFromAReadOnlyWhatWasSavedSinceAndOnlyUntilItHeals() {
    events.add(new Receipted(36, "bob-1", WARD, 4, "h4", "n1"));
    events.add(new Observation.CaughtUp(40, 39, "ann-1", WARD, 2));
    events.add(new Observation.Forked(37, List.of("ann-1")));
    events.add(new Observation.Forked(35, List.of("cy-1")));
    assertBroken(Promise.CATCHES_UP);
    events.add(new Observation.Forked(35, List.of("ann-1")));
    assertBroken();
    events.add(new Observation.Healed(38, 5, 100));
    assertBroken(Promise.CATCHES_UP);
  }

  @Test
  void twoDevicesShowDifferentTitlesAtOneHead() {
    events.add(new Observation.Described(65, "ann-1", WARD, 4, "Ward 7"));
    events.add(new Observation.Described(65, "bob-1", WARD, 4, "Ward 8"));
    assertBroken(Promise.ONE_HISTORY);
  }

  @Test
  void aKeyReachesAFormerMember() {
    events.add(new Observation.KeyLeak(60, "cy-1", WARD, 4));
    assertBroken(Promise.CONFIDENTIAL);
  }

  @Test
  void onlyADeviceThatWasLiedToMustRaiseAnAlarmAndMay() {
    events.add(new Observation.LiedTo(40, "bob-1"));
    events.add(new Observation.Misled(41, "bob-1", WARD));
    events.add(new Observation.Tampered(41, "bob-1", WARD));
    assertBroken(Promise.LIES_EXPOSED);
    events.add(new Observation.Alarm(41, "bob-1", WARD, "BrokenLink"));
    assertBroken();
    events.add(new Observation.Alarm(42, "bob-1", WARD, "Fork"));
    assertBroken(Promise.NO_FALSE_ALARM);
  }

  @Test
  void aLieExcusesABrokenLinkOnlyInItsConversationAndWhileItLasts() {
    events.add(new Observation.LiedTo(40, "bob-1"));
    events.add(new Observation.Alarm(45, "bob-1", WARD, "BrokenLink"));
    events.add(new Observation.Misled(41, "bob-1", "another"));
    events.add(new Observation.Misled(41, "ann-1", WARD));
    events.add(new Observation.Misled(46, "bob-1", WARD));
    assertBroken(Promise.NO_FALSE_ALARM);
    events.add(new Observation.Misled(41, "bob-1", WARD));
    assertBroken();
    events.add(new Observation.LieEnded(43, "bob-1"));
    assertBroken(Promise.NO_FALSE_ALARM);
  }

  @Test
  void everyDeviceOnABranchMustKnowOfTheFork() {
    events.add(new Observation.Forked(25, List.of("cy-1")));
    events.add(new Observation.Branched(26, WARD));
    for (String device : List.of("ann-1", "bob-1", "cy-1")) {
      events.add(new Observation.Described(65, device, WARD, 4, "Ward 7"));
    }
    events.add(new Shown(40, "cy-1", WARD, 4, "other", "bob", "why", "#why", true, true));
    events.add(new Observation.Alarm(41, "cy-1", WARD, "Fork"));
    events.add(new Observation.Alarm(41, "bob-1", WARD, "Fork"));
    assertBroken(Promise.LIES_EXPOSED);
    events.add(new Observation.Alarm(42, "ann-1", WARD, "Fork"));
    assertBroken();
  }

  @Test
  void aForkExcusesALossOnlyOnTheCopyAndFromThenOn() {
    events.add(new Observation.Forked(42, List.of("cy-1")));
    events.add(new Observation.Branched(43, WARD));
    Receipted ofTheCopy = new Receipted(44, "cy-1", WARD, 5, "other", "n1");
    events.add(ofTheCopy);
    assertBroken();
    for (Receipted lost :
        List.of(
            new Receipted(44, "bob-1", WARD, 5, "other", "n1"),
            new Receipted(42, "cy-1", WARD, 5, "other", "n1"),
            new Receipted(44, "cy-1", "another", 0, "other", "n1"))) {
      replace(ofTheCopy, lost);
      assertBroken(Promise.SAVED_STAYS);
      replace(lost, ofTheCopy);
    }
  }

  @Test
  void aForkExcusesAlarmsWaitsAndKeysOnlyInItsOwnConversation() {
    events.add(new Observation.Forked(42, List.of("cy-1")));
    events.add(new Observation.Alarm(50, "bob-1", WARD, "Fork"));
    events.add(new Observation.KeyLeak(60, "cy-1", WARD, 4));
    events.add(sending(50, "bob-1", "frozen", 4, false));
    events.add(new Queued(51, "frozen"));
    events.add(new Observation.Branched(43, "another"));
    assertBroken(Promise.NO_FALSE_ALARM, Promise.CONFIDENTIAL, Promise.SETTLES);
    events.add(new Observation.Branched(43, WARD));
    assertBroken();
    events.add(new Observation.Alarm(41, "bob-1", WARD, "Fork"));
    assertBroken(Promise.NO_FALSE_ALARM);
  }

  @Test
  void aForkDoesNotExcuseTheOriginalFromLandingASendOnce() {
    events.add(new Observation.Forked(42, List.of("cy-1")));
    events.add(new Observation.Branched(43, WARD));
    events.add(new Refused(44, "why", "FORKED"));
    assertBroken(Promise.EXACTLY_ONCE);
  }

  @Test
  void onlyAMembersCopyFromBeforeAThiefsMessageMayVouchForIt() {
    events.add(new Opened(0, "dee-1", "dee"));
    events.add(new Observation.Rereading(61));
    events.add(new Observation.Outlawed(30, "why"));
    events.add(new Observation.Marked(65, "ann-1", "why", false));
    events.add(new Restored(51, "dee-1", 25));
    events.add(new Restored(29, "ann-1", 25));
    events.add(new Restored(51, "ann-1", 45));
    assertBroken(Promise.CUT_OFF);
    events.add(new Restored(52, "ann-1", 25));
    assertBroken();
  }

  @Test
  void aStrictSendIsRefusedOnlyOnceSomethingHasComeFirst() {
    events.add(sending(41, "ann-1", "strictly", 4, true));
    events.add(new Refused(42, "strictly", "POSITION_TAKEN"));
    assertBroken(Promise.SETTLES);
    replace(sending(41, "ann-1", "strictly", 4, true), sending(41, "ann-1", "strictly", 3, true));
    assertBroken();
  }

  @Test
  void aCorrectionIsRefusedOnlyForAnUnseenWithdrawalOrPatient() {
    Sending blind = sending(41, "ann-1", "again", 1, false);
    Observation correction = new Observation.Revising(41, "again", "give", false, false);
    Observation plain = new Observation.Revising(20, "stop", "give", false, false);
    Observation tagged = new Observation.Revising(20, "stop", "give", true, false);
    Observation withdrawal = new Observation.Revising(20, "stop", "give", false, true);
    events.addAll(List.of(plain, blind, correction, new Refused(42, "again", "CORRECTED_SINCE")));
    assertBroken(Promise.SETTLES);
    replace(plain, tagged);
    assertBroken();
    events.addFirst(new Observation.Revising(10, "give", "", true, false));
    assertBroken(Promise.SETTLES);
    replace(tagged, withdrawal);
    assertBroken();

    for (Observation other :
        List.of(
            new Observation.Revising(41, "again", "why", false, false),
            new Observation.Revising(41, "again", "give", false, true))) {
      replace(correction, other);
      assertBroken(Promise.SETTLES);
      replace(other, correction);
    }
    replace(blind, sending(41, "ann-1", "again", 2, false));
    assertBroken(Promise.SETTLES);
  }

  @Test
  void someoneWhoIsBackOrStillInIsNotRefusedAsNoMember() {
    events.add(sending(26, "cy-1", "too early", 2, false));
    events.add(new Refused(27, "too early", "NOT_A_MEMBER"));
    assertBroken(Promise.SETTLES);
    replace(
        new Refused(27, "too early", "NOT_A_MEMBER"), new Refused(41, "too early", "NOT_A_MEMBER"));
    assertBroken();
    addCyAgainAndShowAll(40);
    assertBroken();
    events.add(sending(61, "cy-1", "back", 5, false));
    events.add(new Refused(62, "back", "NOT_A_MEMBER"));
    assertBroken(Promise.SETTLES);
  }

  @Test
  void anAdditionExcusesNothingThatWasShownBeforeIt() {
    addCyAgainAndShowAll(41);
    assertBroken(Promise.CONFIDENTIAL);
  }

  private void addCyAgainAndShowAll(long savedAt) {
    events.add(new Receipted(savedAt, "ann-1", WARD, 5, "h5", "n1"));
    events.add(new Held(60, WARD, 5, "h5", false, List.of(), List.of("cy")));
    events.add(shown("cy-1", 1, "ann", "give", false, false));
    events.add(shown("cy-1", 2, "ann", "stop", false, false));
    events.add(shown("cy-1", 4, "bob", "why", true, false));
  }

  @Test
  void aLostEntryMakesNoMemberOnlyOfWhomItRemovedBeforeTheRefusal() {
    events.add(new Receipted(44, "bob-1", WARD, 6, "h6", "n1"));
    events.add(new Observation.ShardRestored(45, WARD));
    events.add(sending(46, "bob-1", "hello", 4, false));
    events.add(new Refused(47, "hello", "NOT_A_MEMBER"));
    events.add(new Observation.Cut(45, WARD, 5, List.of("ann"), List.of()));
    events.add(new Observation.Cut(45, "another", 6, List.of("bob"), List.of()));
    events.add(new Observation.Cut(45, WARD, 7, List.of("bob"), List.of()));
    assertBroken(Promise.SETTLES);
    events.add(new Observation.Cut(45, WARD, 6, List.of("bob"), List.of()));
    assertBroken();
  }

  @Test
  void aLaterPartOpensTheOldOneOnlyFromAnAdditionOn() {
    goOnAndAddCy(List.of("bob"), 41);
    assertBroken(Promise.CONFIDENTIAL);
    events.add(new Receipted(39, "bob-1", "next", 1, "n1", "n1"));
    assertBroken();
  }

  @Test
  void aSeatInALaterPartsFoundingDoesNotOpenTheOldOne() {
    goOnAndAddCy(List.of("bob", "cy"), 39);
    assertBroken(Promise.CONFIDENTIAL);
  }

  @Test
  void anAdditionByOneWhoIsKnownToHaveLostTheRightOpensNothing() {
    goOnAndAddCy(List.of("bob"), 39);
    events.add(new Observation.Deposed(60, 38, WARD, 4, List.of("bob")));
    events.add(new Observation.Deposed(60, 99, WARD, 4, List.of("ann")));
    assertBroken();
    events.add(new Observation.Deposed(60, 99, WARD, 4, List.of("bob")));
    assertBroken(Promise.CONFIDENTIAL);
  }

  /** Bob seats Cy in a successor, and she is shown what came after her removal. */
  private void goOnAndAddCy(List<String> founders, long savedAt) {
    events.add(new Observation.Continues(38, "next", WARD, 2));
    events.add(new Receipted(savedAt, "bob-1", "next", 1, "n1", "n1"));
    events.add(shown("cy-1", 4, "bob", "why", true, true));
    events.add(new Held(60, "next", 0, "n0", false, List.of(), founders));
    events.add(new Held(60, "next", 1, "n1", false, List.of(), List.of("cy")));
    events.add(new Observation.Ruled(60, "next", 1, "bob"));
  }

  @Test
  void aLieExcusesNoEarlierAlarmAndNoRefusalOfALaterSend() {
    events.add(new Observation.Alarm(39, "bob-1", WARD, "BrokenLink"));
    events.add(new Observation.LiedTo(40, "bob-1"));
    events.add(new Observation.LieEnded(41, "bob-1"));
    events.add(sending(42, "bob-1", "hello", 4, false));
    events.add(new Refused(45, "hello", "OVER_BUDGET"));
    assertBroken(Promise.NO_FALSE_ALARM, Promise.SETTLES);
    events.add(new Observation.LiedTo(43, "bob-1"));
    assertBroken(Promise.NO_FALSE_ALARM);
  }

  @Test
  void aCrashExcusesAListenerOnlyFromWhatWasSavedBeforeIt() {
    events.add(new Observation.Healed(20, 5, 100));
    events.remove(shown("bob-1", 4, "bob", "why", true, true));
    events.add(new Opened(26, "bob-1", "bob"));
    assertBroken(Promise.SETTLES);
    events.add(new Opened(36, "bob-1", "bob"));
    assertBroken();
  }

  @Test
  void aRetryLandsAgain() {
    events.add(heldMessage(5));
    events.add(shown("ann-1", 5, "bob", "why", true, false));
    events.add(shown("bob-1", 5, "bob", "why", true, false));
    assertBroken(Promise.EXACTLY_ONCE);
  }

  @Test
  void aRefusedSendLands() {
    events.add(new Cancelling(31, "why"));
    events.add(new Refused(32, "why", "CANCELLED"));
    assertBroken(Promise.EXACTLY_ONCE);
  }

  @Test
  void aLaterSendOvertakes() {
    Observation stop = sending(20, "ann-1", "stop", 1, false);
    events.remove(stop);
    events.addFirst(stop);
    assertBroken(Promise.SENDER_ORDER);
  }

  @Test
  void theTextOrTheSenderChanges() {
    events.add(new Shown(40, "bob-1", WARD, 2, "h2", "ann", "stop", "other", false, false));
    assertBroken(Promise.UNALTERED);
    events.set(events.size() - 1, shown("bob-1", 4, "ann", "why", false, false));
    assertBroken(Promise.UNALTERED);
  }

  @Test
  void aCrossedMessageIsNotMarked() {
    events.add(shown("ann-1", 4, "bob", "why", false, false));
    assertBroken(Promise.CROSSED);
  }

  @Test
  void anAnswerIsPlacedAheadOfItsQuestion() {
    replace(sending(10, "ann-1", "give", 0, false), sending(10, "ann-1", "give", 2, false));
    assertBroken(Promise.CROSSED);
  }

  @Test
  void aStrictSendIsRelinked() {
    replace(sending(30, "bob-1", "why", 1, false), sending(30, "bob-1", "why", 1, true));
    assertBroken(Promise.CROSSED);
  }

  @Test
  void aRemovedMemberReadsOn() {
    events.add(shown("cy-1", 2, "ann", "stop", false, true));
    assertBroken();
    events.add(shown("cy-1", 4, "bob", "why", true, true));
    assertBroken(Promise.CONFIDENTIAL);
  }

  @Test
  void leaksAlarmsAndCrashesAreViolations() {
    events.add(new Leak(61, "n1/000004.log"));
    events.add(new Alarm(62, "ann-1", WARD, "forked"));
    events.add(new Trouble(63, "n2", "exited"));
    assertBroken(Promise.CONFIDENTIAL, Promise.NO_FALSE_ALARM, Promise.STAYS_UP);
  }

  @Test
  void aSendStaysPendingUnlessARestoreForgotIt() {
    events.add(sending(40, "bob-1", "hello", 4, false));
    events.add(new Queued(41, "hello"));
    assertBroken(Promise.SETTLES);
    events.add(new Restored(45, "bob-1", 35));
    assertBroken();
  }

  @Test
  void aFoundingOrAChangeOfMembersStaysPending() {
    events.add(new Observation.Undecided(40, "bob-1", 7, List.of("founding")));
    events.add(new Observation.Undecided(41, "ann-1", 7, List.of()));
    assertBroken(Promise.SETTLES);
    events.add(new Observation.Undecided(42, "bob-1", 7, List.of()));
    assertBroken();
  }

  @Test
  void onlyAFoundingThatALiarMisledMayBeGivenUp() {
    events.add(new Observation.Abandoned(55, "bob-1", "founding", true));
    assertBroken(Promise.SETTLES);
    events.add(new Observation.Left(4, "founding", "new"));
    events.add(new Observation.LiedTo(5, "bob-1"));
    events.add(new Observation.Misled(5, "bob-1", WARD));
    assertBroken(Promise.SETTLES);
    events.add(new Observation.Misled(5, "bob-1", "new"));
    assertBroken();
    events.add(new Observation.Left(4, "removal", "new"));
    events.add(new Observation.Abandoned(55, "bob-1", "removal", false));
    assertBroken(Promise.SETTLES);
  }

  @Test
  void aSendIsSupersededThoughNoCopyHeldIt() {
    events.add(new Restored(38, "bob-1", 35));
    events.add(sending(40, "bob-1", "hello", 4, false));
    events.add(new Refused(45, "hello", "SUPERSEDED"));
    assertBroken(Promise.SETTLES);
    events.add(new Restored(42, "bob-1", 41));
    assertBroken();
  }

  @Test
  void aSendIsRefusedForNoReason() {
    events.add(sending(40, "cy-1", "removed", 2, false));
    events.add(new Refused(41, "removed", "NOT_A_MEMBER"));
    assertBroken();
    events.add(sending(40, "bob-1", "hello", 4, false));
    events.add(new Refused(41, "hello", "timed out"));
    assertBroken(Promise.SETTLES);
  }

  @Test
  void aSendExpiresEarlyOnlyIfItsOwnClockJumpsFarEnoughForward() {
    events.add(sending(40, "bob-1", "hello", 4, false));
    events.add(new Refused(42, "hello", "EXPIRED"));
    events.add(new Observation.ClockSet(41, List.of("ann-1"), 600_000));
    events.add(new Observation.ClockSet(41, List.of("bob-1"), -600_000));
    events.add(new Observation.ClockSet(41, List.of("bob-1"), 5_000));
    assertBroken(Promise.SETTLES);
    events.add(new Observation.ClockSet(41, List.of("bob-1"), 600_000));
    assertBroken();
  }

  @Test
  void aSendAlsoExpiresIfItsProgramStartsWithTheClockSetBackToBeforeIt() {
    events.add(sending(40, "bob-1", "hello", 4, false));
    events.add(new Refused(50, "hello", "EXPIRED"));
    events.add(new Observation.Opened(45, "bob-1", "bob"));
    events.add(new Observation.ClockSet(41, List.of("bob-1"), -5));
    events.add(new Observation.ClockSet(46, List.of("bob-1"), -600_000));
    assertBroken(Promise.SETTLES);
    events.add(new Observation.ClockSet(42, List.of("bob-1"), -1));
    assertBroken();
  }

  @Test
  void aCancelExcusesOnlyTheSendsInFlightBehindIt() {
    events.add(sending(40, "bob-1", "oops", 4, false));
    events.add(new Cancelling(41, "oops"));
    events.add(sending(42, "bob-1", "behind", 4, false));
    events.add(new Refused(43, "oops", "CANCELLED"));
    events.add(new Refused(43, "behind", "EARLIER_SEND_VOIDED"));
    assertBroken();
    events.add(sending(44, "bob-1", "later", 4, false));
    for (String reason : List.of("EARLIER_SEND_VOIDED", "CANCELLED", "EXPIRED", "POSITION_TAKEN")) {
      events.add(new Refused(45, "later", reason));
      assertBroken(Promise.SETTLES);
      events.removeLast();
    }
  }

  @Test
  void aMemberNeverGetsAMessage() {
    events.remove(shown("bob-1", 4, "bob", "why", true, false));
    assertBroken(Promise.SETTLES);
  }

  @Test
  void aReplacedKeeperIsOwedNothingOnlyWhereARestoreKeepsThemListed() {
    events.remove(shown("bob-1", 4, "bob", "why", true, false));
    Observation replaced = new Observation.Replaced(60, WARD, "bob");
    events.add(replaced);
    assertBroken(Promise.SETTLES);
    events.add(new Observation.ShardRestored(45, WARD));
    assertBroken();
    replace(replaced, new Observation.Replaced(60, WARD, "ann"));
    events.add(new Observation.Replaced(60, "another", "bob"));
    assertBroken(Promise.SETTLES);
  }

  @Test
  void anUnfinishedOrEmptyRecordDoesNotPass() {
    events.removeLast();
    events.removeIf(Held.class::isInstance);
    assertBroken(Promise.SETTLES);
    events.clear();
    events.add(new Ended(1));
    assertBroken(Promise.SETTLES);
  }

  @Test
  void theLongestStallLeavesOutSendsWhoseDeviceRestarted() {
    replace(new Saved(25, "stop", WARD, 2, "h2"), new Saved(620, "stop", WARD, 2, "h2"));
    Observation why = new Saved(9000, "why", WARD, 4, "h4");
    replace(new Saved(35, "why", WARD, 4, "h4"), why);
    events.add(events.indexOf(why), new Opened(8000, "bob-1", "bob"));
    assertThat(Judgement.of(new EventIndex(events)).longestStall())
        .isEqualTo(new Stall("stop", "ann-1", "n1", 20, 600));
  }

  @Test
  void twoMembersEndWithDifferentMarks() {
    events.addFirst(new Observation.Rereading(0));
    assertBroken();
    // A joiner may leave a crossing unmarked at first, but not once it has read from the start.
    Shown marked = shown("ann-1", 4, "bob", "why", true, false);
    events.add(events.indexOf(marked), new Observation.Holds(40, "ann-1", WARD, 3));
    replace(marked, shown("ann-1", 4, "bob", "why", false, false));
    assertBroken(Promise.SAME_VIEW);
  }

  @Test
  void theRelayHoldsAnEntryThatBreaksTheRules() {
    events.addFirst(new Observation.Rereading(0));
    events.add(new Observation.Invalid(60, WARD, 4, "SKIPPED_SEQ"));
    assertBroken(Promise.VALID);
  }

  @Test
  void aRestoreExcusesOnlyWhatNobodyCanHandBack() {
    events.add(new Observation.ShardRestored(45, WARD));
    events.add(new Receipted(44, "bob-1", WARD, 5, "h5", "n1"));
    assertBroken();
    events.add(new Read(51, "bob-1", WARD, 5, "h5"));
    assertBroken(Promise.SAVED_STAYS);
  }

  @Test
  void aLostKeyExcusesOnlyAMessageThatIsShownAsWaitingForIt() {
    events.add(new Observation.ShardRestored(45, WARD));
    events.add(heldMessage(5));
    events.add(new Observation.Locked(65, "ann-1", WARD, 5, "h5"));
    assertBroken(Promise.SETTLES);
    events.add(new Observation.Locked(65, "bob-1", WARD, 5, "h5"));
    assertBroken();
  }

  @Test
  void aSendThatMovesToASuccessorKeepsItsMark() {
    events.add(new Observation.Continues(60, "next", WARD, 4));
    events.add(new Held(60, "next", 0, "n0", false, List.of(), List.of("ann")));
    events.add(new Held(60, "next", 1, "n1", true, List.of(), List.of()));
    events.add(sending(41, "ann-1", "moved", 2, false));
    events.add(new Shown(46, "ann-1", "next", 1, "n1", "ann", "moved", "#moved", true, false));
    assertBroken();
    events.removeLast();
    events.add(new Shown(46, "ann-1", "next", 1, "n1", "ann", "moved", "#moved", false, false));
    assertBroken(Promise.CROSSED);
  }

  @Test
  void aHoldLapsesInASuccessor() {
    events.add(new Observation.Continues(60, "next", WARD, 4));
    events.add(new Observation.Lapsed(60, "next", "the legal hold"));
    assertBroken(Promise.CARRIES_OVER);
  }

  @Test
  void onlyASendThatLeftForAClosedChainMayEndUnknown() {
    events.add(sending(41, "ann-1", "late", 4, false));
    events.add(new Observation.ShardRestored(45, WARD));
    events.add(new Observation.Abandoned(55, "ann-1", "late", false));
    assertBroken(Promise.SETTLES);
    events.add(new Observation.Left(42, "late", "another"));
    assertBroken(Promise.SETTLES);
    events.add(new Observation.Left(42, "late", WARD));
    assertBroken();
  }

  @Test
  void anUnknownSendThatIsHandedBackMustTurnOutSaved() {
    events.add(new Observation.Left(21, "stop", WARD));
    events.add(new Observation.ShardRestored(22, WARD));
    events.add(new Observation.Abandoned(23, "ann-1", "stop", false));
    assertBroken();
    events.remove(new Saved(25, "stop", WARD, 2, "h2"));
    assertBroken(Promise.SETTLES);
  }

  @Test
  void aRestoreRefusesAMessageOnlyWhereTwoSuccessorsWereFounded() {
    events.add(new Observation.ShardRestored(45, WARD));
    events.add(new Observation.Continues(46, "next", WARD, 4));
    events.add(sending(47, "ann-1", "late", 4, false));
    events.add(new Refused(55, "late", "RESTORED"));
    assertBroken(Promise.SETTLES);
    events.add(new Observation.Continues(50, "rival", WARD, 4));
    assertBroken();
  }

  @Test
  void aRestoreExcusesNoAlarmOverAMissingBody() {
    events.add(new Observation.Continues(46, "next", WARD, 2));
    events.add(new Observation.Erased(60, WARD, 1));
    events.add(new Observation.Alarm(50, "bob-1", WARD, "its body is missing"));
    assertBroken(Promise.NO_FALSE_ALARM);
  }

  @Test
  void aChangeMayWaitToExpireOnlyInTheWardThatLeftItsAuthorOut() {
    events.add(new Observation.Healed(20, 5, 100));
    events.add(new Observation.Doubted(25, "another", "bob"));
    events.add(new Observation.Changing(30, "bob-1", "removal"));
    events.add(new Observation.ChangingIn(30, "removal", WARD));
    events.add(new Observation.Changed(120_030, "removal", "expired"));
    assertBroken(Promise.SETTLES);
    replace(
        new Observation.ChangingIn(30, "removal", WARD),
        new Observation.ChangingIn(30, "removal", "another"));
    assertBroken();
  }

  private void assertBroken(Promise... expected) {
    Judgement judgement = Judgement.of(new EventIndex(events));
    assertThat(judgement.broken()).as(judgement.report()).containsExactlyInAnyOrder(expected);
  }

  private void replace(Observation original, Observation spoiled) {
    events.set(events.indexOf(original), spoiled);
  }

  private void sendAndSave(long at, String device, String send, long seen, long index) {
    events.add(sending(at, device, send, seen, false));
    events.add(new Queued(at + 1, send));
    events.add(new Saved(at + 5, send, WARD, index, "h" + index));
  }

  private static Sending sending(long at, String device, String send, long seen, boolean strict) {
    return new Sending(at, device, WARD, send, "#" + send, seen, strict);
  }

  private static Shown shown(
      String device, long index, String sender, String send, boolean crossed, boolean live) {
    return new Shown(40, device, WARD, index, "h" + index, sender, send, "#" + send, crossed, live);
  }

  private static Held heldMessage(long index) {
    return new Held(60, WARD, index, "h" + index, true, List.of(), List.of());
  }
}
