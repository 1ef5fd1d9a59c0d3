# A share that hung was called healthy

Found by an independent check by a model. Only calls that returned were counted, and each hung read held one of the threads that carry all of a node's short tasks.

Calls to a folder now run on 64 threads of their own, and fail after 20 s, or five minutes for a listing. The status tells of a call for as long as it hangs, since other calls may succeed meanwhile.

The test is `OwnedBucketTest.aCallThatHangs…`.
