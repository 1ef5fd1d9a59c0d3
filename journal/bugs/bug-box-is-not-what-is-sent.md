# What the box showed was not what was sent

**Found by** an independent check by a model, in Chromium.

| How it showed | Cause |
|---|---|
| "Jane Doe, oxycodone 5 mg" landed under John Smith, or under nobody. A leftover correction undid a withdrawal | The page sent only what had changed. The device filled in the rest from whichever version stood by then, and again at each *Send again* |
| A correction that added a mention dropped the first. One that deleted a name kept its mention | The box did not hold the mentions |
| After a retag, search listed an order under the next patient, and a half-typed one changed patient. A reply went under the conversation's patient | The patient above the box was only the title's, and was not sent |
| A tag and *Urgent* were lost at a reload if no text had been typed | Such a draft did not count |
| *Edit* dropped a mention and "Only if nothing new", and was not offered for a correction | It copied three fields |
| Correcting one photo's patient left the others. Words that looked like a mention were none. Files pushed the patient out of sight | Nothing said so |

**Fix.** One function says whom a draft is about, and both the box and the send use it. A correction states its patient and mentions outright, even if there are none.
It names the versions that its box was filled from, and is refused at *Send*, and whenever it is signed, if another has come since. *Edit* then moves it onto the version that stands.

A program has no box, so the device writes the implied patient into its message. Its correction still replaces whichever version stands, unless one that it had not heard of changed the patient or withdrew the message.

Saying "no patient" looked like a change of format. It is not: 0.5.0 reads an empty `patient` that is not critical as none.

**Cost.** A correction waits until its device has caught up, and the loser of a race between an author's devices must be sent again.

**A file that was still uploading.** A correction could overtake its author's previous one while that uploaded its file. It then had no file until the other landed, or for good if that was cancelled.
It now carries that file itself, and takes over the finished upload, so it follows the other at once (`VersionsTest`, which had been expected to fail).
So it waits for the upload, as the other does, and the older dose stands meanwhile. Its author sees that, and one who removes the file from the box is not held up.

A review of that by a model found three gaps. With another file queued between the two, the superseded dose landed and the last one waited for that file: it now goes first.
Behind a slow upload it waited without a limit: it is now refused at its expiry, and can be sent without the file. Its bubble said only "Uploading…": it now says that readers still see the earlier version.
An upload that hangs already ended in a refusal of both (`UploadsTest`).

**Tests.** `AsWrittenTest` has two devices correct, retag, withdraw and resend at random. `AsShownTest` has the page, and `ImpliedPatientTest` programs.

**Not a bug.** A caption once went missing in a script that pressed *Tag a patient* without moving the focus. Chromium then gives the box the focus but no caret, so the keys did nothing.
With a mouse's or a finger's events the caption goes, as `PagerScreensTest.everyFileBearsThePatientAndTheFirstTheCaption` shows.
