{{- $readers := list }}
{{- range $role := list "server" "frontend" "caller" }}
{{- $isReader := include "tailcut.nodeLabels" (dict "top" $ "role" $role) }}
{{- if or (ne $role "caller") (and $isReader $.Values.caller.containers) }}
{{- if $isReader }}{{ $readers = append $readers $role }}{{ end }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  {{- include "tailcut.metadata" (dict "top" $ "role" $role) | nindent 2 }}
  annotations: {{ ternary (dict) $.Values.serviceAccountAnnotations (eq $role "caller") | toJson }}
{{- end }}
{{- end }}
{{- if $readers }}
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
  {{- range $readers }}
  - kind: ServiceAccount
    name: {{ include "tailcut.name" $ }}-{{ . }}
    namespace: {{ $.Release.Namespace | quote }}
  {{- end }}
{{- end }}
