# A correction that could not be read left the old dose standing

**Seen.** A `post/` payload that the reader could not parse was "not text". The order that it corrected stood unmarked, and nothing said that it might be urgent.

**Cause.** `Corrections.isIllegible` listed the ways in which a message may hide a correction: no key, or erased. It missed a post that
decrypts and does not parse, and a body that does not decrypt.

**Fix.** It now names the one case that is legible. A program's own types count as legible, or each would put all that a bot had written in doubt.

**Also found.** A reader added a kept file to a correction by encoding it again, which throws if the correction is already of the largest size. It now keeps the parsed content.

**Tests.** `AnnotationsTest`, `FormsIT`, `LaterPostsTest`.
