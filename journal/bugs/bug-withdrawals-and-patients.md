# Withdrawals that showed, and patients that did not

**Found by.** Using the ward features on real processes, and then reading every place that quotes or copies a message.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `save` wrote a withdrawn message's file, also in `pipe` | It looked for later versions only of a correction, and caught up only after writing | It catches up first, and takes every message as readers are shown it | `PagerIT` |
| A correction after a withdrawal named the patient again | Lasting extensions outlasted the withdrawal, which even carried them | Writers and readers drop whatever was chosen before a withdrawal | `AnnotationsTest`, `PagerTest` |
| Of several files, only the first bore the patient | Further files began from an empty message | They keep the patient | `PagerScreensTest` |
| A correction was written under the conversation's patient, and went with the message's | The box knew only a newly chosen patient | It shows the one that the correction keeps | The same |
| *Edit*, after a file had failed, dropped the patient | The page was not told a waiting message's patient | It is, and shows it | The same |
| A hit far into a note named no patient | The patient led the words, which were cut | Every excerpt puts it back | The same, and `AnnotationsTest` |
| A team call to one's own role was "calling" nobody | An author never owes an answer | It says that nobody else is on call | `PagerTest` |
| *Who is coming* said "Ward 8" when only one role had that correction | It showed the first role's words for all | If they differ, each role shows its own | `PagerScreensTest` |

The page already refused a withdrawn file. Records keep it, and `audit --files` writes it.

The simulation required that no correction ever loses an extension. It still does unless that message may have been withdrawn, and now requires of everyone that a reader is shown none ending without one.

## The caption that was never sent

A script once tagged a patient, attached two files and typed a caption, which never went. In Chromium at a phone's size, 20 such rounds lost none, some with the processor slowed four times.

A script can lose one, and we saw both ways. While a whole conversation's tag is being saved, its dialog is still open: Playwright attaches files behind it, but what it types goes nowhere, with no error. And on a touch screen Enter begins a new line.
A person would see either. The first script is lost, so this is the likely cause, and not a proved one.
