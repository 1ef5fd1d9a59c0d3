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
| The JDK's ChaCha20-Poly1305 | 1,015 | 2,510 |
| Corretto's AES-GCM, which is for Linux only | 1,120 | 400 |
| Conscrypt's AES-GCM | 655 | 550 |
| **Conscrypt's ChaCha20-Poly1305** | 735 | 540 |
| The JDK's bare ChaCha20, and SHA-256 of key and ciphertext for both tag and commitment | 290 + 220 | 460 |

Of Conscrypt's two, ChaCha20 was taken for browsers, where libsodium has it in WebAssembly and AES-GCM is JavaScript. The HMAC's input was
also cut to one block: the device and the nonce, with the rest left to the associated data.

The last row was built (`01e02b7e`), with one SHA-256 for the key too, and halved the whole cost. It was taken out again. It was an AEAD
and a key derivation of our own, to save a hundredth of a delivery's cost. It had a flaw as well, which shows the risk: its hash left out the
sender, so a disclosed key also opened a copy of the body that another member had posted.

## Old bodies

They have no key of their own. Their epoch key is disclosed when nothing can land under it any more: the epoch
has closed, or it is from 0.1.0, under which no device seals now, and the exporter has caught up. Otherwise the
file holds the plaintext, the exporter signs the file, and `audit` marks those lines. An export of a range
will have to use that last form for old bodies.
