# A shorter push

## The problem

A push is about 1,100 bytes for 277 of sealed body, and the hospital sends 620,000 a second at its peak. That is 5.5 Gbit/s, and a phone on a thin link waits for every byte.
It costs the relay little: a socket write of 400 bytes and one of 1,040 took the same time.

## What a push holds

A probe in the leader, which was not kept, weighed 100,000 pushes by their recipients. The run was `brief-fault.json --scale 0.04 --rate-factor 2 --light`, where a command held 19 conversations.

| Bytes | |
|---|---|
| 277 | The sealed body |
| 157 + 104 | The sender's certificate, and the node's |
| 128 | Two signatures |
| 60 | The receipt's path to the root that the node signed, after the change below. Before it, about 140 here and 200 at full size (computed) |
| 353 | Ids, indexes, hashes and lengths |

## Options

| Option | Bytes | |
|---|---|---|
| **A large conversation's receipt is signed alone, and so has no path** | 1,079 | Taken. No device needs to change. Conversations of 32 members or more have about one message in 40, and over half of the deliveries |
| Also remove what the frame repeats, with Snappy | 962 | Measured on the same pushes |
| And the node's certificate too, with Deflate and that as its dictionary | 868 | Likewise. A connection would have to be told each leader's certificate first |
| Leave out what the device's chain implies, and certificates that it has seen | About 520 (computed) | Not built. The first message from each of a ward's 1,000 devices would cost a round trip more, and a forked push could no longer be kept as evidence |

The second and third save 11 and 20%. Both change the frame, so every bot and command line in a hospital would have to be upgraded on one day, or the gateway would have to speak both forms. A fifth of the
bytes, with no gain in processor time, did not seem worth either.

The price of the first is one more signature for each ward message, which is 0.01 of a core at the peak (computed). A device checked one for each push anyway.

## A wrong guess

We expected a quarter from removing repeats alone. Most of a push is hashes and signatures that appear once.
