#!/bin/bash
# The cluster's first process, which `run` starts in new namespaces.
set -euo pipefail
. "$HERE/common.sh"
[ $$ = 1 ] || { echo "this is for tests/kubernetes/run to start" >&2; exit 1; }
mkdir "$WORK"/{pki,cni}
cd "$WORK"
hostname node0
# The kubelet, containerd and the CNI plugins write to these whatever their flags say.
for path in /run /var/log /var/lib /opt; do mkdir -p "private$path"; mount --bind "private$path" "$path"; done
# The kubelet would set these for the whole machine. It gets private files instead.
for setting in vm/overcommit_memory=1 vm/panic_on_oom=0 kernel/panic=10 kernel/panic_on_oops=1 \
    kernel/keys/root_maxkeys=1000000 kernel/keys/root_maxbytes=25000000; do
    file=private/$(basename "${setting%=*}")
    echo "${setting#*=}" > "$file"; mount --bind "$file" "/proc/sys/${setting%=*}"
done
mount --make-rshared / # unshare has already cut propagation to the machine

ip link set lo up
ip link add cni0 address 02:00:0a:f4:00:01 type bridge # a fixed address, or it changes as pods go
ip address add $NODE_IP/16 dev cni0
ip link set cni0 up
ip route add 10.96.0.0/16 dev cni0
sysctl -qw net.ipv4.ip_forward=1 net.bridge.bridge-nf-call-iptables=1 # both are per namespace

openssl req -x509 -newkey rsa:2048 -nodes -days 2 -subj /CN=kubernetes -keyout pki/api.key -out pki/api.crt \
    -addext "subjectAltName=IP:$NODE_IP,IP:10.96.0.1,DNS:kubernetes.default.svc" 2>/dev/null
openssl genrsa -out pki/accounts.key 2048
token=$(openssl rand -hex 16)
echo "$token,admin,admin,system:masters" > pki/tokens
cat > kubeconfig <<END
apiVersion: v1
kind: Config
clusters: [{ name: c, cluster: { server: "https://$NODE_IP:6443", certificate-authority: $WORK/pki/api.crt } }]
users: [{ name: u, user: { token: "$token" } }]
contexts: [{ name: c, context: { cluster: c, user: u } }]
current-context: c
END
cat > cni/10-bridge.conflist <<END
{ "cniVersion": "0.4.0", "name": "pods", "plugins": [{ "type": "bridge", "bridge": "cni0", "isDefaultGateway": true,
  "hairpinMode": true, "ipam": { "type": "host-local", "subnet": "10.244.0.0/16" } }] }
END
cat > containerd.toml <<END
version = 2
root = "$WORK/containerd/root"
state = "$WORK/containerd/state"
grpc.address = "$CONTAINERD_ADDRESS"
[plugins."io.containerd.grpc.v1.cri"]
sandbox_image = "local.test/pause:$CGROUP"
restrict_oom_score_adj = true # do without negative scores, which need CAP_SYS_RESOURCE
disable_apparmor = true
disable_hugetlb_controller = true
[plugins."io.containerd.grpc.v1.cri".cni]
bin_dir = "$CNI"
conf_dir = "$WORK/cni"
END
cat > kubelet.yaml <<END
apiVersion: kubelet.config.k8s.io/v1beta1
kind: KubeletConfiguration
containerRuntimeEndpoint: unix://$CONTAINERD_ADDRESS
authentication: { anonymous: { enabled: true }, webhook: { enabled: false } }
authorization: { mode: AlwaysAllow }
cgroupDriver: cgroupfs
cgroupRoot: /$CGROUP
failCgroupV1: false
failSwapOn: false
protectKernelDefaults: true
oomScoreAdj: 0
maxOpenFiles: $(ulimit -Hn)
volumePluginDir: $WORK/kubelet/volume-plugins
clusterDNS: [$NODE_IP]
clusterDomain: cluster.local
resolvConf: ""
imageGCHighThresholdPercent: 100 # an image that is collected cannot be pulled again
evictionHard: { memory.available: 100Mi }
END
cat > Corefile <<END
cluster.local:53 {
    bind $NODE_IP
    kubernetes cluster.local {
        kubeconfig $WORK/kubeconfig c
        ttl 30
    }
    cache 30
}
.:53 {
    bind $NODE_IP
    template ANY ANY {
        rcode NXDOMAIN
    }
}
END

start() { "$@" > "log/$1" 2>&1 & }
start etcd --data-dir etcd --listen-client-urls http://127.0.0.1:2379 --advertise-client-urls http://127.0.0.1:2379
start containerd --config containerd.toml
start kube-apiserver --etcd-servers http://127.0.0.1:2379 --advertise-address $NODE_IP --bind-address $NODE_IP \
    --tls-cert-file pki/api.crt --tls-private-key-file pki/api.key --token-auth-file pki/tokens --authorization-mode RBAC \
    --service-cluster-ip-range 10.96.0.0/16 --service-account-issuer https://kubernetes.default.svc \
    --service-account-key-file pki/accounts.key --service-account-signing-key-file pki/accounts.key \
    --kubelet-preferred-address-types InternalIP
wait_for 120 kubectl get --raw /readyz
start kube-controller-manager --kubeconfig kubeconfig --leader-elect=false --secure-port 0 --root-ca-file pki/api.crt \
    --service-account-private-key-file pki/accounts.key --flex-volume-plugin-dir "$WORK/kubelet/volume-plugins"
start kube-scheduler --kubeconfig kubeconfig --leader-elect=false --secure-port 0
start kubelet --kubeconfig kubeconfig --config kubelet.yaml --root-dir "$WORK/kubelet" --cert-dir "$WORK/pki" --node-ip $NODE_IP
start kube-proxy --kubeconfig kubeconfig --cluster-cidr 10.244.0.0/16 --oom-score-adj 0 --conntrack-max-per-core 0 \
    --conntrack-tcp-timeout-established 0 --conntrack-tcp-timeout-close-wait 0
start coredns -conf Corefile
# As pid 1 it must reap the orphaned shims.
exec python3 -c 'import signal; signal.signal(signal.SIGCHLD, signal.SIG_IGN); signal.pause()'
