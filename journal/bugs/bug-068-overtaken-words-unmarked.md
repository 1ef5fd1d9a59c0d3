# Words that waited for a file landed after their author's later ones, unmarked

**Found by** a review of the page by a model.

**How it showed.** "give X" with a large photo, then "ignore that". The order to give landed second, dated at the upload's end.

**Cause.** Such a message entered the outbox only once its file was saved, and an author's own messages never crossed.

**Fix.** It keeps the time of Send, and declares her later messages as skipped. So it is crossed for every reader, 0.3.0 included, and the page
quotes what she wrote afterwards. A strict one may skip its author's own entries, and nobody else's.

A message that lands after her later words from another device, as after an outage, is found by each reader from the dates (`Message.overtakenBy`).

**Set aside.** Holding later words behind the file would keep "stop" waiting for an upload. Comparing the dates of one device would mark messages falsely
whenever a device corrects its clock.

**Tests.** `UploadsTest.wordsThatLandAfterTheirAuthorsLaterOnesAreMarkedAndKeepTheirTime`, `OrdersTest` and `VersionsTest`.

**Cost.** The file's message waits until those later words are settled.
