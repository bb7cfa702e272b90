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

{{/* What every pod's spec has. */}}
{{- define "tailcut.pod" -}}
serviceAccountName: {{ include "tailcut.name" .top }}-{{ .role }}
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

{{/* A Deployment, as far as its pod's containers. */}}
{{- define "tailcut.deployment" -}}
{{- $values := get .top.Values .role -}}
apiVersion: apps/v1
kind: Deployment
metadata:
  {{- include "tailcut.metadata" . | nindent 2 }}
spec:
  {{- if not ($values.autoscaling).enabled }}
  replicas: {{ $values.replicas }}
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
      {{- range $key := list "nodeSelector" "tolerations" "affinity" "priorityClassName" "runtimeClassName" }}
      {{- with get $values $key }}
      {{ $key }}: {{ toJson . }}
      {{- end }}
      {{- end }}
      topologySpreadConstraints:
        - topologyKey: {{ .top.Values.rack.nodeLabel | default "kubernetes.io/hostname" }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              {{- include "tailcut.selector" . | nindent 14 }}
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
  - { name: TAILCUT_STORE, value: {{ required "set store to etcd://HOST:PORT,HOST:PORT" $all.store | quote }} }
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

{{/* A sidecar for a caller's `initContainers`, so it starts before the app and stops after it. It
listens on the pod's loopback, where no probe reaches. */}}
{{- define "tailcut.proxy" -}}
{{- $proxy := .Values.caller.proxy -}}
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
  - { name: TAILCUT_LOG_FORMAT, value: json }
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  seccompProfile: { type: RuntimeDefault }
  {{- include "tailcut.unprivileged" . | nindent 2 }}
{{- include "tailcut.noCpuLimit" $proxy }}
resources: {{ toJson $proxy.resources }}
volumeMounts: [{{ if $proxy.caSecret }}{ name: tailcut-ca, mountPath: /etc/tailcut/frontends-ca, readOnly: true }{{ end }}]
{{- end }}

{{/* Only the one file, in case the secret also holds a key. */}}
{{- define "tailcut.proxyVolumes" -}}
{{- with .Values.caller.proxy.caSecret -}}
- { name: tailcut-ca, secret: { secretName: {{ . }}, items: [{ key: ca.crt, path: ca.crt }] } }
{{- else -}}
[]
{{- end }}
{{- end }}
