{{- $frontend := dict "top" $ "role" "frontend" }}
apiVersion: v1
kind: Service
metadata:
  {{- include "tailcut.metadata" $frontend | nindent 2 }}
  annotations: {{ toJson .Values.frontend.serviceAnnotations }}
spec:
  type: {{ .Values.frontend.serviceType }}
  selector:
    {{- include "tailcut.selector" $frontend | nindent 4 }}
  ports:
    - { name: http, port: 8000, targetPort: http }
    - { name: grpc, port: 8001, targetPort: grpc, appProtocol: grpc }
---
# Names every ready frontend, for clients that move between them by themselves.
apiVersion: v1
kind: Service
metadata:
  {{- include "tailcut.metadata" (merge (dict "suffix" "each") $frontend) | nindent 2 }}
spec:
  clusterIP: None
  selector:
    {{- include "tailcut.selector" $frontend | nindent 4 }}
  ports:
    - { name: http, port: 8000, targetPort: http }
    - { name: grpc, port: 8001, targetPort: grpc, appProtocol: grpc }
