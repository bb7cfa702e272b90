image:
  # Required: where you pushed the result of `make image`.
  repository: ""
  # The chart's appVersion if empty.
  tag: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

# Required, unless `etcd.enabled`: your etcd, as etcd://HOST:PORT,HOST:PORT[/CLUSTER].
# With certificates it must be 3.5.37, 3.6.18, 3.7.5 or a later release of its series.
store: ""

# An etcd of one member. The fleet serves on while it is down, but no pod can start, so run three
# members of your own for production.
etcd:
  # Makes a first install one command. Off, as one member has no spare. Turn it on for a trial.
  # Nothing was measured (journal 1522).
  enabled: false
  image: quay.io/coreos/etcd:v3.6.18
  secret: "" # with `security`'s secrets: ca.crt, tls.crt and tls.key
  storage: 8Gi
  storageClassName: ""
  resources:
    requests: { cpu: 200m, memory: 256Mi }
  nodeSelector: {}
  tolerations: []

# For every node. Put the bundle store's AWS_* variables here, or use the service account.
env: {}
envFrom: []
serviceAccountAnnotations: {}
# A claim that all nodes can read, mounted at /var/lib/tailcut/bundles, if you have no S3.
bundleClaim: ""

# The names of secrets; see docs/security.md. Set the first four, or `insecure`.
security:
  serverSecret: "" # ca.crt, tls.crt and tls.key
  frontendSecret: "" # the same
  edgeSecret: "" # tls.crt and tls.key, which clients see
  tokensSecret: "" # the file `tokens`
  operatorSecret: "" # only for `bundle`: ca.crt, tls.crt, tls.key and admin-token
  # Saves certificates, and the 40% more CPU that TLS and tokens cost a frontend. Off, as anyone in
  # the cluster could send queries. Use it only where you trust them all (journal 053).
  insecure: false

# What fails together. A group's queries go to k+1 different racks, so have at least that many.
rack:
  # A label of the node. If empty, each node is a rack.
  nodeLabel: ""
  # Reads that label and `zone.nodeLabel`. It needs `sh` and `kubectl`.
  image: alpine/kubectl:1.34.1

# Proxies prefer their zone's frontends, and frontends their zone's servers.
zone:
  enabled: true
  # If empty, the zone is the one that Kubernetes 1.35 and later give each pod. Before that release,
  # set it to topology.kubernetes.io/zone. The pods then get the right to read nodes.
  nodeLabel: ""

# Who may connect, beside the release's own pods. Each is a list of a NetworkPolicy's peers.
networkPolicy:
  enabled: true
  # To the frontends. If empty, anyone may.
  clientsFrom: []
  # To the metrics, which name your models and tenants.
  metricsFrom:
    - namespaceSelector: { matchLabels: { kubernetes.io/metadata.name: monitoring } }
  # To the metrics, the servers and the chart's etcd, as commands that run elsewhere need.
  operatorsFrom: []

server:
  # Those that the traffic needs, plus `frontend.spare`.
  replicas: 10
  # Instead of `replicas`. It needs an adapter that gives Kubernetes the servers' metrics.
  autoscaling:
    # Lets the fleet follow its traffic, a gain that was never measured. Off, as it needs that
    # adapter. Turn it on if you have one and your load varies (journal 113).
    enabled: false
    # For `helm template`: set it once no manifest that you have applied has `replicas`.
    replicasRemoved: false
    minReplicas: 5
    maxReplicas: 100
    # How busy the traffic may keep the servers that it needs. `frontend.spare` comes on top.
    load: 0.65
    # What the adapter calls the rate of tailcut_server_demand_seconds_total.
    metric: tailcut_server_demand
  # Queries that one server works on at once: its cores, or what its backend can hold.
  lanes: 2
  # Any other flags of `tailcut server`, as `inference-threads: 2`.
  flags: {}
  # A CPU limit freezes a pod for the rest of each 100 ms period, so the chart refuses one.
  resources:
    requests: { cpu: "2", memory: 512Mi }
    limits: { memory: 2Gi }
  # For updates and for evictions. Keep it well within the spare.
  maxUnavailable: 5%
  maxSurge: 5%
  nodeSelector: {}
  tolerations: []
  affinity: {}
  priorityClassName: ""
  runtimeClassName: ""
  podAnnotations: {}
  podLabels: {}
  # More of the pod's volumes, and where tailcut's container mounts them.
  volumes: []
  volumeMounts: []
  # A container that runs inference, such as Triton. See ../triton.yaml and docs/backends.md.
  backend: {}

frontend:
  replicas: 3
  # Takes the place of `replicas`, and needs an adapter, as the servers' does.
  autoscaling:
    # Lets the fleet follow its traffic, a gain that was never measured. Off, as it needs that
    # adapter. Turn it on if you have one and your load varies (journal 113).
    enabled: false
    # For `helm template`: set it once no manifest that you have applied has `replicas`.
    replicasRemoved: false
    minReplicas: 3
    maxReplicas: 50
    # How busy the traffic may keep the frontends. Beyond a half, bursts begin to queue.
    load: 0.5
    # What the adapter calls the rate of tailcut_frontend_demand_seconds_total.
    metric: tailcut_frontend_demand
  deadlineMs: 60
  spare: 0.25
  # How long a frontend goes on answering after it is told to stop. It must be longer than your
  # load balancer and your clients' DNS take to forget it. Kubernetes' DNS caches for 30 s.
  drainSeconds: 40
  # Any other flags of `tailcut frontend`, as `policy: resend`.
  flags: {}
  resources:
    requests: { cpu: "1", memory: 256Mi }
    # The most that clients can make it use: 512 MiB, and three times `max-heif-mb`.
    limits: { memory: 3Gi }
  maxUnavailable: 1
  maxSurge: 25%
  nodeSelector: {}
  tolerations: []
  affinity: {}
  priorityClassName: ""
  runtimeClassName: ""
  podAnnotations: {}
  podLabels: {}
  # More of the pod's volumes, and where tailcut's container mounts them.
  volumes: []
  volumeMounts: []
  serviceType: ClusterIP
  serviceAnnotations: {}

# Your app, with `tailcut proxy` as its sidecar, so that a frontend's fault costs it nothing. For a
# Deployment of your own, copy the sidecar from `helm template`. See docs/client.md.
caller:
  # None, and there is no such Deployment. They find tailcut at 127.0.0.1, on the ports below.
  containers: []
  replicas: 1
  proxy:
    httpPort: 8000
    grpcPort: 8001
    # A secret whose ca.crt signed `security.edgeSecret`.
    caSecret: ""
    # The app starts only once the proxy has reached a frontend.
    waitForFrontends: true
    # Any other flags of `tailcut proxy`.
    flags: {}
    resources:
      requests: { cpu: 200m, memory: 32Mi }
      limits: { memory: 512Mi }

# A bundle to deploy and roll out. A Job does that whenever `version` or `attempt` changes.
bundle:
  # Where it is, as a pod's volume: { persistentVolumeClaim: { claimName: models } }, for one.
  volume: {}
  # Its folder in that volume.
  path: .
  # As its manifest names them.
  model: ""
  version: ""
  # Raise this to try again a version that was rolled back, or whose rollout failed.
  attempt: 1
  # Where nodes fetch it from, as s3://BUCKET/PREFIX. If empty, `bundleClaim`.
  store: ""
  # Any flags of `tailcut deploy`, as `answers-timeout-s: 1200`.
  deployFlags: {}
  # `deploy` loads one copy of the model, and runs it for its known answers.
  resources:
    requests: { cpu: 1, memory: 1Gi }
  # Any flags of `tailcut rollout start`, as `hold-s: 300`.
  rolloutFlags: {}
  # The Job writes to the bundle store, which nodes need only read.
  serviceAccountAnnotations: {}
  envFrom: []
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}

# For the Prometheus Operator. Pods carry prometheus.io/* annotations either way.
podMonitor:
  # Has the Operator scrape every node. Off, as the chart would not install without its resource
  # types. Turn it on if you run it. Nothing was measured, and it has no journal entry.
  enabled: false
  labels: {}
