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
| **Derive a key for each message, and commit to it** | Taken. A body grows by 24 bytes |

No usual cipher commits to its key, so without the hash a sender could make one body that reads one way for members
and another for an auditor. The nonce is part of the derivation, so a disclosed key does not even open the
same send sealed a second time.

Old and new bodies are told apart by eight fixed bytes where the old have a random nonce. We first meant to try
the new format and fall back, which needs no marker. But then one body can be valid in both, and the two
readings are back.

## What a new key costs

The first design was an HMAC for the key, a hash of the key, and AES-GCM. In 300-racer races that took opening from 7.9 CPU seconds to 18.5:
the JDK expands an AES key in Java, and GCM then needs powers of its hash key. These are CPU time and garbage for one message of
170 bytes, the best of six rounds on an AMD EPYC with AES and SHA instructions.

| Cipher, with a new key each time | ns | Bytes |
|---|---|---|
| The JDK's AES-GCM (with the same key, as in 0.1.0: 490 ns) | 800 | 1,980 |
| AES-GCM of Conscrypt / of Corretto, without associated data | 610 / 610 | 400 |
| ChaCha20-Poly1305 of the JDK / of Conscrypt | 930 / 660 | 2,540 / 390 |
| **The JDK's ChaCha20, and a hash of key and ciphertext** | 290 + 220 | 460 |

The hash of the key was needed anyway. Once it also covers the ciphertext, it refuses all that a tag would, so the tag went. Neither
says who wrote a body, since every member has the key: the signature does. The key is now one tagged SHA-256 of inputs of fixed length
(130 ns, against 420 for HMAC). Together that is about 650 ns where it was 1,370. In JavaScript libsodium's ChaCha20 takes 3.6 µs, and noble's AES-GCM took 10.

## Old bodies

They have no key of their own. Their epoch key is disclosed when nothing can land under it any more: the epoch
has closed, or it is from 0.1.0, under which no device seals now, and the exporter has caught up. Otherwise the
file holds the plaintext, the exporter signs the file, and `audit` marks those lines. An export of a range
will have to use that last form for old bodies.
