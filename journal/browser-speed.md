# What a browser spends

## The problem

With its CPU slowed four times, release 0.2.0's page took 2 s to open a conversation at a later visit, 187 ms at p99 to show a send in another browser, and 5 to 9 s to open a
long channel on a new device. The aims are 1 s, 150 ms and 3 s. [Earlier rounds](browser-device.md#speed) had found nothing that stood out. They had only timed sends in a
conversation of three that began empty.

Each case was traced in Chromium 156 with the sampling profiler on, in the tab and in the worker, with `-Dsite.readable=true`. That was unslowed and on a busy machine, so
the profiles' milliseconds are only shares. The results are at the end.

## A message in a ward

The largest cost was not among the three. In a ward of 400 whose device held thousands of recent messages, each delivered message cost the worker 76 ms, against about 35 in a new chat.

| Cost for each message | Before | After | Change |
|---|---|---|---|
| Finding what is unread, and what is over a shift old | 38 ms, and more at the sender | Too little to show | `RecentMessages` walked every line, several times a message. It now looks at the ends of each unread stretch, and keeps a second index by age. A seeded test compares it with the walk |
| Naming the members, and writing them as JSON | About 90 ms when cold, as a first page showed. Not profiled warm | 1 | `MemberLists` keeps the list, and a page that shows its tag is not sent it again |
| Storing the chain's state | 3.4 ms, and its pages in the commit | 1.5 | The browser wrote 50 KB with each message. It now lags, by the rule that the SQLite store had (`LaggingChains`) |

The 76 ms were measured with the second change already made. After all three it was 38 ms, about what a chat costs. `chainmail app` and bots gain from the first too.

## Opening a conversation

| Change | Gain by itself |
|---|---|
| One screenful of rows is drawn first, and not 60 to 90 | From asking for the rows until they are drawn: 148 to 159 ms, against 432 to 525, in three alternated joins each. The larger page also had to fetch entries from before the checkpoint |
| No new view of a buffer for each number that is read or written | 5% of a join's profile, and 4% of a sign-in's |
| Bouncy Castle's HPKE runs on libsodium's HMAC and noble's AES-GCM | Opening key wraps fell from 13% of a sign-in to 7% |
| No regular expression, Unicode table or character coder at the start, and the wanted conversation's id is parsed where 500 were printed | About 50 ms of a later visit's 930 |
| The tab asks for the next update only once it has acted on the last | The rows no longer wait behind a second line of the list, which took 38 ms |
| Date formats are made on first use | The page's script runs in about 25 ms, against 50 to 60. Much of that only moves to the first draw |

## Tried and not kept

| Idea | Finding |
|---|---|
| TeaVM's checks for null are function calls, which cold code pays for | With all of them cut out of the script, a join took 1,159 to 1,229 ms of the worker's CPU, against 1,179 to 1,267. The guess was wrong |
| Have V8 compile the whole device at once, with `allFunctionsCalledOnLoad`, so that its code cache holds every function | A later visit took 558 and 563 ms of the worker's CPU, against 564 and 604. Reading the larger cache takes most of what compiling did, and a first visit would pay for all of it |
| Draw a conversation's last screen from memory, as the list is | Not built. It would meet the second only for what the user has already read, and would be one more copy that a correction or an erasure must reach |
| Check a joiner's signatures in further workers, or in WebCrypto | Not built. They are a quarter of a join, a step cannot wait for them, and WebCrypto's engines would each have to be shown to accept what libsodium does |

## What is left

A later visit is all cold code in one thread. Of the worker's 880 ms, about 110 go to loading the device's script, 160 to starting SQLite and opening the file, 100 to reading the
list of 500 heads, 70 to building the device, 60 to the relay's greeting, 155 to the first summaries and 45 to the rows. A quarter of it, spread over those, is V8 compiling functions
at their first call. The aim leaves 250 ms for all of this and for the tab.

A join that lands 850 entries past a checkpoint takes the worker 1,860 ms. Signatures of entries and of 400 certificates take 460, decoding 200, the chain's rules and the checkpoint 135,
storing 150, announcing 115, the summary 225, and the first page 195. Most of it grows with the distance from the checkpoint, which is up to 1,024 entries, and none of it with the channel's length.
Closer checkpoints would shorten it, but that interval is part of the chain's rules.

## Results

Commits 749bfdab and dd479191 ran alternately, three times each, slowed four times, in Chromium 156 on an AMD EPYC of 32 cores. To save time five of `BrowserSpeedTest`'s
tests ran at once, each with its own cluster. That was a mistake: they kept 25 cores busy, and the old commit took up to twice as long as it had on a quiet machine. So the figures
compare the two commits, and say little about the aims. The later commit also holds other changes to the device and the relay.

| Measured | Before | After | |
|---|---|---|---|
| A first visit, median and range of nine | 3.6 s, 3.2 to 5.7 | 3.2 s, 3.0 to 3.6 | The ranges overlap |
| A later visit, until the newest of 500 is readable | 3.5 s, 2.2 to 7.5 | 3.2 s, 2.6 to 6.5 | No gain was shown |
| A send among three, each run's median of 250 | 131 to 156 ms | 135 to 149 | No gain was shown |
| The same, p99 | 244 to 325 ms | 221 to 275 | The ranges overlap |
| Six sign-ins in turn at one PC, with 138 conversations each, until the newest is readable | 2.4 s, 1.4 to 3.9 | 2.0 s, 1.5 to 3.9 | The first at a PC took over 3 s, and the rest under |
| The same, until all are listed | 9.7 s, 6.0 to 18.9 | 8.0 s, 6.2 to 13.8 | 824 to 954 KB each |
| A new device opens a channel of 50,000 | 8.3 to 14.4 s | No figure | The test timed out in one run before, and in all three after |
| A send among 400, median of 25 | 484 and 644 ms | No figure | It is part of the same test |

At 0.9 MB each, a shift's 60,000 sign-ins would cost the relay about 54 GB. Each conversation in the test holds ten messages, so that is a floor.
The channel of five million was not run.

The long channel's test had been cut to 30 s of traffic, and a joiner gets its key only while a member is online. That is the likely cause of the timeouts: on the later commit
it failed once more with 30 s, and all three joins passed with 90, which it now has. That is one run each, and does not explain why the earlier commit passed twice.

```sh
mvn test -pl lab -am -Dtest=BrowserSpeedTest -Dchainmail.full=true -Dchainmail.slowdown=4 -Dchainmail.history=50000 -Dchainmail.sends=250 -Dchainmail.signIns=6
```
