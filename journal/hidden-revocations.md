# Revocations that stay hidden

A device heard of revocations from the witness, and from the relay only when it connected or wrapped a key. A
sender that kept its key never asked. With the witness stopped it used the old key for as long as it stayed
connected, and with a lying relay as well, for ever.

| Option | At 150,000 devices |
|---|---|
| Ask before each send | 40,000 lookups a second, and a round trip on every message |
| Nodes push each new date | 2,500 frames and signature checks a second that the witness already causes |
| Nodes push the new revocations | A mass departure is sent to every device twice |
| **Nodes push the head when the list grows, and a device asks when its list is 20 minutes old** | Nothing while a witness runs, 125 lookups a second without one |

A device that knows of a longer list seals nothing until it has the rest, so pushing only the head leaves no window.
The date is not stored: a device that starts again must be shown some head under a day old, and an older one than it
had seen gains the relay nothing.

Removals and cancellations do not wait for the list. They seal nothing, and they are what a user does on hearing of a
stolen device.
