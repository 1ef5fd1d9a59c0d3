# A shared PC with a slow clock refused a sign-in

**Found by.** An independent check by a model, on real processes.

**How it showed.** Its clock was two hours slow. Someone whose locked sign-in had just run out was told to sign in again, each time that she tried.

**Cause.** The PC judged by its own clock that the sign-in could be unlocked, and took the authority's refusal as final.

**Fix.** On that refusal it asks for a new sign-in.

**Test.** None in the suite, which cannot move a real authority's clock. The finder's script moves it with libfaketime, and now passes.

**Cost.** One more connection in that case.
