# A fleet on one machine: etcd, five servers, two frontends, a proxy and Prometheus.
# See docs/deployment.md.
#
#   make image && docker compose -f deploy/compose/compose.yaml up --detach
#
# Nodes speak plain text on a network of their own, and every published port is on loopback.

x-environment: &environment
  TAILCUT_STORE: etcd://etcd:2379
  TAILCUT_INSECURE: "true"
  TAILCUT_ALLOW_ETCD: ${TAILCUT_ALLOW_ETCD:-}
  TAILCUT_METRICS: 0.0.0.0:9100

x-node: &node
  image: ${TAILCUT_IMAGE:-tailcut}
  restart: unless-stopped
  depends_on: [etcd]
  environment: *environment
  read_only: true
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  tmpfs: ["/var/lib/tailcut/cache:uid=65532"]
  volumes: ["bundles:/var/lib/tailcut/bundles:ro"]

x-server: &server
  <<: *node
  environment:
    <<: *environment
    TAILCUT_LISTEN: 0.0.0.0:7000
    TAILCUT_LANES: 10

x-frontend: &frontend
  <<: *node
  command: frontend --http 0.0.0.0:8000 --grpc 0.0.0.0:8001 --deadline-ms ${DEADLINE_MS:-60}

services:
  etcd:
    image: ${ETCD_IMAGE:-quay.io/coreos/etcd:v3.6.18}
    restart: unless-stopped
    command: >
      etcd --data-dir /data --auto-compaction-retention 1h --log-level warn
      --listen-client-urls http://0.0.0.0:2379 --advertise-client-urls http://etcd:2379
    volumes: ["etcd:/data"]

  # Runs at each `up`, and deploys only at the first. Run it for any other command, as in `docker compose run --rm admin status`.
  admin:
    <<: *node
    restart: on-failure
    command: deploy /bundles/1 --if-new --bundle-store /var/lib/tailcut/bundles
    volumes:
      - bundles:/var/lib/tailcut/bundles
      - ${BUNDLES:-../../demo/bundles}:/bundles:ro

  # Each is its own rack and machine, which its host name stands for. A fence goes by that name.
  server-1: { <<: *server, hostname: server-1, command: "server --advertise server-1:7000" }
  server-2: { <<: *server, hostname: server-2, command: "server --advertise server-2:7000" }
  server-3: { <<: *server, hostname: server-3, command: "server --advertise server-3:7000" }
  server-4: { <<: *server, hostname: server-4, command: "server --advertise server-4:7000" }
  server-5: { <<: *server, hostname: server-5, command: "server --advertise server-5:7000" }

  frontend-1:
    <<: *frontend
    hostname: frontend-1
    ports: ["127.0.0.1:${HTTP_1:-8000}:8000", "127.0.0.1:${GRPC_1:-8001}:8001"]
  frontend-2:
    <<: *frontend
    hostname: frontend-2
    ports: ["127.0.0.1:${HTTP_2:-8010}:8000", "127.0.0.1:${GRPC_2:-8011}:8001"]

  # A caller's sidecar, which hides a frontend's freeze or death. It is published too, to try it.
  proxy:
    image: ${TAILCUT_IMAGE:-tailcut}
    restart: unless-stopped
    command: >
      proxy --frontends frontend-1:8000,frontend-2:8000
      --http 0.0.0.0:8000 --grpc 0.0.0.0:8001 --insecure
    read_only: true
    cap_drop: [ALL]
    security_opt: ["no-new-privileges:true"]
    ports: ["127.0.0.1:${PROXY_HTTP:-8020}:8000", "127.0.0.1:${PROXY_GRPC:-8021}:8001"]

  # Stands for your app, which shares the proxy's loopback: `docker compose run --rm caller`.
  caller:
    image: ${CALLER_IMAGE:-curlimages/curl}
    profiles: [caller]
    network_mode: service:proxy
    command: --silent --data-binary @/photo.jpg 127.0.0.1:8000/classify
    volumes: ["../../demo/photo.jpg:/photo.jpg:ro"]

  prometheus:
    image: ${PROMETHEUS_IMAGE:-prom/prometheus:v3.5.0}
    restart: unless-stopped
    command: --config.file /etc/prometheus/prometheus.yml --storage.tsdb.path /prometheus
    ports: ["127.0.0.1:${PROMETHEUS_PORT:-9090}:9090"]
    volumes:
      - ./prometheus.yml:/etc/prometheus/prometheus.yml:ro
      - ../monitoring/alerts.yml:/etc/prometheus/alerts.yml:ro
      - prometheus:/prometheus

volumes:
  bundles:
  etcd:
  prometheus:
