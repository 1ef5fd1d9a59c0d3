# A device's folder: keys at rest, damage and a full disk

## Keys without a prompt

Keys lay in a plain file unless the user found `passphrase`. Bots and `up` must start unattended, so whatever
decrypts the keys has to be within the account's reach.

| Option | Why not |
|---|---|
| The desktop's keychain | Three interfaces, and none on a server or in a container. It would be the better default on a desktop |
| A key derived from the machine's id | Any user can read it, and a reinstall changes it |
| `systemd-creds` | Linux only. The authority's install steps use it, and the account key can be one of its credentials |
| **A random key elsewhere in the account** | Chosen. It protects a copied or backed-up folder, and not a stolen disk |

The cost is a new way to lose a device: a container whose home folder is thrown away while its device's folder is
kept. The error names the file and the variable. A key file records where its account key was, because the same
folder is often opened by a service that has another `HOME`.

## Replacing the data key

A passphrase used to wrap the same data key, so any earlier copy of `keys` opened everything written later. The
difficulty in replacing it is the processes that have the store open, and do not know the new passphrase.

| Option | Why not |
|---|---|
| They stop | Setting a passphrase in the page would end that page, and any bot |
| The new key is stored under the old | Gives it to the very person who has the old `keys` |
| Each process stores a secret under the old key, and gets the new key under that | A copy taken while it ran, or the row of one that was killed, gives the secret away |
| **Each lists a public key, and is handed the new one by DHKEM** | Chosen. It costs a key pair and one more commit for each opening |

Two files must change together, so the old data key is first stored under the new one, and the next opening finishes
whatever was cut short. The store is then vacuumed, since free pages still hold old boxes. Encrypting a plain folder
keeps its data key: the plain copy holds the device's identity anyway, and a large store would open slowly.

## Damage

A seq comes from the verified chain and never from the store, so an empty store cannot reuse one. What matters in
the old store is its sends, whose ids stop a retry from posting twice. SQLite refuses a file that is shorter than
its header says unless `writable_schema` is on; with it, the table is read from both ends up to the damage. It also
fills a last page that is cut short with zeros, so the length is checked too. Pending sends are voided and not sent, as in a
restored copy, because a lost page may have held their cancellation. Other notes are dropped, since half of them
could disagree with the chain that is fetched again.

## A full disk

A failed commit leaves the engine's memory ahead of its store, so the device still stops. The page's server keeps its
port and token, says why, and opens the device again once a 256 KiB write succeeds. On a 4 MB tmpfs it was back within
4 s of the space being freed, with the two messages that had arrived meanwhile.

That run also corrected the advice to a sender. We had written "do not count on it having been saved", and the message
went a few seconds later: it had reached the disk before the commit that failed.
