# A shared PC kept a typed title on its disk

**Found by** an independent check by a model. The title of a new ward, which named a patient, was in the browser's session files after signing out, and the user's name was in its history.

**Cause.** A browser saves what is typed into a field, unless the field has `autocomplete="off"`. The composer had it, and seven fields in dialogs did not. A browser also keeps each page's title.

**Fix.** Every text field has it. At a shared PC the tab's title has no name.

**Test.** `SharedPcTest.theBrowserIsGivenNoNameAndNoFieldToSave`.

**Cost.** None.
