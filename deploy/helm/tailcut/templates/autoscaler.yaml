{{- range $role := list "server" "frontend" }}
{{- $values := get $.Values $role }}
{{- with $values.autoscaling }}
{{- if .enabled }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  {{- include "tailcut.metadata" (dict "top" $ "role" $role) | nindent 2 }}
spec:
  scaleTargetRef: { apiVersion: apps/v1, kind: Deployment, name: {{ include "tailcut.name" $ }}-{{ $role }} }
  minReplicas: {{ .minReplicas }}
  maxReplicas: {{ .maxReplicas }}
  metrics:
    # Not CPU or GPU use. A server's counts the redundant work too, which grows with the room for it,
    # and a frontend's is low when it is denied CPU.
    - type: Pods
      pods:
        metric: { name: {{ .metric | quote }} }
        target:
          type: AverageValue
          {{- $spare := ternary $.Values.frontend.spare 0 (eq $role "server") }}
          averageValue: {{ divf (mulf .load 1000) (addf 1 $spare) | int }}m
  behavior:
    # Pods leave no faster than they do in an update, so that the others cover them.
    scaleDown:
      policies:
        {{- $most := $values.maxUnavailable | default 1 | toString }}
        - { type: {{ ternary "Percent" "Pods" (hasSuffix "%" $most) }}, value: {{ max 1 (trimSuffix "%" $most | int) }}, periodSeconds: 60 }
{{- end }}
{{- end }}
{{- end }}
