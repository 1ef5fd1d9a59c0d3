# A key for each message

## The problem

`export --keys` listed the epoch keys. The open epoch's key went on opening every message for up to a week
after the file was handed over. A range of dates could not be exported at all: one key leads back through all
of history.

## Options

| Option | Why not |
|---|---|
| Close the epoch before each export | Only an admin can, and not offline or in a frozen conversation. It does nothing for ranges |
| Put the plaintext in the file | It is then the exporter's word, and no longer the sender's signature |
| Disclose GCM's keystream and hash key | The tag does not bind the keystream, so any text can be claimed |
| **Derive a key for each message, and commit to it** | Taken. A body grows by 40 bytes |

GCM does not commit to its key, so without the hash a sender could make one body that reads one way for members
and another for an auditor. The nonce is part of the derivation, so a disclosed key does not even open the
same send sealed a second time.

Old and new bodies are told apart by eight fixed bytes where the old have a random nonce. We first meant to try
the new format and fall back, which needs no marker. But then one body can be valid in both, and the two
readings are back.

## Old bodies

They have no key of their own. Their epoch key is disclosed when nothing can land under it any more: the epoch
has closed, or it is from 0.1.0, under which no device seals now, and the exporter has caught up. Otherwise the
file holds the plaintext, the exporter signs the file, and `audit` marks those lines. An export of a range
will have to use that last form for old bodies.
