{{- if (.Values.networkPolicy).enabled }}
{{- $values := .Values.networkPolicy }}
{{- $fleet := dict "matchLabels" (dict "app.kubernetes.io/name" "tailcut" "app.kubernetes.io/instance" .Release.Name) }}
{{- $_ := set $fleet "matchExpressions" (list (dict "key" "app.kubernetes.io/component" "operator" "NotIn" "values" (list "caller"))) }}
{{- $operators := prepend $values.operatorsFrom (dict "podSelector" $fleet) }}
{{- range $role := concat (list "server" "frontend") (ternary (list "etcd") (list) (not (empty (.Values.etcd).enabled))) }}
{{- $node := dict "top" $ "role" $role }}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  {{- include "tailcut.metadata" $node | nindent 2 }}
spec:
  podSelector:
    matchLabels:
      {{- include "tailcut.selector" $node | nindent 6 }}
  policyTypes: [Ingress]
  ingress:
    {{- if eq $role "frontend" }}
    - ports: [{ port: 8000 }, { port: 8001 }]
      {{- with $values.clientsFrom }}
      from: {{ prepend . (dict "podSelector" (omit $fleet "matchExpressions")) | toJson }}
      {{- end }}
    {{- else }}
    - ports: [{ port: {{ ternary 2379 7000 (eq $role "etcd") }} }]
      from: {{ toJson $operators }}
    {{- end }}
    {{- if ne $role "etcd" }}
    - ports: [{ port: 9100 }]
      from: {{ concat $operators $values.metricsFrom | toJson }}
    {{- end }}
{{- end }}
{{- end }}
