{{/* Templates that differ by role take (dict "top" $ "role" "server"). */}}

{{- define "tailcut.name" -}}
{{ ternary .Release.Name (printf "%s-tailcut" .Release.Name) (contains "tailcut" .Release.Name) | trunc 50 | trimSuffix "-" }}
{{- end }}

{{- define "tailcut.selector" -}}
app.kubernetes.io/name: tailcut
app.kubernetes.io/instance: {{ .top.Release.Name | quote }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{- define "tailcut.metadata" -}}
name: {{ include "tailcut.name" .top }}-{{ .suffix | default .role }}
namespace: {{ .top.Release.Namespace | quote }}
labels:
  {{- include "tailcut.selector" . | nindent 2 }}
  app.kubernetes.io/version: {{ .top.Chart.AppVersion | quote }}
  app.kubernetes.io/managed-by: {{ .top.Release.Service }}
{{- end }}

{{- define "tailcut.image" -}}
image: {{ required "set image.repository to where you pushed `make image`" .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
imagePullPolicy: {{ .Values.image.pullPolicy }}
{{- end }}

{{/* What every pod's spec has. Without a role it has no account of its own. */}}
{{- define "tailcut.pod" -}}
{{- with .role -}}
serviceAccountName: {{ include "tailcut.name" $.top }}-{{ . }}
{{ end -}}
# A Service named tailcut-something would otherwise set TAILCUT_* variables.
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  seccompProfile: { type: RuntimeDefault }
imagePullSecrets: {{ toJson .top.Values.image.pullSecrets }}
{{- end }}

{{/* A map of flags, as more items of a list of arguments. */}}
{{- define "tailcut.flags" -}}
{{- range $flag, $value := . }}
{{- if not (kindIs "bool" $value) }}
- {{ printf "--%s=%s" $flag (ternary $value (toJson $value) (kindIs "string" $value)) | quote }}
{{- else if $value }}
- --{{ $flag }}
{{- end }}
{{- end }}
{{- end }}

{{/* Empty if the number is left to an autoscaler. Kubernetes cuts a Deployment to one pod when the field
is dropped, so a running one keeps its live count until that is safe: once the autoscaler has set it, and
Helm either applies on the server or did not set it last time. Without a cluster to look at, only the
operator can know. */}}
{{- define "tailcut.replicas" -}}
{{- $values := get .top.Values .role }}
{{- if not ($values.autoscaling).enabled }}
{{- $values.replicas | int }}
{{- else }}
{{- if not (or $values.autoscaling.replicasRemoved (lookup "apps/v1" "Deployment" .top.Release.Namespace "")) }}
{{- fail (printf "Helm cannot see the cluster, and applying this could cut the %ss to one pod; if they run, remove `replicas` with `kubectl apply edit-last-applied deployment/%s-%s`, and then set %s.autoscaling.replicasRemoved=true" .role (include "tailcut.name" .top) .role .role) }}
{{- end }}
{{- with lookup "apps/v1" "Deployment" .top.Release.Namespace (printf "%s-%s" (include "tailcut.name" .top) .role) }}
{{- $wasScaled := false }}
{{- $mayDrop := ne (dig "annotations" "tailcut/sets-replicas" "" .metadata) "true" }}
{{- range .metadata.managedFields }}
{{- $wasScaled = or $wasScaled (eq (.subresource | default "") "scale") }}
{{- $mayDrop = or $mayDrop (and (eq .manager "helm") (eq .operation "Apply")) }}
{{- end }}
{{- if not (and $wasScaled $mayDrop) }}{{ .spec.replicas | int }}{{ end }}
{{- end }}
{{- end }}
{{- end }}

{{- define "tailcut.store" -}}
{{- if (.Values.etcd).enabled }}
{{- if .Values.store }}{{ fail "set store or etcd.enabled, and not both" }}{{ end -}}
etcd://{{ include "tailcut.name" . }}-etcd.{{ .Release.Namespace }}.svc:2379
{{- else }}
{{- required "set store to etcd://HOST:PORT,HOST:PORT, or etcd.enabled=true for one of the chart's own" .Values.store }}
{{- end }}
{{- end }}

{{/* Where a pod may run. It takes the role's values. */}}
{{- define "tailcut.scheduling" -}}
{{- range $key := list "nodeSelector" "tolerations" "affinity" "priorityClassName" "runtimeClassName" }}
{{- with get $ $key }}
{{ $key }}: {{ toJson . }}
{{- end }}
{{- end }}
{{- end }}

{{/* The flags that this role takes from its node's labels, as YAML. */}}
{{- define "tailcut.nodeLabels" -}}
{{- if and (eq .role "server") .top.Values.rack.nodeLabel }}
rack: {{ .top.Values.rack.nodeLabel | quote }}
{{- end }}
{{- if and (.top.Values.zone).enabled .top.Values.zone.nodeLabel }}
zone: {{ .top.Values.zone.nodeLabel | quote }}
{{- end }}
{{- end }}

{{/* An init container that writes those flags to a config file, since a pod cannot see its node's labels. */}}
{{- define "tailcut.labelReader" -}}
name: node-labels
image: {{ .top.Values.rack.image }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  seccompProfile: { type: RuntimeDefault }
  {{- include "tailcut.unprivileged" . | nindent 2 }}
resources: { requests: { cpu: 10m, memory: 64Mi } }
env:
  - { name: NODE, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
workingDir: /etc/tailcut/node
command:
  - sh
  - -ec
  - |
    : > node.toml
    {{- range $flag, $label := include "tailcut.nodeLabels" . | fromYaml }}
    value=`kubectl get node "$NODE" --output 'jsonpath={.metadata.labels.{{ $label | replace "." "\\." }}}'`
    [ -n "$value" ] || { echo "$NODE has no label {{ $label }}; add it, or change {{ $flag }}.nodeLabel" >&2; exit 1; }
    echo "{{ $flag }} = '$value'" >> node.toml
    {{- end }}
volumeMounts:
  - { name: node, mountPath: /etc/tailcut/node }
{{- end }}

{{/* Since 1.35, Kubernetes copies the zone's label from the node to its pods. */}}
{{- define "tailcut.nodeEnv" -}}
{{- if include "tailcut.nodeLabels" . }}
- { name: TAILCUT_CONFIG, value: /etc/tailcut/node/node.toml }
{{- end }}
{{- if and (.top.Values.zone).enabled (not .top.Values.zone.nodeLabel) }}
- { name: TAILCUT_ZONE, valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } } }
{{- end }}
{{- end }}

{{/* A Deployment, as far as its pod's containers. */}}
{{- define "tailcut.deployment" -}}
{{- $values := get .top.Values .role -}}
{{- $replicas := include "tailcut.replicas" . -}}
apiVersion: apps/v1
kind: Deployment
metadata:
  {{- include "tailcut.metadata" . | nindent 2 }}
  annotations: { tailcut/sets-replicas: {{ not (empty $replicas) | quote }} }
spec:
  {{- with $replicas }}
  replicas: {{ . }}
  {{- end }}
  # Time for frontends to connect to a new pod before the next old one goes.
  minReadySeconds: 5
  strategy:
    rollingUpdate:
      maxUnavailable: {{ $values.maxUnavailable }}
      maxSurge: {{ $values.maxSurge }}
  selector:
    matchLabels:
      {{- include "tailcut.selector" . | nindent 6 }}
  template:
    metadata:
      labels: {{ merge (include "tailcut.selector" . | fromYaml) $values.podLabels | toJson }}
      annotations: {{ merge (dict) $values.podAnnotations (dict "prometheus.io/scrape" "true" "prometheus.io/port" "9100") | toJson }}
    spec:
      {{- include "tailcut.pod" . | nindent 6 }}
      {{- include "tailcut.scheduling" $values | indent 6 }}
      automountServiceAccountToken: {{ not (empty (include "tailcut.nodeLabels" .)) }}
      {{- $zone := (.top.Values.zone).nodeLabel | default "topology.kubernetes.io/zone" }}
      topologySpreadConstraints:
        {{- range list (.top.Values.rack.nodeLabel | default "kubernetes.io/hostname") $zone | uniq }}
        - topologyKey: {{ . }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              {{- include "tailcut.selector" $ | nindent 14 }}
        {{- end }}
{{- end }}

{{- define "tailcut.unprivileged" -}}
allowPrivilegeEscalation: false
readOnlyRootFilesystem: true
capabilities: { drop: [ALL] }
{{- end }}

{{/* What both kinds of container share. It ends inside `env`, so that the caller can add more. */}}
{{- define "tailcut.container" -}}
{{- $all := .top.Values }}
{{- $values := get $all .role -}}
name: {{ .role }}
{{ include "tailcut.image" .top }}
args:
  - {{ .role }}
  {{- include "tailcut.flags" $values.flags | indent 2 }}
securityContext:
  {{- include "tailcut.unprivileged" . | nindent 2 }}
{{- include "tailcut.noCpuLimit" $values }}
resources: {{ toJson $values.resources }}
# This passes through the serving loop, and depends on neither etcd nor any other node.
livenessProbe:
  httpGet: { path: /snapshot, port: metrics }
  periodSeconds: 5
  timeoutSeconds: 5
  failureThreshold: 6
envFrom: {{ toJson $all.envFrom }}
env:
  - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
  - { name: TAILCUT_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
  - { name: TAILCUT_STORE, value: {{ include "tailcut.store" .top | quote }} }
  {{- include "tailcut.nodeEnv" . | indent 2 }}
  - { name: TAILCUT_METRICS, value: "$(POD_IP):9100" }
  - { name: TAILCUT_PUBLIC_METRICS, value: "true" }
  - { name: TAILCUT_LOG_FORMAT, value: json }
  {{- if $all.security.insecure }}
  - { name: TAILCUT_INSECURE, value: "true" }
  {{- end }}
  {{- range $name, $value := $all.env }}
  - { name: {{ $name }}, value: {{ include "tailcut.text" $value }} }
  {{- end }}
  {{- range $flag, $secret := .secrets }}
  {{- if $secret }}
  - { name: TAILCUT_{{ $flag | upper | replace "-" "_" }}, value: /etc/tailcut/{{ $flag }}{{ if eq $flag "tokens" }}/tokens{{ end }} }
  {{- else if not $all.security.insecure }}
  {{- fail "name all four secrets under `security` (see docs/security.md), or set security.insecure=true on a network that you trust" }}
  {{- end }}
  {{- end }}
{{- end }}

{{- define "tailcut.mounts" -}}
- { name: cache, mountPath: /var/lib/tailcut/cache }
{{- if .top.Values.bundleClaim }}
- { name: bundles, mountPath: /var/lib/tailcut/bundles, readOnly: true }
{{- end }}
{{- range $flag, $secret := .secrets }}
{{- if $secret }}
- { name: {{ $flag }}, mountPath: /etc/tailcut/{{ $flag }}, readOnly: true }
{{- end }}
{{- end }}
{{- if include "tailcut.nodeLabels" . }}
- { name: node, mountPath: /etc/tailcut/node, readOnly: true }
{{- end }}
{{- range (get .top.Values .role).volumeMounts }}
- {{ toJson . }}
{{- end }}
{{- end }}

{{- define "tailcut.volumes" -}}
- { name: cache, emptyDir: {} }
{{- with .top.Values.bundleClaim }}
- { name: bundles, persistentVolumeClaim: { claimName: {{ . }}, readOnly: true } }
{{- end }}
{{- range $flag, $secret := .secrets }}
{{- if $secret }}
- { name: {{ $flag }}, secret: { secretName: {{ $secret }} } }
{{- end }}
{{- end }}
{{- if include "tailcut.nodeLabels" . }}
- { name: node, emptyDir: {} }
{{- end }}
{{- range (get .top.Values .role).volumes }}
- {{ toJson . }}
{{- end }}
{{- end }}

{{- define "tailcut.noCpuLimit" -}}
{{- if ((.resources).limits).cpu }}
{{- fail "a CPU limit throttles a pod for longer than a deadline; set resources.requests.cpu instead" }}
{{- end }}
{{- end }}

{{/* A quoted value. Through JSON, or Helm would write a million as 1e+06. */}}
{{- define "tailcut.text" -}}
{{ ternary . (toJson .) (kindIs "string" .) | quote }}
{{- end }}

{{/* A sidecar for a caller's `initContainers`, so it starts before the app and stops after it. */}}
{{- define "tailcut.proxy" -}}
{{- $proxy := .Values.caller.proxy -}}
{{- $caller := dict "top" . "role" "caller" -}}
name: tailcut-proxy
{{ include "tailcut.image" . }}
restartPolicy: Always
args:
  - proxy
  - --frontends={{ if .Values.security.edgeSecret }}https://{{ end }}{{ include "tailcut.name" . }}-each.{{ .Release.Namespace }}.svc:8000
  - --http=127.0.0.1:{{ $proxy.httpPort }}
  - --grpc=127.0.0.1:{{ $proxy.grpcPort }}
  {{- if $proxy.caSecret }}
  - --frontends-ca=/etc/tailcut/frontends-ca/ca.crt
  {{- else if .Values.security.edgeSecret }}
  {{- fail "set caller.proxy.caSecret to a secret whose ca.crt signed security.edgeSecret" }}
  {{- end }}
  {{- include "tailcut.flags" $proxy.flags | indent 2 }}
env:
  - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
  - { name: TAILCUT_METRICS_ADDRESS, value: "$(POD_IP):9101" }
  - { name: TAILCUT_LOG_FORMAT, value: json }
  {{- include "tailcut.nodeEnv" $caller | indent 2 }}
ports: [{ name: proxy-metrics, containerPort: 9101 }]
{{- if $proxy.waitForFrontends }}
# DNS may have cached an empty answer, and the app's first queries would then be refused.
startupProbe:
  httpGet: { path: /ready, port: proxy-metrics }
  periodSeconds: 1
  failureThreshold: 600
{{- end }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  seccompProfile: { type: RuntimeDefault }
  {{- include "tailcut.unprivileged" . | nindent 2 }}
{{- include "tailcut.noCpuLimit" $proxy }}
resources: {{ toJson $proxy.resources }}
volumeMounts: [
  {{- if $proxy.caSecret }}{ name: tailcut-ca, mountPath: /etc/tailcut/frontends-ca, readOnly: true },{{ end }}
  {{- if include "tailcut.nodeLabels" $caller }}{ name: node, mountPath: /etc/tailcut/node, readOnly: true }{{ end }}]
{{- end }}
