# Urgent words were held back by a refused file, while the other files went

**Found by** a review of the page by a model.

**Cause.** The words travel with the first file. When that was refused, the page could only try it again or discard it.

**Fix.** The other files stop too, since they would arrive without their words. The refused message offers *Send without the file* and *Edit*.
The words do not go by themselves, because they may make no sense without the file.

**Test.** `UploadsTest.filesDoNotGoWithoutTheirWordsAndTheWordsCanGoAlone`.

**Cost.** The other files must be sent again.
