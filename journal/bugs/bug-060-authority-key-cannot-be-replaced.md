# The authority's key cannot be replaced after a theft

**Found by.** The authors, as a limit of the design. It is now [mended](../key-succession.md), and `StolenAuthorityKeyTest` passes. The rest of this entry is from before.

**Cause.** That key is all that a device, a server or an export trusts. It signs certificates, revocations and the TLS certificates of every server.

**What was considered.**

| Idea | Why it does not work |
|---|---|
| The old key signs the next | The thief can do the same, and first. A device cannot tell the two apart, and the thief would then lock the hospital out |
| An operator, or the witness, vouches for the next | The thief can certify operators and witnesses |
| Believe only what the directory lists | Nodes already admit only listed devices. But the thief can pass for the authority to a node, or for a server that hands a lost branch back |
| A second key, kept offline, that names the first | It works only for devices that pinned it before the theft. Every existing device would have to enrol again, which is what a new authority costs today. Every verifier would also need a rule for what the old key had signed in time. That is a new feature |

So after a theft each device needs a new anchor from outside the system, and an invitation is how it gets one.

**What limits the harm.** The key decrypts nothing. It is encrypted at rest, and a device that is enrolled with it is announced to that user's others.
The manual now says to stop the old cluster, since members would go on giving keys to the thief's devices there.

## What a succession still needs

Devices and servers now pin a root key. Reading the code for the next step, which was not built, found that naming a new key is the small part. The large one is saying which of the old key's statements stand.

- `Trust.authoritySigned` is the one place to say it. A set of the old statements, signed by the root, would need no proofs in entries. It takes about 12 bytes for each certificate ever issued, on every device.
- **Two kinds of statement are recorded nowhere:** sign-ins at shared PCs, and countersigned datings. No set can hold them, and history needs the first. Accepting them all lets the thief sign in as anyone who has a spare key.
  So either every spare key is retired at the succession, or each chain records the succession and takes no old sign-in after that entry.
- The anchor's hash starts the directory's file and names the hospital in its bucket, so the first anchor must stay the hospital's name.
- Replicas run the chain's rules, so they must change their trust at one position of the log.

A succession that only shuts the thief out of honest servers would be much less work. It was left, since it would protect nobody from a thief whom the relay helps.
