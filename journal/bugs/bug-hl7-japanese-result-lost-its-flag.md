# A Japanese result lost its critical flag

**Found by** an independent check by a model. With `~ISO IR87`, a kanji's bytes were taken for separators. Four of the standard's other names were refused.

**Cause.** Only the first repeat of MSH-18 was read, as if it were a name of Java.

**Fix.** `Encodings` has the names of table 0211. A switch of encoding that MSH-18 does not name is refused. [The design](../hl7-what-stands.md) has the rest.

**Test.** `Hl7MessageTest`.
