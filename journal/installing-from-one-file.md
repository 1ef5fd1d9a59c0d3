# Installing from one file

## The problem

By the manual of 0.6.0, nine hosts took about 135 command lines, 12 edited files and six folders of private keys carried by hand. The authority began on one host, and going to three restarted seven
new servers. A new node went into six files, and a fourth node once led a shard with nothing scraping it.

## The file

`cluster.toml` already listed the nodes. `[nodes.n1]` and `n1 = { … }` under `[nodes]` are the same TOML, so the old file is a valid new one, and there is one parser. A list of `[[hosts]]` with
a `jobs` field reads better for a machine with two servers, but would have been a second format, and such a machine is a layout that we name as unsafe.

Further settings pass through `[settings.KIND]`, and are tried by the server's own parser, with each mistake mapped back to its line. A schema of our own would have repeated three parsers. Files that they name are on the hosts, so `join` tries those.

## How a host joins

| Design | For | Against |
|---|---|---|
| The host dials the authority and redeems a token, as `kubeadm` does | Familiar. Needs no operator at that moment | The second and third hosts of the authority need its key before there is a leader to record that a token is used. A running authority would hand out its key to the holder of a token, so an operator's identity, which can be revoked, would become as good as the key, which cannot. New requests and records, so nothing for a cluster at level 3. Settings would need a home in the directory, or a very long token |
| The token holds the sealed key | No protocol | It cannot be used only once. It is the folder of secrets again |
| The operator's computer serves the joins | No change to the authority | Servers can seldom dial a laptop |
| **The operator's computer dials the host, which waits on its server's port** | One way for all three kinds. It uses the requests that `authority certify` used, so scopes and the operators' log apply, and 0.6.0's authority will do. The root key is never on a server. A stolen token is of no use without the host's address | `apply` must run while hosts join. In Kubernetes that is a Job, which creating the shards needs anyway |

We took the last. Our first plan was the first row, and we dropped it on working out what a token for an authority's host would be worth.

The exchange has two messages, built from what the project had. The host's offer has three public keys, a signature by the first, and an HMAC under the token. The operator's grant is signed over the offer's digest, and sealed to the offer with HPKE.
Only the signing key is stored before the join ends. The sealing key is new on each run, so a disk and a recording of the traffic do not give the authority's key.

One use rests on two things. The operator's folder keeps the first signing key that showed each token. And a name that has an unrevoked certificate gets no other unless the token was made with `--rejoin`, which holds even if that folder is put back from a copy.
The authority's hosts have no certificates, so for them there is only the first, and the key's being in the safe.

## What `apply` will not do

It removes nothing and restarts nothing. It creates shards only while the operator's folder still has the founding directory, since empty nodes after a disaster must not be founded again.
It changes a node's address only once that node answers there by name, since three slips could cut the nodes apart with no majority left to undo them.
Settings of running hosts are copied by hand: a way to push them would give an operator's identity a hold on the witnesses' and the authority's hosts.

## What was tried

Twelve network and mount namespaces stood for the operator and the hosts, each with its own `/etc`, `/opt` and `/var/lib`, and the packaged archive. systemd was not running: a script in place of `systemctl` ran each installed unit's `ExecStart` as its `User`,
with the credential decrypted by the real `systemd-creds`. So the units' sandboxing was checked only by `systemd-analyze verify`. The hosts were entered with `nsenter`, and not `ssh`.

| | Result |
|---|---|
| Commands typed | 15: five on the operator's computer, one for each host, and one to move the keys. A host's line is `tar` and `join` |
| An authority's host | 8 to 16 s |
| A node or witness | 85 to 100 s or more, nearly all of it `tune`, on a machine with a load of over 100 |
| Then | A chat, and a tenth host whose first `join` was killed |
| `systemd-analyze verify` (252), `nginx -t` (1.22), `promtool check config` (2.42) | Passed |
| Repairs | All three hosts of the authority wiped, joined again, and given a node's directory. New keys for a witness. A new node after the authority's key was replaced |
| `generate` for 1,063 servers | 5.6 s, against 0.9 s for four |
| A cluster that 0.6.0's programs installed by hand | Took a new node through `apply` while 0.6.0's authority ran, and then went from one host of the authority to three |

A `join` that got SIGKILL while it tuned [left the trial cluster running](bugs/bug-killed-tuning-left-its-cluster.md).
