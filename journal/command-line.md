# The command line: start-up, and what counts as seen

## Start-up

Every `send` is a new JVM that opens a device, connects over TLS and waits for a receipt. With nothing
done about it that took 1.8 s, which a person notices and a script pays for each line.

All figures are `hyperfine` means for `send` against three local nodes, on a 32-core machine that was
doing other work, so compare only rows with the same load. On a nearly idle machine the final version took 0.54 s.

| Step | Load average | Time |
|---|---|---|
| One unsigned jar, only the typed command given to picocli | 20 | 1.78 s |
| The same with Java 25's AOT cache | 20 | 0.98 s |
| The cache, and native libraries loaded in parallel | 57 | 0.89 s |
| The same without AOT class linking | 57 | 1.05 s |
| The same with C1 only | 57, then 70 | 0.73 s, then no gain |

- **The cache is trained on a real cluster.** A run of `--help` would miss TLS, SQLite and the engine, which
  are most of the 6,600 classes. `ClassCacheTraining` starts a one-node cluster and runs the everyday commands. The
  cache suits one JDK and one copy of the jar, so it is made on the user's machine and not shipped. Java
  was seen to ignore it once the jar's date changed.
- **Picocli stays out of the cache,** because its classes are in Java 5 format. Turning class linking off
  was meant to let them in, and was slower. So its parsing is overlapped instead with loading Conscrypt,
  SQLite, BoringSSL and the P-256 tables. The first try printed SLF4J's replay warning, since two threads
  started the logger at once.
- **C1 only** saved CPU, but no wall time that repeated on 32 cores. On 3 cores it saves 10 to 25%, so the
  launcher uses it for the commands that write one entry, and not for `read` or `send -`.
- **A resident daemon** would beat all of these, at the price of a second process that holds the keys.
  Bots that care use the library, or `send -`.

## Larger jobs

Medians of three alternating runs, with the command and three 0.1.0 nodes on the same 3 cores, at a load average
of 25 to 60. CPU is the command's own.

| Job | 0.1.0 | Now | What changed |
|---|---|---|---|
| `send` | 0.54 s | 0.48 s | C1 only |
| `new` with 1,000 devices | 0.71 s | 0.53 s | The same |
| `remove` there, with its rekey | 0.65 s | 0.51 s | The same |
| `send -` with 100,000 lines | 26.4 s, 19.4 s of CPU | 26.3 s, 14.9 s of CPU | The device does not verify a delivery that is byte for byte what it signed. Lines are queued 512 at a time, for fewer syncs |
| `read` of those from the relay | 5.4 s | 4.1 s | The faster Ed25519 library is loaded after 4,000 checks. The next page is read while one is printed |
| The same from disk | 1.8 s | 1.4 s | That, and no format string for each line |

`send -` stops at 26 s because a relay takes 4,000 entries a second from one device. On a busier machine, where it
was short of CPU, one pair of runs gave 46 s and 36 s.

## Titles

Anyone can found "Ward 7" with anyone in it. If that was the only match on the device, perhaps only because the
device had not caught up, `send "Ward 7"` went there.

| Option | |
|---|---|
| Ids only | Breaks the first three commands that anyone types |
| Catch up first | Needed, but the stranger's may still be the only match |
| Trust founders whom the user has talked to before | A colleague's mistake is as likely as a stranger's trick |
| **Write by title only where the user has founded, written or read messages** | Chosen. An answer to messages that one has read goes to their authors |

## Seen

The library's default for `seen` is the last message that the device showed. For a page that is right. For
the command line it is wrong, because every command catches the device up: after `status`, or after a
refused strict send, "give dose" would count as written in sight of a "stop dose" that nobody had printed.
So `read` keeps its own mark, and `send` uses that.

## Found by using it

| What was typed | What happened | Now |
|---|---|---|
| `add CONV` with an admin's name | It re-seated them as a plain member, leaving no admin | A member keeps their seat unless told otherwise |
| `send --id X` with new text | "saved", with the earlier message's index | An error |
| An argument in Latin-1 | Java replaced the "µ" of "5 µg", and it was sent so | Refused |
| `continue`, after a restore | The device picked a shard from the list that it had stored before, and the successor was bound to a read-only one | Founding waits for a connection |
| `cluster status`, after a restore | "Healthy" | "DATA LOST" |

## Checks that cannot be skipped

Maven does not recompile what an unchecked build has already compiled, so Error Prone could miss it.
Checked builds therefore have their own folder. A planted formatting fault, a null return, and a string
`==` in main and in test code each failed `./chainmail test` twice running, after a plain build had passed
them. A `Cipher` field planted in the relay failed the module rules.
