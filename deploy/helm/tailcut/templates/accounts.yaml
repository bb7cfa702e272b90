{{- range $role := list "server" "frontend" }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  {{- include "tailcut.metadata" (dict "top" $ "role" $role) | nindent 2 }}
  annotations: {{ toJson $.Values.serviceAccountAnnotations }}
{{- end }}
{{- if .Values.rack.nodeLabel }}
{{- $name := printf "%s-%s-rack" .Release.Namespace (include "tailcut.name" .) }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: {{ $name }}
rules:
  - { apiGroups: [""], resources: [nodes], verbs: [get] }
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: {{ $name }}
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ $name }} }
subjects:
  - kind: ServiceAccount
    name: {{ include "tailcut.name" . }}-server
    namespace: {{ .Release.Namespace | quote }}
{{- end }}
