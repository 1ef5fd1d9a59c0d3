# Devices were given the nodes' address of the authority

**Found by** an independent check by a model. Where the servers knew it by a name of their own network, no device could take a role, though the cluster was "Healthy".

**Cause.** A gateway passed on its own setting.

**Fix.** The authority tells each server what it advertises, and the server stores that and passes it on.

**Test.** `DirectoryTest`.
