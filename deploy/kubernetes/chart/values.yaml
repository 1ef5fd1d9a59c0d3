# 'chainmail cluster generate' writes these two from cluster.toml, into generated/helm/values.yaml.
image: ""
servers: []

# Names, kinds (node, witness, authority) or zones. If there are any, only those servers are installed.
only: []

imagePullSecrets: []

# The label that gives a machine's zone, and its value for each zone in cluster.toml that is
# called something else there, such as { a: eu-west-1a }.
zoneLabel: topology.kubernetes.io/zone
zones: {}

# Lets relay nodes share machines with the servers that check them. Whoever breaks into one such
# machine then controls both, so turn it on only for a trial.
shareMachines: false

# Each server has a Service of its own, to which its host in cluster.toml must lead.
service:
  type: LoadBalancer
  annotations: {}

# By job. "node" is for a node that stores, whether or not it also takes devices.
# There are no CPU limits, since throttling a server pauses every message on it.
# An empty storageClass is the default one. Neither it nor storage can be changed here later.
node:
  storage: 200Gi
  storageClass: ""
  javaOptions: -XX:MaxRAMPercentage=50 -XX:ErgoHeapSizeLimit=0
  resources: { requests: { cpu: 4, memory: 16Gi }, limits: { memory: 16Gi } }
  nodeSelector: {}
  tolerations: []
gateway:
  storage: 20Gi
  storageClass: ""
  javaOptions: -XX:MaxRAMPercentage=50 -XX:ErgoHeapSizeLimit=0
  resources: { requests: { cpu: 4, memory: 8Gi }, limits: { memory: 8Gi } }
  nodeSelector: {}
  tolerations: []
witness:
  storage: 50Gi
  storageClass: ""
  javaOptions: -XX:MaxRAMPercentage=50 -XX:ErgoHeapSizeLimit=0
  resources: { requests: { cpu: 2, memory: 8Gi }, limits: { memory: 8Gi } }
  nodeSelector: {}
  tolerations: []
authority:
  storage: 20Gi
  storageClass: ""
  javaOptions: -XX:MaxRAMPercentage=50 -XX:ErgoHeapSizeLimit=0
  resources: { requests: { cpu: 1, memory: 4Gi }, limits: { memory: 4Gi } }
  nodeSelector: {}
  tolerations: []
