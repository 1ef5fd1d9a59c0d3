# A full folder was never emptied once its nodes had restarted

**Found by** an independent check by a model. Erased objects stayed, so files were refused for good.

**Cause.** A node deletes only while it can leave its mark. A full folder let an existing mark be changed, but each run has a new one. A start also wrote the bucket's label again.

**Fix.** Marks may always use the reserve, and a label is written only if there is none.

**Left.** An S3 quota that refuses every write stops deletions too, until it is raised. `BucketFilesTest.anErasedFileLeaves…` shows that, and no fix was tried. A node that has just started cannot leave the mark by which it tells the bucket from a copy.

**Test.** `BucketTest.nodesThatStartOnAFullFolderCanMakeRoom`.

**The backup too.** Another such check found that a full backup folder let nothing expire, since reading its clock is a write. That object may now use the reserve (`BucketTest.aFullFolderStillTells…`).
