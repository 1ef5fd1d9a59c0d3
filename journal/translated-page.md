# A page that the browser translates

**Problem.** With a translator on, the list kept "morphine 50 mg", unstruck, after two corrections. An independent check by a model found it.
lit updates the text node that it made, and a translator has by then put other nodes in its place.

| Option | Verdict |
|---|---|
| `translate="no"` on the page | Safe, but the page is only in English, and some staff need a translator. An extension may ignore it too |
| Make a new node for each changed value | Fails if the translator moves words from one node of a sentence to another, as word order requires |
| Translate only marked blocks, each replaced whole | Safe, but every warning, dialog and later view must be marked, or stays in English |
| Undo the translator's changes for each draw | Chosen |

`translation.js` records every change to the page that no draw made. A draw undoes them, so lit finds exactly the nodes that it left. Blocks that lit did not touch get their
translation back in the same task, so typing causes no flicker. The others show the original words until the translator comes round.

**Not tried.** A real translator, since those need their makers' servers. `TranslatedPageTest` has three stand-ins: one wraps text in `<font>`, one rewrites it in place, and one merges a sentence's nodes.

**Costs.** In a translated page, a selection of text can be lost at a draw. A translator may send the messages to its maker, and may mistranslate them. The manual says so.
