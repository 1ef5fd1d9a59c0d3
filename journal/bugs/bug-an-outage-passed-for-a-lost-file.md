# An outage of the files' bucket passed for a lost file

An independent check by a model saw `records extract` leave out a held ward's files and exit with 0. In a restored ward, a reader was told NOT_FOUND.

The device did not tell "there is none" from "I cannot say". An extract counted any failure as a missing file, and a reader got only the last part's answer. Now only `NotFound`, from every part, means that a file is gone. An extract fails for any other cause.

The tests are `BucketFilesTest.inARestoredWard…` and `anExtractFails…`.
