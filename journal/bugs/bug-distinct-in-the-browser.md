# `distinct()` let repeats through in the browser

**Found by.** A team call from a browser that was itself the device. *Who is coming* took two roles' identical words for different ones. The page's test had passed, since its device runs on a JVM.

**Cause.** TeaVM's `distinct()` starts a new set whenever its source pauses, as those of `flatMap` and `concat` do. The device has about ten such uses, some in the code for rosters and keys. We did not work out what a repeat did in each.

**Fix.** `SimpleStreamImplPatch` keeps one set for the whole stream.

**Test.** Two lines in `CollectionStories`, which `InBrowsersTest` compares with a JVM's.
