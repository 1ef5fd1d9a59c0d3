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

## A trial from the manual alone

Nine hosts were installed from the archive and its manual, without reading the source, just before 0.7.0.

| | What stood in for it |
|---|---|
| A host | A loopback address, a folder, and its own copy of the archive. `join --dir`, since the machine's `/etc` and users were to stay as they were |
| systemd | Each unit's command, run by hand as root, with heaps of 1 GiB and four cores between them |
| The proxy | nginx 1.22 on the generated file, with other paths, another port, one worker and a self-signed certificate |
| Phones | Three profiles of headless Chromium |

| Commands, as the manual gives them | |
|---|---|
| Unpack, `export`, copy the example, edit it, `apply --new` | 5 |
| One line for each host | 9 |
| Until `The cluster is running.` | **14**, against a target of 15 |
| Moving the keys | 1, or 2 for the separate safes that the manual asks for. Editing the shell's profile is one more, so a strict count is **17** |
| Not counted | Nine starts that systemd would have made. Browsers take about six more: export the page, `chmod`, three copies and a reload |

It worked the first time, in under three minutes from `apply --new`, without `tune`. So did the chat on the command line and in the page, `page check`, a fourth node, and `--check` for each kind of server.
`cluster.toml` was read with CRLF, with a byte-order mark and as UTF-16. A wrong table or key, an open quote, and a repeated name or address were each refused with their line. A cut or mistyped token was refused.
In the page, two people took one alert at once and all three named the same taker. It was given back and taken again. With all four servers of one zone killed, chat went on, an urgent message was acknowledged, and an alert went on to its role and was taken there.

| What went wrong | Now |
|---|---|
| A used token on a fresh host waited without a word, while `apply` said that the cluster was running | `join` says how to get another. It cannot refuse, since only the operator's folder knows that the token is used |
| Without `CHAINMAIL_CLUSTER`, commands told an operator to run `chainmail up` | They name the variable too |
| `host = "127.16.0.320"` was taken for a name | Refused |
| Each host of the authority logged that it served at the first host's address | It logs its own port |
| Each node logged a warning from Micrometer at every start | That logger is quiet |
| The manual's folder `chainmail-page` matched its own pattern `chainmail-*/`, and broke the `PATH` | The folder is `page` |
| Uncommenting `backup` without its heading gave "'backup' is not a setting" | The example says to uncomment both. The error still does not name the table |
| The manual left out the proxy's host, the removal of its trial users, changing settings after `join --dir`, and how a clinician chooses an alert's time and role | Added |
| `apply` printed `The cluster is running.` with a zone dead | Unchanged, and the manual says so |
| One node logged `ERROR … Fail to run ConfigurationChangeDone … Leader stepped down`, once, around the shard's creation | Not looked into. The cluster was healthy |
| `cluster status` shows no zone or address for witnesses and the authority's hosts | Unchanged |

A wrong guess: the authority started with another `CHAINMAIL_ACCOUNT_KEY`, which looked like a key that was not encrypted. The sealed file names the account key that it was made with, and that was still there.

Not tried: `ssh`, `join` without `--dir`, systemd, DNS names for servers, firewalls, Prometheus, a bucket, a sign-in provider, completing a `--rejoin`, and any push or sound.
