# A ward that was tagged with a patient got no results

**Found by.** The project's own review. It was a known issue.

**How it showed.** A route named a ward by title. An admin tagged that with a patient, and every result for it got AR.

**Cause.** A tag is the end of the title, so the title no longer matched. A route by id went on, but its results named no patient, and so stood under the tag of another.

**Fix.** The listener notes which conversation a title led to, and follows that one through a tag. In a tagged conversation each result is tagged with its own patient. One that has no tag is refused if the conversation gets one before it leaves, and is sent again.

**Not taken.** Matching any title that has the ward's name and a tag: one patient's own chat can have that. So a ward that was tagged before the listener first saw it stops the command at its start, with the cause.

**Cost.** One note for each route by title.

**Test.** `Hl7IT.aWardThatIsTaggedWithAPatientGetsEachResultUnderItsOwn`.
