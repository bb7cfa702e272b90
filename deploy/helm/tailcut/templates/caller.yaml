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
      annotations: { prometheus.io/scrape: "true", prometheus.io/port: "9101" }
    spec:
      {{- $labels := include "tailcut.nodeLabels" $caller }}
      {{- if $labels }}
      serviceAccountName: {{ include "tailcut.name" $ }}-caller
      {{- end }}
      enableServiceLinks: false
      imagePullSecrets: {{ toJson $.Values.image.pullSecrets }}
      initContainers:
        {{- if $labels }}
        - {{ include "tailcut.labelReader" $caller | indent 10 | trim }}
        {{- end }}
        - {{ include "tailcut.proxy" $ | indent 10 | trim }}
      containers: {{ toJson . }}
      # Of the secret only the one file, in case it also holds a key.
      volumes: [
        {{- with $.Values.caller.proxy.caSecret }}{ name: tailcut-ca, secret: { secretName: {{ . }}, items: [{ key: ca.crt, path: ca.crt }] } },{{ end }}
        {{- if $labels }}{ name: node, emptyDir: {} }{{ end }}]
{{- end }}
