# A restored ward was listed more than once

**Found by** a review of the page by a model.

**How it showed.** The list had a twin with no messages, or lines from before the restore with false unread counts.

**Cause and fix.** Each part had its own line, and a founding was listed before it had landed. See [the page and the parts of a ward](bug-074-page-stays-on-old-part.md).

**Test.** `RestoredPageTest`, which does not stage a founding that loses its race.
