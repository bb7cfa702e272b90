{{- with .Values.caller.containers }}
{{- $caller := dict "top" $ "role" "caller" }}
# Your app, with a proxy beside it. See docs/client.md.
apiVersion: apps/v1
kind: Deployment
metadata:
  {{- include "tailcut.metadata" $caller | nindent 2 }}
spec:
  replicas: {{ $.Values.caller.replicas }}
  selector:
    matchLabels:
      {{- include "tailcut.selector" $caller | nindent 6 }}
  template:
    metadata:
      labels:
        {{- include "tailcut.selector" $caller | nindent 8 }}
    spec:
      enableServiceLinks: false
      imagePullSecrets: {{ toJson $.Values.image.pullSecrets }}
      initContainers:
        - {{ include "tailcut.proxy" $ | indent 10 | trim }}
      containers: {{ toJson . }}
      volumes:
        {{- include "tailcut.proxyVolumes" $ | nindent 8 }}
{{- end }}
