# One change of members in 92 never finished

**Found by** `bench workloads/hot-churn.json`, in two runs of three. An independent check by a model traced it to two causes, each with its own fix and test:
[a refusal](bug-157-readding-refuses-the-removal.md) that `bench` showed as "never", and [real starvation](bug-156-removal-starves.md).
