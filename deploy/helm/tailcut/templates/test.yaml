{{- $test := dict "top" $ "role" "test" }}
{{- $secret := .Values.security.frontendSecret }}
apiVersion: v1
kind: Pod
metadata:
  {{- include "tailcut.metadata" $test | nindent 2 }}
  annotations: { helm.sh/hook: test }
spec:
  {{- include "tailcut.pod" (dict "top" $) | nindent 2 }}
  {{- include "tailcut.scheduling" .Values.frontend | indent 2 }}
  automountServiceAccountToken: false
  restartPolicy: Never
  containers:
    - name: test
      {{- include "tailcut.image" . | nindent 6 }}
      args:
        - status
        {{- with .Values.bundle }}
        - {{ if .volume }}{{ printf "--check=%s/%s" (include "tailcut.text" .model | trimAll "\"") (include "tailcut.text" .version | trimAll "\"") | quote }}{{ else }}--check{{ end }}
        {{- end }}
      securityContext:
        {{- include "tailcut.unprivileged" . | nindent 8 }}
      resources: { requests: { cpu: 100m, memory: 64Mi } }
      envFrom: {{ toJson .Values.envFrom }}
      env:
        - { name: TAILCUT_STORE, value: {{ include "tailcut.store" . | quote }} }
        {{- range $name, $value := .Values.env }}
        - { name: {{ $name }}, value: {{ include "tailcut.text" $value }} }
        {{- end }}
        {{- if $secret }}
        - { name: TAILCUT_CLUSTER_TLS, value: /etc/tailcut/cluster-tls }
        {{- end }}
      volumeMounts:
        {{- if $secret }}
        - { name: cluster-tls, mountPath: /etc/tailcut/cluster-tls, readOnly: true }
        {{- end }}
        {{- if .Values.bundleClaim }}
        # It has the second copy of the orders, which nodes follow if etcd has lost some.
        - { name: bundles, mountPath: /var/lib/tailcut/bundles, readOnly: true }
        {{- end }}
  volumes:
    {{- with $secret }}
    - { name: cluster-tls, secret: { secretName: {{ . }} } }
    {{- end }}
    {{- with .Values.bundleClaim }}
    - { name: bundles, persistentVolumeClaim: { claimName: {{ . }}, readOnly: true } }
    {{- end }}
