# The laboratory listener guesses nothing

## Problem

[`Standing`](hl7-what-stands.md) worked out which result replaces which, and struck that one out. After 76 bug entries it was still wrong in five known ways, three of which hid a result that stood.
Each fix was one more rule about words, such as a list of English phrases for "pending".

## Design

Every report is posted whole, and nothing is struck out. Each is marked with its order's other reports, by the laboratory's own status and time. The reader decides.

A new report carries a `reports` extension that lists the others. Readers mark it with each, and each with it. So a report and all its marks are one entry, and no crash can part them.
The list holds only a status, a time and a place. Readers word it, so no sender's text gets among the cautions.

| Way to carry a mark | Why not |
|---|---|
| Correct the earlier message to itself with a line added | Readers strike out the original, and the old values come again below the new report. It would have needed no change in any reader |
| A reply or remark for each pair | n reports take n(n-1)/2 more entries, and a crash can fall between a report and its marks. A remark shows nothing new in a ward that the patient has left |
| Lines in the new report's text | The earlier report, which is the dangerous one, stays unmarked |

| Choice | Reason, and price |
|---|---|
| A ward that has any report of the order gets each later one whole | "See #15" then leads to the values, and a correction often comes with another ward's code, or none. A ward that the patient has left gets the rest of that order, which the old design avoided |
| Earlier reports are not copied to a new ward | The laboratory did not send them there. Its report is marked with them |
| Two final reports of different tests under one number do not mark each other | One number often covers a whole request, and a mark on every result would hide the one that matters |
| A mark is grey if the other report is plainly the earlier | With all red, the corrected report looks as doubtful as the one that it corrects. Only the colour depends on this |
| Times are compared as the laboratory wrote them, or not at all | The rules for zones are gone. That alone was [wrong when the clocks go back](bugs/bug-marks-reversed-when-clocks-go-back.md) |
| No strike for devices of 0.6.0 during an upgrade | Everyone would see it. The extension is critical, so those devices say that they must be updated, but they leave the earlier report unmarked |
| An extract states later marks as a completion | That form exists for corrections outside the range, so auditors need no new file version |

The index and the orders' digests are those of 0.6.0, so its notes are read where they lie. What 0.5.0 posted is found by its heading, like a post that a restored folder has forgotten.
A control id's digest is still taken of 0.6.0's wording, or its repeats would be refused.

## Numbers

The package went from 4,722 lines to about 2,690. With the marks in five readers, the product has about 1,500 fewer lines. HAPI is gone: it only escaped five characters.

## What went wrong

- The property test found a report that was listed twice, once as "not in this conversation". After a folder was put back, the ledger knew the report, and only the search knew its message. The two are now joined.
- In the first screenshot the mark had scrolled away while the old potassium was still in view, and a quotation gave the mark in grey. It now stays at the top of the screen for as long as its report shows, and is red in quotations.
- The Python verifier was nearly missed as a reader. `RecordsAgreeTest` now compares the marks in all of them.

## Left

Sensitivities that 0.5.0 posted under a number of their own cannot be tied to their culture, since it kept no link. Those that name no order and come alone say so in their heading.
