{{- define "tailcut.bundle.container" -}}
{{- $all := .Values -}}
{{ include "tailcut.image" . }}
securityContext:
  {{- include "tailcut.unprivileged" . | nindent 2 }}
resources: {{ toJson $all.bundle.resources }}
envFrom: {{ concat $all.envFrom $all.bundle.envFrom | toJson }}
env:
  - { name: TAILCUT_STORE, value: {{ include "tailcut.store" . | quote }} }
  {{- range $name, $value := $all.env }}
  - { name: {{ $name }}, value: {{ include "tailcut.text" $value }} }
  {{- end }}
  {{- with $all.security.operatorSecret }}
  - { name: TAILCUT_CLUSTER_TLS, value: /etc/tailcut/cluster-tls }
  - { name: TAILCUT_ADMIN_TOKEN, valueFrom: { secretKeyRef: { name: {{ . }}, key: admin-token } } }
  {{- end }}
volumeMounts:
  - { name: cache, mountPath: /var/lib/tailcut/cache }
  - { name: source, mountPath: /source, readOnly: true }
  {{- if $all.bundleClaim }}
  - { name: bundles, mountPath: /var/lib/tailcut/bundles }
  {{- end }}
  {{- if $all.security.operatorSecret }}
  - { name: cluster-tls, mountPath: /etc/tailcut/cluster-tls, readOnly: true }
  {{- end }}
{{- end }}

{{- define "tailcut.bundle.pod" -}}
{{- $bundle := .Values.bundle }}
{{- $store := $bundle.store | default (ternary "" "/var/lib/tailcut/bundles" (empty .Values.bundleClaim)) -}}
{{ include "tailcut.pod" (dict "top" . "role" "bundle") }}
{{- include "tailcut.scheduling" $bundle }}
automountServiceAccountToken: false
restartPolicy: Never
initContainers:
  - name: deploy
    args:
      - deploy
      - {{ printf "/source/%s" $bundle.path | clean | quote }}
      # A bundle whose manifest says otherwise is refused.
      - --name
      - {{ include "tailcut.text" $bundle.model }}
      - --version
      - {{ include "tailcut.text" $bundle.version }}
      - {{ required "set bundle.store to s3://BUCKET/PREFIX, or set bundleClaim" $store | printf "--bundle-store=%s" | quote }}
      {{- include "tailcut.flags" $bundle.deployFlags | indent 6 }}
    {{- include "tailcut.bundle.container" . | nindent 4 }}
containers:
  # A model's first version serves at once, and this then has nothing to do.
  - name: rollout
    args:
      - rollout
      - start
      - {{ required "set bundle.version to the one in its manifest" $bundle.version | include "tailcut.text" }}
      - {{ required "set bundle.model to the one in its manifest" $bundle.model | printf "--model=%s" | quote }}
      # A new version in the values has the last word, also over a rollout that an earlier Job began.
      - --replace
      # `helm rollback` must not leave a bad version most of the traffic for a canary's time.
      - --back-at-once
      # Any change to this pod makes a new Job, which must not bring back what was rolled back.
      - --once
      - {{ $bundle.attempt | default 1 | include "tailcut.text" }}
      {{- include "tailcut.flags" $bundle.rolloutFlags | indent 6 }}
    {{- include "tailcut.bundle.container" . | nindent 4 }}
volumes:
  - { name: cache, emptyDir: {} }
  - {{ merge (dict "name" "source") $bundle.volume | toJson }}
  {{- with .Values.bundleClaim }}
  - { name: bundles, persistentVolumeClaim: { claimName: {{ . }} } }
  {{- end }}
  {{- with .Values.security.operatorSecret }}
  - { name: cluster-tls, secret: { secretName: {{ . }} } }
  {{- end }}
{{- end }}

{{- if .Values.bundle.volume }}
{{- if not (or .Values.security.operatorSecret .Values.security.insecure) }}
{{- fail "set security.operatorSecret, without which the bundle cannot be deployed" }}
{{- end }}
{{- $job := dict "top" $ "role" "bundle" }}
{{- $pod := include "tailcut.bundle.pod" . }}
{{- $annotations := .Values.bundle.podAnnotations | default dict | toJson }}
{{- $hash := printf "%.5s" (sha256sum (print $pod $annotations)) }}
{{- $suffix := printf "bundle-%s" $hash }}
{{- $prefix := printf "%s-" (include "tailcut.name" .) }}
{{- $jobs := lookup "batch/v1" "Job" .Release.Namespace "" }}
{{- range $jobs.items }}
{{- if regexMatch (printf "^%s(bundle|r[0-9]+)-%s$" $prefix $hash) .metadata.name }}
{{- $hasFailed := and (.status).failed (not .status.succeeded) }}
{{- $suffix = ternary (printf "r%d-%s" $.Release.Revision $hash) (trimPrefix $prefix .metadata.name) (not (empty $hasFailed)) }}
{{- end }}
{{- end }}
apiVersion: v1
kind: ServiceAccount
metadata:
  {{- include "tailcut.metadata" $job | nindent 2 }}
  annotations: {{ toJson .Values.bundle.serviceAccountAnnotations }}
---
# Not a hook: `helm install --wait` runs those once the pods are ready, and they wait for a model.
# A Job cannot be changed, so it is named after what it does. One that has failed gives way to a new one.
apiVersion: batch/v1
kind: Job
metadata:
  {{- include "tailcut.metadata" (merge (dict "suffix" $suffix) $job) | nindent 2 }}
spec:
  # etcd may be starting too, but a version that was rolled back must not be tried again.
  backoffLimit: 20
  podFailurePolicy:
    rules:
      - action: FailJob
        onExitCodes: { containerName: rollout, operator: NotIn, values: [0, 137, 143] }
  template:
    metadata:
      labels:
        {{- include "tailcut.selector" $job | nindent 8 }}
      annotations: {{ $annotations }}
    spec:
      {{- $pod | nindent 6 }}
{{- if $jobs }}
---
# `helm rollback` applies this manifest as it is, and would meet the Job of an earlier try. Helm deletes
# whatever has a hook's name, so this one clears the way and runs no pod. `helm template` leaves it out.
apiVersion: batch/v1
kind: Job
metadata:
  {{- include "tailcut.metadata" (merge (dict "suffix" $suffix) $job) | nindent 2 }}
  annotations:
    helm.sh/hook: pre-rollback
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  completions: 0
  template:
    spec:
      {{- $pod | nindent 6 }}
{{- end }}
{{- end }}
