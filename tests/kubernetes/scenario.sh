#!/bin/bash
# What `run` does inside the cluster. It ends at the first step that fails, or in which a query does.
set -euo pipefail
. "$HERE/common.sh"
CHART=$REPO/deploy/helm/tailcut LOAD=$WORK/log/queries TOOLS=local.test/tools:$CGROUP
# Helm would keep ten revisions, and the rollbacks need the first.
export HELM_MAX_HISTORY=0

k() { kubectl --namespace "$HELM_NAMESPACE" "$@"; }
pods() { k get pods -l "app.kubernetes.io/component=$1" --no-headers | awk '$3 == "Running" { print $1 }'; }
pod() { pods "$1" | sed -n 1p; }
pid_of() { # POD: its first container's process
    local id; id=$(k get pod "$1" -o 'jsonpath={.status.containerStatuses[0].containerID}')
    ctr tasks list | awk -v id="${id#*//}" '$1 == id { print $2 }'
}
order() { k exec "$(pod frontend)" -- tailcut "$@" "--admin-token=$(cat certs/admin-token)"; }
status() { k exec "$(pod frontend)" -- tailcut status "$@"; }
waiting() { helm "$@" --wait --wait-for-jobs --timeout "${TIMEOUT:-240s}"; }
upgrade() { waiting upgrade tailcut "$CHART" --reuse-values "$@"; }
settle() { for role in server frontend; do k rollout status deploy/tailcut-$role --timeout 240s; done; }
replicas() { k get "deploy/tailcut-$1" -o 'jsonpath={.spec.replicas}'; }
serves() { # VERSION: all clients get it and no other, for a second
    local from; from=$(wc -l < "$LOAD"); sleep 2
    [ "$(tail -n +$((from + 10)) "$LOAD" | cut -d' ' -f2- | sort -u)" = "version $1" ]
}

describe_failure() {
    tail -n 30 "$WORK/log/steps"
    k get pods,jobs
    k get events --field-selector type=Warning | tail
    for it in $(k get pods -o name); do k logs "$it" --all-containers --prefix >> "$WORK/log/pods" 2>&1 || true; done
    k logs -l 'app.kubernetes.io/component in (bundle,test)' --all-containers --tail 8 || true
}
trap '[ $? = 0 ] || describe_failure' EXIT

step() { # TITLE COMMAND...: no query may fail meanwhile, of the clients that match CLIENTS
    local began=$SECONDS from=1 counts
    echo "== $1" | tee -a "$WORK/log/steps"
    [ ! -f "$LOAD" ] || from=$(($(wc -l < "$LOAD") + 1))
    "${@:2}" >> "$WORK/log/steps" 2>&1
    if [ -f "$LOAD" ]; then
        sleep 2
        counts=$(tail -n +$from "$LOAD" | sort | uniq -c)
        echo "$counts"
        [ "$(grep -cE "^ *[0-9]+ (${CLIENTS:-fresh|kept|proxy}) FAILED" <<< "$counts")" = 0 ]
        for client in fresh kept proxy; do grep -q " $client version" <<< "$counts"; done
    fi
    echo "   $((SECONDS - began)) s"
}

volume() { # NAME MODE [CLAIM]: a folder of the node
    local name=$HELM_NAMESPACE-$1
    install -d -o 65532 -g 65532 "$WORK/volumes/$name"
    k apply -f - <<END
{ apiVersion: v1, kind: PersistentVolume, metadata: { name: $name },
  spec: { capacity: { storage: 8Gi }, accessModes: [$2], hostPath: { path: $WORK/volumes/$name },
    claimRef: { namespace: $HELM_NAMESPACE, name: ${3:-$1} } } }
END
    [ $# = 3 ] || k apply -f - <<END
{ apiVersion: v1, kind: PersistentVolumeClaim, metadata: { name: $1 },
  spec: { volumeName: $name, accessModes: [$2], resources: { requests: { storage: 1Gi } } } }
END
}

prepare() {
    kubectl create namespace "$HELM_NAMESPACE"
    kubectl label namespace "$HELM_NAMESPACE" pod-security.kubernetes.io/enforce=restricted
    volume etcd ReadWriteOnce data-tailcut-etcd-0
    volume bundles ReadWriteMany
    volume models ReadWriteMany
    cp -r "$REPO"/demo/bundles/{1,2} "$WORK/volumes/$HELM_NAMESPACE-models"
    cat > values.yaml <<END
image: { repository: local.test/tailcut, tag: $CGROUP }
etcd: { enabled: true, image: "$TOOLS" }
rack: { image: "$TOOLS" }
bundleClaim: bundles
server: { replicas: 5, maxSurge: 40%, resources: { requests: { cpu: 10m } } }
# The deadline is long, so that a busy machine fails no query.
frontend: { replicas: 2, deadlineMs: 3000, resources: { requests: { cpu: 10m } } }
bundle:
  { volume: { persistentVolumeClaim: { claimName: models } }, path: "1", model: fashion, version: "1",
    rolloutFlags: { hold-s: 300 }, resources: { requests: { cpu: 10m } } }
END
}

install_in_one_command() {
    prepare
    waiting install tailcut "$CHART" -f values.yaml --set security.insecure=true,server.replicas=1,frontend.replicas=1,frontend.drainSeconds=0
    helm test tailcut --logs
    k scale deploy/tailcut-server --replicas 0
    wait_for 60 eval '[ -z "$(k get pods -l app.kubernetes.io/component=server -o name)" ]'
    if helm test tailcut; then return 1; fi
    helm uninstall tailcut --wait
}

guide() { awk -v n="$1" '/^```sh/ { on = ++seen == n; next } /^```/ { on = 0 } on' "$REPO/docs/security.md"; }

install_securely() {
    prepare
    kubectl label node node0 topology.kubernetes.io/zone=zone-a example.com/rack=rack-7
    mkdir certs
    (
        cd certs
        ETCD_NAMES=DNS:tailcut-etcd.secure.svc,IP:127.0.0.1 FRONTEND_NAMES=DNS:tailcut-frontend.secure.svc,DNS:tailcut-each.secure.svc
        eval "$(guide 1; guide 2)"
        for name in server frontend edge etcd; do k create secret generic tailcut-$name --from-file $name/; done
        k create secret generic tailcut-tokens --from-file tokens
        k create secret generic tailcut-operator --from-file operator/ --from-file admin-token
        k create secret generic tailcut-ca --from-file ca.crt
    )
    cat > secure.yaml <<END
security: { serverSecret: tailcut-server, frontendSecret: tailcut-frontend, edgeSecret: tailcut-edge,
  tokensSecret: tailcut-tokens, operatorSecret: tailcut-operator }
etcd: { secret: tailcut-etcd }
env: { TAILCUT_ALLOW_ETCD: "$(etcd --version | awk 'NR == 1 { print $3 }')" }
zone: { nodeLabel: topology.kubernetes.io/zone }
rack: { nodeLabel: example.com/rack }
caller:
  proxy: { caSecret: tailcut-ca }
  containers:
    - { name: app, image: "$TOOLS", command: [sh, -c, "trap exit TERM; sleep 9999999 & wait"],
        securityContext: { runAsNonRoot: true, runAsUser: 65532, allowPrivilegeEscalation: false,
          capabilities: { drop: [ALL] }, seccompProfile: { type: RuntimeDefault } } }
END
    helm install tailcut "$CHART" -f values.yaml -f secure.yaml
    k rollout status statefulset/tailcut-etcd --timeout 120s
    (cd certs; ETCDCTL_ENDPOINTS=https://127.0.0.1:2379 nsenter --net --target "$(pid_of tailcut-etcd-0)" bash -ec "$(guide 4)")
    k rollout status deploy/tailcut-caller --timeout 240s
    nsenter --net --target "$(pid_of "$(pod caller)")" python3 "$HERE/load.py" "$LOAD" "$REPO/demo/photo.jpg" \
        "$(k get service tailcut-frontend -o 'jsonpath={.spec.clusterIP}')" tailcut-frontend.secure.svc \
        certs/ca.crt "$(awk 'NR == 1 { print $2 }' certs/tokens)" &
    settle
    helm test tailcut --logs
    [ "$(status --nodes | grep -c 'zone-a$')" = 7 ]
    [ "$(status --nodes | grep -c rack-7)" = 5 ]
    curl --silent --fail "$(k get pod "$(pod caller)" -o 'jsonpath={.status.podIP}'):9101/metrics" | grep tailcut_proxy_
}

move_to() { upgrade --set-string "bundle.path=$1,bundle.version=$1" --set bundle.rolloutFlags.hold-s=2 "${@:2}"; serves "$1"; }

# Revision 1 holds a canary for longer than this waits.
roll_back() { TIMEOUT=120s waiting rollback tailcut 1; serves 1; }

fail_and_try_again() {
    mv "$WORK"/volumes/secure-models/{2,hidden}
    if TIMEOUT=10s upgrade --set-string bundle.path=2,bundle.version=2 --set bundle.rolloutFlags.hold-s=2; then return 1; fi
    wait_for 60 eval 'k get jobs -o "jsonpath={.items[*].status.failed}" | grep "[1-9]"'
    local failed; failed=$(k get jobs -o name)
    mv "$WORK"/volumes/secure-models/{hidden,2}
    move_to 2
    [ "$(k get jobs -o name)" != "$failed" ]
}

fail_to_roll_back_and_try_again() {
    mv "$WORK"/volumes/secure-models/{1,hidden}
    if TIMEOUT=10s waiting rollback tailcut 1; then return 1; fi
    local job; job=$(k get jobs --field-selector status.successful=0 -o name)
    # This stands for the hour in which it would use up its retries.
    k patch "$job" --patch '{"spec": {"activeDeadlineSeconds": 1}}'
    k wait --for=condition=Failed "$job" --timeout 60s
    mv "$WORK"/volumes/secure-models/{hidden,1}
    serves 2
    roll_back
}

keep_what_was_rolled_back() { order rollout rollback; upgrade --set env.TZ=UTC; serves 1; }

# The worst moment for a proxy is just after DNS has begun to cache the frontends' addresses.
restart_frontends() {
    ttl() { python3 - <<END
import socket
name = b"".join(bytes([len(it)]) + it for it in b"tailcut-each.secure.svc.cluster.local.".split(b"."))
dns = socket.socket(type=socket.SOCK_DGRAM)
dns.settimeout(2)
dns.sendto(bytes.fromhex("000101000001000000000000") + name + bytes.fromhex("00010001"), ("$NODE_IP", 53))
print(int.from_bytes(dns.recv(4096)[-10:-6], "big"))
END
    }
    wait_for 60 eval '[ "$(ttl)" -ge 28 ]'
    k rollout restart deploy/tailcut-frontend
    settle
    wait_for 120 eval '[ "$(k get pods -l app.kubernetes.io/component=frontend -o name | wc -l)" = 2 ]'
}

scale() { upgrade --set "server.replicas=$1,frontend.replicas=$2"; }

lose() { # SIGNAL ROLE: with STOP, as when a node is lost, a pod says no goodbye and its name never returns
    local name; name=$(pod "$2")
    kill "-$1" "$(pid_of "$name")"
    [ "$1" != STOP ] || k delete pod "$name" --force --grace-period=0
    sleep 15
    settle
}

lose_etcd() { k delete pod tailcut-etcd-0; k rollout status statefulset/tailcut-etcd --timeout 120s; wait_for 60 status --check; }

begin_autoscaling() {
    upgrade --set server.autoscaling.enabled=true,server.autoscaling.minReplicas=2
    [ "$(replicas server)" = 5 ]
    upgrade --set server.autoscaling.minReplicas=6
    wait_for 90 eval '[ "$(replicas server)" = 6 ]'
    upgrade --set server.autoscaling.minReplicas=2
    [ "$(replicas server)" = 6 ]
}

export HELM_NAMESPACE=plain
step "a first install, and helm test with servers and without" install_in_one_command
export HELM_NAMESPACE=secure
step "an install with TLS, tokens and etcd's roles" install_securely
step "another version" move_to 2
step "helm rollback" roll_back
step "a Job that fails, and the same upgrade again" fail_and_try_again
step "an upgrade that restarts every pod, after a rollback" keep_what_was_rolled_back
step "a restart of the frontends" restart_frontends
step "scaling up" scale 8 3
step "scaling down" scale 5 2
step "another attempt at the version" move_to 2 --set bundle.attempt=2
step "a helm rollback that fails, and the same again" fail_to_roll_back_and_try_again
step "a third attempt at the version" move_to 2 --set bundle.attempt=3
step "a server that is killed" lose KILL server
# A client with no proxy loses what it has sent to a frontend that dies.
CLIENTS=proxy step "a frontend that is killed" lose KILL frontend
CLIENTS=proxy step "a frontend that is lost" lose STOP frontend
step "helm rollback, past the lost pod" roll_back
step "a server that is lost" lose STOP server
step "a restart of etcd" lose_etcd
step "autoscaling on a running fleet" begin_autoscaling
echo "passed: $(grep -c version "$LOAD") queries were answered"
