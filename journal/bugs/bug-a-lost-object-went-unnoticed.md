# A lost object went unnoticed until somebody opened its file

We knew of this from the start. By then, any copy of the bucket may have expired.

Each leader now goes round the chunks that messages cite, and lists their folders. Going by the log's names would raise false alarms, since a name is logged before its object is written.
Reading every object was rejected for its traffic, so one that is altered still shows only when it is opened.

The test is `BucketFilesTest.aLostObjectIsReported…`.
