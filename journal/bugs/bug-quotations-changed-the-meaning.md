# A quotation said something else than its message

**Found by** independent checks by a model. A quotation lost its "Do NOT give". A search hit showed 0.25mg as "…5mg".
A correction's quotation put one bed's drugs after another bed's name.

**Cause.** `Excerpt` and `Contrast` guessed which earlier words could go. Two earlier fixes had each improved the guess. No guess is safe, since a heading any distance back can govern a dose.

**Fix.** A quotation starts where its message does. It is whole if it fits, or else ends with a sentence, or else only points to the message.
Two versions lose only an end that they share. The list wraps its words and shows the first line, since a browser's own ellipsis cuts inside a number.
The word-by-word comparison, and its library, are gone.

**Cost.** A hit more than 600 characters into a note says that its words are further on, and pressing it scrolls to them. A change that far in is not quoted.

**Tests.** `ExcerptTest` and `ContrastTest`, both seeded, and `QuotingTest`.

**Left.** Where a sentence ends was still a guess, which [the next fix](bug-quotation-lost-its-condition.md) removed.
