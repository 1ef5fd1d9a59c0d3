# The help gave the wrong default for a role's patience

**Found by** an independent check by a model, with no script. `authority role --patience` said "Default: 300", but a role that exists keeps its own.

**Fix.** The help says so since `264a4a9e`. It has no test.
