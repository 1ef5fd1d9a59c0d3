# An image and a Helm chart

## The problem

Hospitals that run everything on Kubernetes had no way to install Chainmail. No container engine or registry was at hand, and the ordinary build must not come to need one.

## Choices

The options that lost were weighed on paper, and not built.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Where the image is built | A Maven file of its own inside the release, `deploy/image` | A module or profile of the project | The build and the suite stay as they were. A hospital can put the very files that were released on its own base image, with no clone |
| The base | A required setting | Jib's default | That would contact a registry unasked, and nobody could test it here |
| Workloads | A StatefulSet for each server | One for each kind | `cluster.toml` says which zone a server is in, and replicas are placed by that. A spread constraint gives each zone a pod, but not a particular pod, so two replicas could share a zone while the file says otherwise |
| Restarts | `OnDelete`, and a script that evicts in turn | Rolling updates | Nine sets would all restart at once. The order also spans kinds, and `cluster status --settled` knows more than any one pod |
| Who admits pods | `cluster apply` on the operator's computer | A Job | A Job needs the operator's key and the authority's key in Secrets. Devices must reach every server anyway, so the operator can |
| Settings | Written whole into the values by `cluster generate` | Templated in the chart | The rules would be written twice, and the servers' own parsers already check these |
| Readiness | A new path, `/caught-up` | `/ready` | A node is ready once it can serve devices, which needs none of its own replicas. A disruption budget would then let a drain stop the next node, and with it the shard |

## What the trial showed

`lab/kubernetes/trial` has the steps, and [the manual](../docs/kubernetes.md#what-was-tested) the result and what was not tried.

**`/caught-up` is needed.** The three nodes were polled ten times a second through the evictions, the roll and a new volume. In 29 samples a node was ready while its replicas had yet to catch up, even with an almost empty store.

**A wrong guess:** that two machines in a zone are enough, one for the relay and one for the witness and the authority. The real scheduler spread the last two over both, and two of three nodes then had nowhere to go. The manual asks for three.

## The journal leaves the archive

The manual links to the journal in about a hundred places, and the repository has no public address to point them at. Deleting the links would lose them for those who read a clone.
So packaging turns each into its words and the file's path. `ArchiveIT` follows the links in both forms.

The list of components is two files. CycloneDX's Maven plugin cannot see npm's packages, and `npm sbom` cannot see TeaVM's class library.
