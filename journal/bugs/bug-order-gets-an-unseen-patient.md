# An order was signed with a patient whom its author had never seen

**Found by** an independent check by a model. A bed was tagged anew after a question, and the answer from `pipe` or `send` named the new patient.

**Cause.** The implied patient came from the title that the store held. Any command catches the store up.

**Fix.** It comes from the title as far as the author had read, so the send is refused. An author who has read nothing goes by the present one.
The first fix was only in the core, and the finder's script still showed the bug: what a command declares as seen passes over entries that are no messages. `send` and `pipe` now go by what was really read.

Two leads were mended with it. A reply in an untagged ward now names its question's patient. The longest text, which has no room to name one, goes without, still bound to the title's.

**Tests.** `RepeatsIT`, `ConditionsTest`, `VersionsTest`.

## What that fix missed

**Found by** a later independent check by a model.

| How it showed | Cause | Fix |
|---|---|---|
| After `read --last 1`, or a feed's message in a `follow`, the order named the new patient | Any later index counted as having seen the tag | Only the tag itself counts, or a message that names its patient (`KnownTitle`) |
| The same after a restore, with nothing read | Only the newest part was consulted | All parts are |
| A reply took the patient of a correction that its author had skipped | Only `seen` was compared | So is `skipped` |
| An order that 0.5.0 had queued went under the next patient | It had no condition | It gets one from its `seen` when the device starts |

**Cost.** A program that has had only nameless messages since a new tag must name the patient itself.

Java programs were [mended later](bug-java-order-gets-an-unseen-patient.md).

**Tests.** `RepeatsIT`, `VersionsTest`, `ConversationRoutesTest`.

## A reply after a restore

**Found by** an independent check by a model. A question about one patient was corrected to another, and the ward was restored. A reply by someone who had read only the first named the second.

**Cause.** Only a correction in the reply's own part could count as unread.

**Fix.** One in an earlier part is unread if the author missed anything there, and one in a later part if she says how far she has read. Test: `VersionsTest`.

**Cost.** An author who read the correction but missed something else before the restore is refused too. She reads the rest, or names the patient.

## A tag that the device repeated

**Found by** the same check. A restore lost a tag, and an admin's device repeated it by itself. Her next order named that patient, whom she had never seen.

**Cause.** Any change of title that she had signed counted as known to her.

**Fix.** One that is marked as a repeat does not (`RosterStep.isDecisionOf`). Below feature level 2 there is no such mark. Test: `TitleAfterRestoreTest`.

## A rename counted as having read the tag that it kept

**Found by** an independent check by a model, of the fixes above.

**How it showed.** Ben had read of Ann. Ada tagged Zed. Ben renamed the ward, which printed only "saved", and his next order was saved under Zed.

**Cause.** Any change of title by the user counted as knowing its patient. But `rename` keeps the patient that the device holds.

**Fix.** It counts only if it changed the patient (`Titles.isOwnTag`). `TitleAfterRestoreTest.norOfOneWhomHerRenameKept` fails without that.

**Cost.** Someone who tags the patient who is already there, unread, is refused once, since that entry looks like a rename.
