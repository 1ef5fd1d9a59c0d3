# An order was signed with a patient whom its author had never seen

**Found by** an independent check by a model. A bed was tagged anew after a question, and the answer from `pipe` or `send` named the new patient.

**Cause.** The implied patient came from the title that the store held. Any command catches the store up.

**Fix.** It comes from the title as far as the author had read, so the send is refused. An author who has read nothing goes by the present one.
The first fix was only in the core, and the finder's script still showed the bug: what a command declares as seen passes over entries that are no messages. `send` and `pipe` now go by what was really read.

Two leads were mended with it. A reply in an untagged ward now names its question's patient. The longest text, which has no room to name one, goes without, still bound to the title's.

**Tests.** `RepeatsIT`, `ConditionsTest`, `VersionsTest`.
