# A notice named a chat as “”

**Found by.** Not recorded. It was fixed with other bugs, and got its test later.

**How it showed.** The notice that a change was not made began with the conversation's title, and a chat of two has none.

**Fix.** It says "your chat with" the colleague, or else gives the id (`Changes.nameOf`).

**Cost.** None.

**Test.** `SetbacksTest.aNoticeNamesAChatThatHasNoTitleByItsColleague`.
