# A shared PC's crash took the last minute of unsent text

**Found by.** An independent check by a model, on real processes.

**How it showed.** Chromium was killed. A waiting "stop heparin" was gone with no warning, and a dose that had been sent again and saved showed as "Not sent", and was then posted twice.

**Cause.** The sealed text rested in localStorage alone. While someone types, Chromium writes that to disk about once a minute.

**Fix.** Each change is also written to IndexedDB, synced, with a count of changes. Before the worker starts, the newer of the two replaces the other.

**Not taken.** IndexedDB alone, since a reload can cut its write short.

**Test.** `SharedPcTest.unsentTextOutlastsACrashThatTakesTheLatestOfLocalStorage`, which failed first. `SignInScreensTest` now allows the count after a sign-out, and reads the copy too.

**Cost.** A synced write for each change of unsent text at a shared PC, which was not measured. Sending does not wait for it, so a crash within that write still loses that change.
