{{- with .Values.server.autoscaling }}
{{- if .enabled }}
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  {{- include "tailcut.metadata" (dict "top" $ "role" "server") | nindent 2 }}
spec:
  scaleTargetRef: { apiVersion: apps/v1, kind: Deployment, name: {{ include "tailcut.name" $ }}-server }
  minReplicas: {{ .minReplicas }}
  maxReplicas: {{ .maxReplicas }}
  metrics:
    # Not CPU or GPU use: those count the redundant work too, which grows with the room for it.
    - type: Pods
      pods:
        metric: { name: {{ .metric | quote }} }
        target:
          type: AverageValue
          averageValue: {{ divf (mulf .load 1000) (addf 1 $.Values.frontend.spare) | int }}m
  behavior:
    # Servers leave no faster than they do in an update, so that the spare covers them.
    scaleDown:
      policies:
        {{- $most := $.Values.server.maxUnavailable | default 1 | toString }}
        - { type: {{ ternary "Percent" "Pods" (hasSuffix "%" $most) }}, value: {{ max 1 (trimSuffix "%" $most | int) }}, periodSeconds: 60 }
{{- end }}
{{- end }}
