{{- range $role := list "server" "frontend" }}
{{- $node := dict "top" $ "role" $role }}
{{- $most := (get $.Values $role).maxUnavailable }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  {{- include "tailcut.metadata" $node | nindent 2 }}
spec:
  # Never 0, which would block every node's drain.
  maxUnavailable: {{ $most | default 1 }}
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels:
      {{- include "tailcut.selector" $node | nindent 6 }}
{{- end }}
