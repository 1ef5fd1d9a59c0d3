# Trying what the manual tells an operator

## Losing a site

Each case ran on a local cluster with four shards. The first two ran twice, and the second of them lost its witness as well the second time. The site's nodes were killed with SIGKILL, and their data and identities were deleted.

| Cluster | What followed |
|---|---|
| Five nodes in three zones, losing a zone of two | The next send to each ward was saved. Both drains finished, and a node in a new zone took one replica of every shard |
| Four nodes in two zones, losing the zone with most of placement's votes | Two shards and placement had no leader, and `cluster add` was refused. With the lost nodes back, empty and newly certified, `cluster resume` carried on all five wards with their messages |
| The same, losing the other zone | Two shards had no leader, and the same steps mended them |

The guess was that `cluster abandon` would serve here. It does not, because it only lets a majority stop waiting for a minority. The lost nodes must
return under their names and addresses, which is why the manual asks for host names. A third vote that holds no data would be cheaper, but a message would then be
on one disk alone whenever a site is down.

## Replacing a key

A node and the witness were each certified again under the same name and restarted, and their old certificates were then revoked. Sends went on, a new member read
every ward, and each export passed `audit`.

## A name with two addresses

Netty dials only a name's first address. Taking the addresses in turn at each dial would be free, but a command dials once. Retrying inside each caller would repeat
their handshakes' set-up. So `HostLookup` tries plain connections, 250 ms apart, and gives Netty the first address that answers. That costs one round trip, and only for a name
with several addresses. It remembers no winner, since that one may be the next to die.

## The alert for slow delivery

Prometheus 2.42 watched three stores and two gateways, while one device sent ten messages a second.

| The gateways | A `send` command took | p90 from a frame to its write | The alert |
|---|---|---|---|
| Left alone | 1.1 to 1.2 s | 23 ms | None |
| Stopped for 0.6 s, then run for 10 ms, in turn | 3.2 to 7.7 s | 0.9 to 1.9 s | Was firing for the sender's gateway after four minutes |

The first attempt to starve them, by sharing one core with three busy loops at a higher priority, slowed nothing at this load, and rightly raised nothing.
The rule looks at the 90th percentile, because the histogram is a sample and its 99th on a quiet night would be one message.

## The proxy's connections

Debian's nginx allows a worker 768 connections, and a proxied WebSocket takes two, so a worker held 190 browsers. A file in `conf.d` cannot change that, so the
sample is now a whole `nginx.conf`. A proxy also needs a port of its own for each connection to one witness, and Linux has about 28,000 by default.

## As a newcomer

A user who was not root, with an empty Maven cache, followed the README from a fresh clone: `up`, a browser's join, the terminal's commands, `demo` and `down`. `./chainmail test` began its checks, and we stopped it after 100 s.
With three tools off the `PATH`, it named them and the line that installs them within a second.

That user then followed the operations page from the archive, on loopback. Plain processes stood in for systemd, so the units and the encrypted credential were not tried. Everything else worked as written, from the install to a restore, but for two things.

| Found | Now |
|---|---|
| `cluster resume` still made one open shard for each node, so a restore tripled a default cluster's shards for good | It makes as many as a new cluster has, or as were closed |
| Writing the page again fails unless the folder is new | The page says so |

A checkout also stopped compiling when a message left a schema, because protoc leaves the old classes. The launcher now drops a module's build folder when its schemas change.
The plugin's own cleaning works only without incremental builds.

## Upgrading

Each row is one run of three nodes with 100,000 messages, on a machine that was busy with other work, so take the times as rough. All the messages were there afterwards, in order, and the old export passed `audit`.

| From | Converting | From `down` to the next receipt | An old device that sent five a second throughout |
|---|---|---|---|
| 0.2.0 | 1.4 s | 10 s | All 350 saved, once and in order. The longest gap was 7.9 s |
| 0.1.0 | 2.4 s | 17 s, with the device's own upgrade | Cannot connect |

Converting grows with the store, so a large hospital is without service for hours. The changelog gives the rate.

No fixture held a restore that 0.1.0 had made, so `record-continued` now records one. It showed a fault that is still there. If an admin has continued a ward by hand and the operator then runs `cluster resume`,
a send to the old id founds a second successor with the same title. Sends by title go to the admin's.
