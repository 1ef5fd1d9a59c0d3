# "Pending" with status F or C struck out a value

**Found by** an independent check by a model. A potassium of 6.9 went when the sodium was corrected.

**Cause.** Only its status could make a line pending.

**Fix.** In a corrected report, words after a number only put it in doubt, in any language. A withdrawal and `""` still strike it out. After a finding that is no number, nothing but the words tells "Pending" from "Absent", so the usual English ones are listed. The list can only turn a strike into a doubt. Among lines that nothing tells apart, a pending one keeps the result in its place from being struck out by the others.

**Wrong guess.** The first version treated such words as naming the number only perhaps. If they replaced a line beside it, the number then stood unmarked. Comparing the old and new code on 6,000 random orders showed that, and `wordsThatMayBeForEitherOfTwoSamplesLeaveBothInDoubt` keeps it out.

**Cost.** A number that is really corrected to words, such as "Haemolysed", stays in doubt beside them.

**Left.** Other words for pending, after a finding that is no number or in a report that corrects nothing (`pending-replaces-a-value.py`). Doubting every such change would leave each corrected organism and each finished culture in doubt.

**Test.** `DoubtByDefaultTest.whatIsOnlyPendingStrikesOutNothingAndTheResultThatFollowsEndsTheDoubt`. `otherWordsStillReplace` guards the other side.
