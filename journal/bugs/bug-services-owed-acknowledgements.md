# Every urgent message ended in "Phone or page lab"

**Found by** a model that seated a ward as the manual says, with a seating bot and two other services.

**Cause.** Every member but the keeper owed an answer. Only the authority's listings say who is a service, and a device met those only while it wrapped keys.

**Fix.** Each look-up names a digest of the services that the device knows, and the node sends its signed list if that differs. A device looks itself up as it connects, so even a short command knows before it reads, with no further round trip. A node pushes the list when it changes. Services are still awaited where no person could answer, as in a chat with a paging bridge.

| Not chosen | Why |
|---|---|
| The message names who is excused | A sender that is offline may not know, and a service can be added later |
| Services excuse themselves with a remark | A bot that runs nightly would not |
| Look up again while a call is open (tried first) | The sender polled every 30 s, which the simulation refuses, and readers kept the old list |
| Look up each ward's members | Up to 10,000 names a ward, and a command would print before the answer |

**Test.** `ServicesOweNothingTest`: four of its five cases failed first. The fifth keeps the old behaviour of a chat.

**Cost.** Ten bytes in each look-up, and a signature check for each service when the list changes.
