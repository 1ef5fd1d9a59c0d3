# Pinning an offline root key

## Problem

The authority's key cannot be replaced (`StolenAuthorityKeyTest`). A root key could sign a successor, but only for devices that pinned it before the theft. So the pin was built first, and the [succession](key-succession.md) later.

## How it reaches devices

| Option | |
|---|---|
| In `TrustAnchor` | The anchor's hash starts every directory file and is the fingerprint that people compare. Present devices would still need another way |
| A new decree | A new form for every release to agree on, and a relay could withhold it unseen |
| **An item of the revocation list** | Chosen. Its 32-byte id holds the public key itself. It cannot be hidden, is handed back after a restore, and 0.4.0 already stores it, so it needs no feature level |

The list alone is no pin. A thief can sign a list that puts his root first, and a device takes its order as it would after a restore (`RevocationsTest`). So devices and servers copy the first root that they learn to a place that nothing overwrites.

The key is made on the operator's computer, and written before it is named. The command can so be repeated after any failure.

## Left

- A device that is enrolled by a thief pins the thief's root. Invitations should carry it once a succession exists.
- The authority's six other secrets are still derived from its key. Storing them apart now would change the key file that 0.4.0 must still read, and add a file to back up. The old key is at hand during a succession, which can derive and store them then. That does not cover a key that is lost.
- A damaged device store was rebuilt without its pin, [until that was kept apart](bugs/bug-damaged-store-forgets-the-root.md).
