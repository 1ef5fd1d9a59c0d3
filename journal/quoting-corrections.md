# Quoting a correction

**Problem.** One correction changed gabapentin near the start of a note, and morphine 300 characters later. A search for "morphine" showed the struck morphine
dose, and under it "Corrected to: gabapentin 100 mg". The box under the note showed only the gabapentin. An independent check by a model found both.

Each side was cut by itself: the withdrawn text at the match, and the standing one at the first difference. The quotation above a begun reply did the same, from the note's start.

| Option | Verdict |
|---|---|
| Cut the standing text at the match too | The correction may lack the word, and the timeline has no match |
| Quote from the first difference to the last | Right, and needs no diff. But a note with a change at each end would stand on screen four times |
| Quote the first changes, and count the rest | If text has moved, the quoted part can still set one drug against another |
| Leave out only what both versions have, from both | Chosen |

`Contrast` compares words with java-diff-utils, and keeps the sentence of each change, since 24 characters of context can lose the drug's name.
If that comes to over 600 characters, no part of the correction is quoted, and the box says so. A short correction of a long note is quoted whole.

Myers' algorithm is quadratic at worst, and a text can have 128 KiB. So with over 1,200 words between the first and last differences, in both versions together, all of that counts as one change.

A hit on screen is fetched again whole, because its withdrawn words now depend on the correction.

**Tests.** `ContrastTest`, `OrdersTest`.
