# Which laboratory result stands

This design has been [replaced](hl7-guesses-nothing.md).

## Problem

With an independent client, the listener of 0.5.0 answered AA and then lost or misreported results in over twenty ways (`bug-hl7-*`). There were three causes. It guessed one earlier message for each report to replace.
It knew an order by one key. And its reader dropped whatever it did not look for.

## Design

`Standing` is a pure function of an order's reports: it says which results are replaced, and which are in doubt. `WardView` compares that with what a ward shows, and gives the next message.
`Delivery` repeats this until every ward is right, and only then is the answer AA. A repeat, a late report, a move and a crash need no code of their own.

The device still keeps no words, since no erasure would reach them. It notes where each result lies in each message, and reads the words back from the chain.

| Option | Why not |
|---|---|
| Count a refused report | Its correction would strike out a value, with no words to put in its place |
| Compare two reports by OBR-22, or else by MSH-7 | Three reports can then replace each other in a ring, and none stands. One total order cannot |
| Only mark a late value as out of date | What stands would depend on the order of arrival |
| Send every result to every ward that the order has touched | A ward that the patient has left would get all new results |
| Keep a digest of each value, to tell a repeat from a contradiction | A value is easily guessed from its digest |
| Go on reading through HAPI | It hides whether a caret was escaped, and its escapes needed a pass before and after. It still escapes the answers |

`AnyOrderOfArrivalTest` found a mistake in the first build, at its 45th seed. A report that took two messages was held to be shown after the first. If the second failed, and its results were then replaced, they were never shown.
A message now remembers which results it has struck out.

## What 0.5.0 posted

`OldPostings` takes over an order's standing messages when its next report comes. They count as the earliest, since their times were not kept. Where that, or a result's lost time, could strike out the wrong one, [both are in doubt](bugs/bug-hl7-strikes-another-old-sample.md).
A repeat across the upgrade is known by its values, because its heading now says more.

## Costs

Each order now needs a look-up of its audience, and more notes on the device. Neither was timed. A laboratory that changes OBX-14 when it corrects a result leaves both values in doubt, where 0.5.0 replaced one.

That doubt stays, since the same bytes can be the correction of another sample of a series, whose report is yet to arrive.

A folder that has lost its notes cannot tell what it posted. They could be made again only if each message carried its order's identifiers, which was not built. Such posts are [put in doubt](bugs/bug-hl7-forgets-what-it-posted.md).
