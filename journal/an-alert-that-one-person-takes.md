# An alert that one person takes

## The problem

In a trial of 0.6.0, a nurse acknowledged a critical potassium and the gateway still paged four colleagues, one of them off duty. A role settles on one answer, but has one holder. Nothing showed whether a phone would ring.

## Who wins

`AlertState` folds the remarks on an alert in the ward's order: a take counts if nobody has it, and a giving back counts from its taker. `Annotations.callOf` puts that in the `CallState` that every call has, so the page, the commands and the authority's statements needed no second state.

| Option | Why not, or why |
|---|---|
| A strict send, so that only one take lands | Any chat in the ward would refuse it, and each loser must read and decide again. Not built |
| An acknowledgement is the take | A program that acknowledges all that it reads would take every critical result. Not built |
| **Every take lands, and the first counts** | Chosen. It costs an entry for each loser. A device that already knows of a taker sends nothing |

A take expires after a minute, unlike other remarks. One that waited out an outage would end the call for someone who had put the phone away.

## Ending the call with the sender offline

Until now only a caller could spare anyone else, and an answer was for good. Neither fits: the taker must end the call, and must be able to start it again. So any reader's statement of an alert replaces an earlier one, by how far its device had read, and a taken alert is stated as calling nobody. The price is that a member's modified device can stop the pushes, which that member could also do by taking it.

## Who is on duty

The first plan had the sender list those off duty in the alert, so that every device would agree. An alert that is given back after the change of shift would then call the day staff and spare the night's. It also put a look-up ahead of each send. So the authority judges it at each push. The price is that `outstanding` includes people who are not being called.

## Reaching a role that cannot read the ward

| Option | Why not, or why |
|---|---|
| Seat the holder in the ward | It needs an admin, and gives away the whole history |
| Any member's device sends a copy | It would go under a nurse's name, for a choice that she did not make |
| **The sender's devices send a copy, and carry the answer back as a take** | Chosen. The ward's order still decides. With no device of the sender running, the authority wakes the role without the words |

## What went wrong on the way

- A withdrawal called the whole ward, since the withdrawn version no longer showed that it had been an alert. The simulation caught it.
- The first copy never went, since that kind of request does not start a conversation with a role.
- A laboratory's corrected report is a new message, so one nurse could take it while another acted on the first. An alert now names the takers whom it outdates.
- A suspended member counted as being on duty, and so kept the only colleague who could answer from being called.
- The manual's first example failed: `take` refuses a title that its user has not read.

## Times

Three nodes, three witnesses and every device shared one machine of 32 cores with other work, so these are rough and high. Medians in ms, with the worst in brackets. In the large ward 398 devices ran in one JVM, which overloaded the machine.

| | Runs | Ward of 5 | Ward of 400 |
|---|---|---|---|
| Java: send, until saved | 10 | 77 (89) | 113 (308) |
| Java: take, until decided | 10 | 77 (103) | 114 (292) |
| The same, until every device has shown it | 10 | 93 (124) | 578 (843) |
| 2 or 10 press at once, until the last is told | 3 | 90 (113) | 686 (952) |
| 397 press at once: the first is told, and the last | 3 | | 196 (541), 4,744 (10,989) |
| `pipe`: send | 5 | 89 (95) | 294 (410) |
| `pipe`: take | 5 | 84 (100) | 252 (467) |
| `alert --watch 0`, with the JVM's start | 3 | 3,852 (4,572) | 8,591 (8,683) |
| `take`, likewise | 3 | 3,723 (4,160) | 6,515 (8,033) |
| The page of `chainmail app`: press, until *You have this*, with two devices online | 5 | 134 (160) | 122 (163) |

A second run in the small ward gave Java 44 and 31, `pipe` 99 and 73, and the commands 3,780 and 4,108. All racers were told the same taker in every race.
