# A quotation kept a dose and lost its condition

**Found by** an independent check by a model, which tried [the last fix](bug-quotations-changed-the-meaning.md).

**How it showed.** In a long message, "Give 10 mg approx. every six hours, but only if she wakes." was quoted as "Give 10 mg approx. …". A next line that began "ONLY IF" was cut off too.

**Cause.** `Excerpt` guessed where a sentence ends. It was the fourth rule for what may be left out, and the fourth to be wrong. A right guess would not help: "Give 10 mg. Only if she wakes." is two sentences.

**Fix.** A text is quoted whole, or not at all. The guess and `Contrast` are deleted. The limit is 600 characters everywhere, where replies and the list had 280.

**Rejected.** Cutting only at a blank line, and keeping the sentences before the first numeral. A condition can follow a blank line, and a dose can be "two tablets".

**Cost.** A reply to a message of over 600 characters, or a search hit in one, shows only its patient and a pointer. Pressing it leads to the words.

**Test.** `ExcerptTest`, seeded, which failed first. `ContrastTest` went with its class: it let each version lose an end, which is no longer allowed.
