# What the first fix of the box missed

**Found by** an independent check by a model, of [that fix](bug-box-is-not-what-is-sent.md).

| How it showed | Cause | Fix |
|---|---|---|
| Words begun under nobody, or kept by 0.5.0, took a later patient | "Nobody" could not be told from "not begun" | It can, and the box cautions |
| A reply kept a patient that its question had lost | It was never checked again | It is stopped at *Send* |
| A reply to a question that names nobody took today's patient | The title may have changed since | The box cautions, and a program's reply is given none |
| `send --urgent` and `--reply` landed under the next patient | They catch up first, and so went by the new title | They go by the title that was stored |
| A lab result for one patient was signed as the title's | Feeds were given it too, though they read no title | They are not |
| A file on its way kept a patient that had been corrected or withdrawn | The caution listed only saved files | It lists both, and so does *Withdraw* |
| A removed photo came back | A cancelled correction counted for the check, but not for the contents | It counts for neither |
| *Send again* was refused for a correction with a file, and for an acknowledgement | The versions that it had seen were dropped; remarks were given a condition | They are kept; they are not |
| A correction kept by 0.5.0 lost its mention | Such a draft holds none | It keeps those of its original |

**Cost.** An unsent message of 0.5.0, in a conversation that has a patient, must go through *Edit*, since nothing says whom it was for.

**Tests.** `AsShownTest`, `UploadsTest`, `ImpliedPatientTest` and `PagerIT`, for all but the acknowledgement and the drafts of 0.5.0.

A correction that overtakes an upload lacks that file until it lands. The relay saves no message before its file, so the only fix is to hold or refuse the later words. We did not, since a wrong dose would stand for as long as the upload takes.
