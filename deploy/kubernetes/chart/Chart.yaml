apiVersion: v2
name: chainmail
description: The servers of a Chainmail cluster, from its cluster.toml. See docs/kubernetes.md.
version: 0.7.0
kubeVersion: ">=1.27.0-0"
