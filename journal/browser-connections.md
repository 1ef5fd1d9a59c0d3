# Browsers' connections

## The problem

A device read the server's name from its TLS certificate and signed that name to be admitted. A page cannot see a
certificate, a browser will not accept ours, and hospitals put a proxy that ends TLS before everything on port 443.

## Options

| Option | Why not |
|---|---|
| The server signs a nonce, and frames then go plain | Whoever ends TLS passes the handshake on and keeps the connection. At the authority it could swap its own keys into an enrolment, or revoke the user's devices. The relay tells devices where the authority is, so the relay could be that proxy |
| Sign the URL's host name as well | Stops the relay, but not the proxy. One proxy before relay and witness would also make them one party |
| TLS inside the WebSocket | A second TLS stack in a page that has 1.5 MB in all. Not built |
| Noise | Needs a library that compiles for the browser and has our pinned Ed25519 identities; we knew of none |
| **One HPKE box of fresh keys, signed, then AES-GCM with counters** | Taken. It uses only the primitives that a device already has, and costs one round trip and 16 bytes a frame |

The device's proof signs the hash of the whole greeting, so it is good on no other connection, and it travels sealed. The
challenge has another length than the one under pinned TLS, so neither passes as the other.

## What followed

- Since frames are sealed anyway, a server can take plain HTTP from a proxy or from loopback, and `up` needs no certificate.
- One port serves all three outer layers, told apart by the first byte and by SNI. A second port would have needed a
  second address for every node in the cluster's map. The page turns a usual address into a URL by a template.
- A close frame cannot be sealed. A proxy can say "revoked", so a browser wipes itself only on the authority's signature.
- The rule that no server class can reach a cipher had to go. The test now names the two classes that may decrypt, both
  of them for the server's own connection.
- A delivery to a browser is encrypted for that connection alone, as it would be by TLS, but takes the pipeline and not the shortcut.

## Invitations

A link carries only the invitation's 32-byte secret. The directory already held that secret's hash with the user and the
expiry, and the page knows the authority, so no format changed.
