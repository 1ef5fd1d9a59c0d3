# The identity system is in charge

A nurse who was disabled at the provider went on reading and sending, since only an operator's revocation stopped her. One changed surname refused a whole staff list, with that day's leaver. Wards needed a second CSV file and an example script.

## Where SCIM is served

| Option | |
|---|---|
| On the authority's hosts | Entra and Okta call from the internet, so a JSON and filter parser would face it from beside the hospital's key |
| **A process that is an operator, with the scope `provisioning`** | Chosen. It has no state, its acts are logged like any operator's, and the operator's client already follows the leader of three hosts |

A PATCH reads a profile, edits it and writes it back under its version, so racing requests and late repeats cannot undo each other. A change to a group is stored as whom it adds and removes. Storing the whole group would be quadratic, and providers do push groups of the whole staff.

The library (UnboundID's SDK) parses paths and filters, applies edits and describes the schemas. Four forms that the providers document did not go through it as they are: `emails[type eq "work"].value eq "x"` and `members eq "x"` as filters, `Add` or `Replace` on a picked value regardless of whether it exists, and dotted names inside a value with no path. Entra's `Remove` of `members` with a value means only those, where the standard would empty the group.

## What a suspension is

| Option | |
|---|---|
| A standing in the signed listing | Nodes that are cut off from the authority would not hear of it, and a restore that lost every copy would let the person back in |
| Revoking and enrolling again | Cannot be undone, and changes the key of each of their wards |
| **An item of the revocation list, where the highest serial stands** | Chosen. Nodes already overhear that list from each other, devices hand it back, and it survives a new authority key, with no new code for any of those |

A gateway checks at admission and when the list grows, so a message's path has no new work. The price is that no key changes: a lying relay could go on serving a suspended device. Keys are still wrapped for those devices, so undoing it loses nothing.

Requests come one at a time, so a mass disabling cannot be known until part of it has happened. The first 5% in a day go through. Answering the rest with an error was rejected, since Entra quarantines an application that fails often, which would hold up joiners too.

## Who a record is about

Rosters list members by user, so the user cannot change. The login became an alias beside it. A first guess was to key people by `externalId`, but Entra fills that from the mail nickname by default, so a newcomer with a recycled login would have had the same one. The staff number is the evidence, as in `sync`. A number alone is not enough for a new login either: a joiner's mistyped number could match that day's leaver, so a word of the name must agree.

## Seating

The service reads groups from the authority over an operator's connection. Signed groups through the relay would have needed no second identity, but the relay could then replay an old group and so seat someone again.

## Measurements

Single runs on one 32-core machine that ran other work, with a load average near 100. Three authority hosts, three nodes, one witness.

| | |
|---|---|
| 60,000 lookups and creations, eight connections | 230 s. Each is its own commit, and waits for the nodes' copies. Batching was planned, and not needed |
| Sends in one ward before, and during | Median 31 ms and p99 45 ms over 120. Median 21 ms, p99 82 ms and at most 164 ms over 1,828 |
| The directory afterwards, with 6,000 disablings | 68 MB on each server |
| 6,000 disablings, of which 3,000 were held | 108 s. Each counted the whole staff under the ledger's lock. The count is now kept, and that was not timed again |
| Confirming 3,000 | 2.1 s |
| A group of 60,000, in changes of 20 | 41 s |

An earlier run reached 28,792 people at about 140 a second, and then the machine stalled for four minutes under other work. The driver does not repeat a request, so it ended there.
