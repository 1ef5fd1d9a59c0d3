# Connections

## Problem

A gateway holds about 17,000 connections and writes 65,000 frames a second to them, and 150,000
devices must be able to return within 30 s.

## Transport

Measured beforehand with Netty 4.2 on two pinned cores, 19,800 connections and 400-byte frames:

| Transport and TLS | µs a frame, flushed alone | Eight to a flush | KB an idle connection | Handshakes a core-second |
|---|---|---|---|---|
| epoll, none | 15.1 | 2.5 | 2.0 | 23,000 |
| epoll, the JDK's | 17.5 | 2.8 | 6.6 | 1,200 |
| epoll, BoringSSL | 16.5 | 2.9 | 9.3 | 3,900 |
| io_uring, BoringSSL | 15.9 | 2.6 | 9.4 | 5,200 |

We use epoll and BoringSSL. io_uring saved little on writes, and with the JDK's TLS it leaked
descriptors for a reason that we did not find. The flush is the cost, so `Connection` keeps writing and
flushing apart.

## Admission

A device proves its key inside the WebSocket, by signing a challenge and the server's name. A TLS
client certificate would save one of the four round trips, but each device would need an X.509
certificate that expires and a TLS context of its own, and a browser could not present one from
script. Servers are checked by role and not by host name, so a proxy or a new address needs no new
certificate.

## Figures

The finished code, with 15,000 connections over loopback, two server threads and a profiler attached,
on a shared AMD EPYC at a load average of 11 to 15:

| | |
|---|---|
| One admission, in server CPU | 0.42 to 0.54 ms; 1.2 to 1.4 ms in a new process that has seen none of the certificates |
| The same at the client | 0.8 ms; 1.6 to 1.9 ms in a new process |
| An idle connection | 3.2 KB of heap and 10 KB outside it |
| A 1,000-byte frame, flushed alone | 30 µs, and 300 bytes allocated |

So 150,000 returning devices cost the relay 70 to 210 core-seconds (computed), which is 2 to 7 cores
for 30 s. An admission costs nearly twice the bare handshake measured beforehand: BoringSSL now agrees
on X25519 with ML-KEM, and there is the proof to check.

## What did not help

We expected Netty's WebSocket encoder and pipeline to matter at this rate, and wrote the server's frames
by hand into one buffer just above TLS. That gave 29 µs against 30, within the noise, because 72% of a
send is the kernel's. We kept the library's encoder.

## The bounds that only a misbehaving peer or an overload meets

No user or operator sets these, so the manual leaves them out.

| What | Limit | Past it |
|---|---|---|
| A run of entries | 64 entries, 1 MiB of bodies | The run is rejected. The client library never makes one |
| Each step of the handshake: TLS, upgrade, admission | 10 s | Closed |
| Sockets that have proved nothing | 16,384 on a port for devices, 256 on one for nodes, and never a process's last 1,000 descriptors | The one that has waited longest is closed |
| Tiny packets, TLS records, WebSocket fragments and pings | About 1,000 in 10 s, beyond those that a message's size explains | Closed |
| An unfinished message | 30 s, and 1 s more for each 4 KiB that has come | Closed |
| All unfinished messages of a server | 128 MiB | The oldest one's connection is closed |
| The metrics port | 64 connections, each for one request and 10 s | The oldest is closed |
| Requests that wait at a gateway for a shard that is behind | 512 or 4 MiB of each kind (appends, syncs, others) from one connection; 64 MiB for a gateway thread | Turned away as busy |
| Open requests | 256 from one device in one shard; 16 MiB for a shard; 16,384 reads for a node | Turned away as busy |
| Answers waiting on the link to a gateway | 8 MiB | Reads are turned away as busy |
| Deliveries waiting for a gateway thread | 64 MiB | The rest are dropped, and its devices are told to catch up |
| All such devices of a node | `socket_memory_mib`: 512, checked every second | Those furthest behind are disconnected, and catch up when they return |
