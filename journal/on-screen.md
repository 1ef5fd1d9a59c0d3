# What the page reports, and what it acts on

## The problem

Trying the page as a new user gave wrong answers that no test had caught. "STOP dose" was marked
read by someone who had jumped over it. A double click sent two cancelled orders. One patient's text
went out as the correction of another's. In each the page had inferred what the user saw or meant.
The rules now live [below the page](seen-and-current.md). This is the page's half.

## What counts as on screen

| Option | Why not, or why |
|---|---|
| The lowest row in sight, and all above it | The fault |
| Any row that intersects the screen in any frame | The End key scrolls smoothly, so rows are drawn that nobody could read. A tall note would count on its first pixel |
| Forbid jumps, so that one number stays true | With 5,000 unread, nobody could answer the newest |
| **What is in sight in two looks 150 ms apart, joined up from a row's top or bottom** | Chosen |

In a ward with 120 unread, opening it and pressing End twice left 78 unread, and turning the wheel
through it left none. Pressing Send counts all that is on screen at that moment, with no second look:
otherwise a quick answer would be marked as crossing the message that it answers. The bar and the
button that float over the timeline hide their whole height of it, and a dialog hides everything.

The first version offered *Unread messages above* only for a note whose first line had not been
seen. Reading one screen of it and jumping to the end then left it unread with no sign. The test is
now whether everything above the edge was seen.

Removing the limit on how far back a conversation opens looked safe, since the library looks back
10,000 entries at most. But it reports the unexamined stretch as unread too, and a trial with 12,500
opened at the first of them. With a million the page would have stayed blank again.

## Clicks

Ignoring the second click of a double click is not enough: a message that arrives can move
*Acknowledge* under a single one. Leaving a gap where a message was helps only the outbox. So each
draw compares the button under the pointer before and after, and a new one is `aria-disabled` for
half a second, or until the pointer moves 20 px. Because that is visible, browser tests wait for it
and lose no clicks. The browser's own `pointerover` would cost no hit test, but would also hold back
a click straight after scrolling.

Unsent messages were the last children of the timeline, and so out of sight whenever it was not at
its end. They now have a tray of their own.

## Direction

`unicode-bidi: plaintext` gives each line its direction, and mends the reported case. It does not
mend "Bed 4 مريض 5 mg", where Unicode's algorithm hands the 5 to the Arabic word. The page therefore
isolates every stretch that runs against its line, and an amount goes with the unit after it.
Putting isolates into the text in Java was turned down, since *Correct* and the clipboard would
carry them on. The test reads the words' positions on screen. The composer is a plain `textarea`,
so what is being typed has only the direction of each line.

## Drafts

`sessionStorage` is the obvious place, but browsers write it to disk to restore sessions. Encrypting
it would need a key that outlives a reload, which only the device's process has. So that process
keeps the drafts, as it keeps history. A correction is a second draft laid over the first, which
leaves no state in which one message's text can stand under another's citation.

## A tab that outlives its process

| Option | Why not, or why |
|---|---|
| Keep the port and the token | While the process is down, another user of the machine can take the port, and the tab would hand them a token that will work again |
| Derive each token from a secret in `sessionStorage` | A page served by whoever took the port could read it after a reload |
| **A key in the page's memory, under which the process seals the new token for the page's challenge** | Chosen. The key changes with the port, so a squatter cannot relay the challenge |

The price is that a tab which is reloaded while the process is down needs the new link.

## The cost

From a verified message to its frame, with 500 conversations listed and 200 messages a run, old and
new in turn, on a machine at a load of 36 to 63:

| | Median | p99 |
|---|---|---|
| Before | 29, 28, 26 ms | 42, 44, 39 ms |
| After, with the new rules in Java | 32, 33, 36 ms | 62, 52, 56 ms |

The two hit tests and the reports of what was seen were the suspects. Taking out the first gave
medians of 33 and 36 ms, and making the second ten times rarer gave 33 and 35, against 34 and 31
with both. So neither explains it, and the 5 ms are not accounted for.

## Browsers

Headless Chromium under Playwright never hid a tab, with a second page in front or with focus
emulation off. Debian's unpatched Firefox does, and Playwright drives it over WebDriver BiDi, so the
second engine also gives the truly hidden tab. It shows no notifications when headless; Chromium does.
