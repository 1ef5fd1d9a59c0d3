# The roster after a restore

## The problem

Lost changes come back in pieces, at any time. Each was repeated by itself, and four classes guessed whether an entry of the successor was such a repeat or a new decision. Each patch to the guesses opened another case.

We first wrote down what should hold (`RestorePropertiesTest`):

| Property | Failed before | Fails now |
|---|---|---|
| A restore that loses nothing changes no member, right, title, message or heir | 8 of 8 seeds | 0 of 100 |
| Once all is handed back, in any order and through further restores, the roster and title are those that were lost | 5 of 24 | 0 of 300 |

## Options

| | |
|---|---|
| Match the successor's entries against the lost ones, in order | Needs no new form. But a deliberate demotion then matches a lost one, and the lost promotion after it gives the right back. Not built |
| Mark a repeat by listing a name twice, which 0.4.0 accepts | It cannot say how much its author knew, so two devices that hold different amounts undo each other without end. Not built |
| **A mark that cites a part and an index, and one replay of all the parts** | Chosen |

## The rule

Every change has a moment: its own place, or the one that its mark cites. For each person the latest moment wins (`SeatReplay`). There are two exceptions:

- A change that gives more than a lost one had left, in a part that has not yet stated that loss, is a conflict. The lesser right holds, and the admins are told.
- What someone gives without the right sets a ceiling, until a rightful admin seats that person.

An unmarked repeat, at level 1 or in data from 0.4.0, is just a decision. The first exception then keeps it from outliving a removal, so no code guesses at repeats of seats. Titles have no lesser of two, so one guess remains there.

A device accepts a mark that cites as much as it knows itself, even if it would have done otherwise. That is what ends every exchange between two admins' devices. A mark cites all that its author holds of the part, so that one entry can serve many changes.

The old rule that a grant needs an author who is still an admin made the outcome depend on the order: her later demotion might be repeated first. A grant now also counts if a backed admin unseated her further along the same chain, since that entry's hash covers hers.

## What it cost

We expected less code, and got more. The four classes had 722 lines. `WantedRoster`, `SeatReplay`, `LostTitle`, `WardHistory`, `Right`, `Seam` and `CatchUps` had 1,040 when they replaced them. The guesses were only `Repeats`' 146. The rest guards against thieves and former admins, and had to stay, while marks and conflicts are new.

## Left

- If an admin adds someone and then leaves by her own entry, and both are lost, no admin vouches for the addition. That is [fixed since](bugs/bug-change-is-lost-with-its-author.md).
- Those who are added again in one entry count as equally senior.
- A send can still wait for one in an unrelated ward while a part is unfetched. Storing each send's ward does not help, since the device cannot tell the ward of an id that it has never fetched. A founding would have to list every earlier part.
