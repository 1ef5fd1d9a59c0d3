# Feature levels, and rolling a release in

## The problem

Every release up to 0.4.0 needed all servers stopped, and locked out older devices at once. Nodes of 0.3.0 and 0.4.0 replicated together unchecked, and a replica skipped
any field that it did not know. A node that was stopped cut off all its devices in one instant.

## Where the level lives

| Option | Verdict |
|---|---|
| In the cluster map for servers, and a second, signed minimum for devices | The first design, not built. Witnesses and the authority have no map, a restored map would lower it, and a crash could leave the two numbers apart |
| A signed record of its own | Not built. It would need its own ways to reach devices, to resist a relay that hides it, and to come back after a restore |
| **One item in the revocation list** | The list already has all three, and 0.4.0 parses the item and ignores it. Raising is one atomic write, so no half-raised state needs repair |

The price is that a new hospital's list is not empty. Three tests had taken its first item for the stolen phone's.

A shard logs the level only ahead of its next command. Logging it at once would make a closed shard's log grow, and a better backup could then no longer replace it.

## Keeping new forms from old devices

A device may hear of the level from the witness while some gateway is cut off from the authority, and that gateway may hold devices of 0.4.0.
A second signed step, "all gateways have heard", would wait for ever on a dead one. So the signed item travels ahead of the data instead: device to gateway, and node to node, on the same ordered connections.
`FeatureLevelsTest` fails without either hop. A node at first kept such hearsay [only in memory](bugs/bug-overheard-level-was-forgotten.md).

## How a device says what it supports

Admission would be the clean place, but 0.4.0 refuses any extra byte in it, and any other path, and a browser can add no header. Holding the `Welcome` back
would cost every reconnection a round trip. So the level is in the first ping, which every release sends, and pushes wait for that. An old device therefore
connects for one round trip, every few seconds, and shows the closing text as the reason why it is offline.

## Who is ready

A server counts only while it is connected, since one that is down may come back on the old release. The first count of devices left out those
with no recorded use. The test with the real 0.4.0 then raised the level without a word about a phone that had just been used: nodes report uses up to 20 s late, and the
authority saves them once a minute, so a roll loses them. Before a rise, every device now counts until it is known to be new.
A second figure, those used this week, was dropped for the same reason: it said 0 of phones that had been used a minute before the roll.

0.4.0 refuses a raised folder because the first byte of the directory's file, which every kind of server has, is now the level.

## Stopping

The real 0.4.0 was rolled twice under `brief-shift.json` at a tenth, with its own 15,004 devices and the peak made longer. It was one run, without `tune`, at a load average near 60 on 32 cores.
All 810,996 messages were saved once, and none was refused. These are the worst second's p99 of delivery, which was 52 ms before the roll.

| Server | 0.4.0 stops | The new code stops |
|---|---|---|
| Witness | 677 ms | 516 ms |
| First node, the leader | 2,744 ms | 273 ms |
| Second node, the leader | 3,541 ms | 3,629 ms while the generator itself ran 1.5 s late, and 497 ms at the handover |
| Third node | 3,285 ms | 672 ms |
| Authority | 56 ms | 113 ms |

So the aim of 250 ms was **missed** in that run. Three things changed afterwards, and have not been measured at that load.

- The witness's half second was put down to Java, which keeps sockets open while it exits, so that receipts waited for a dead witness. It now hangs up on the nodes first.
- The new leader ran its code for the first time. The script now tunes both releases, as the manual has real hosts do.
- Drains took up to 24 s, near the 30 s after which a server is killed. The last few connections seem to be of devices that had vanished silently. The wait for them now ends 5 s after the last was asked.

The whole script then ran once at a fiftieth, on a machine as busy. With the new code stopping, the worst seconds were 59 ms for the witness, 248, 133 and 72 ms for the nodes,
and 59 ms for the authority. With 0.4.0 stopping they were 522 ms for the witness and up to 1,587 ms for a node. That run is too light to stand in for the other, and the benchmark called it spoiled, since its host was starved for 9 s.

After a roll of three nodes they hold two thirds, one third and none of the devices. Sending some back would cost as much as another drain, so it was left.
