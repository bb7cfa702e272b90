{{- if (.Values.etcd).enabled }}
{{- $etcd := dict "top" $ "role" "etcd" }}
{{- $values := .Values.etcd }}
{{- $isSecure := not (empty .Values.security.serverSecret) }}
{{- $scheme := ternary "https" "http" $isSecure }}
apiVersion: v1
kind: Service
metadata:
  {{- include "tailcut.metadata" $etcd | nindent 2 }}
spec:
  selector:
    {{- include "tailcut.selector" $etcd | nindent 4 }}
  ports: [{ name: client, port: 2379 }]
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "tailcut.metadata" $etcd | nindent 2 }}
spec:
  serviceName: {{ include "tailcut.name" . }}-etcd
  replicas: 1
  selector:
    matchLabels:
      {{- include "tailcut.selector" $etcd | nindent 6 }}
  template:
    metadata:
      labels:
        {{- include "tailcut.selector" $etcd | nindent 8 }}
    spec:
      {{- include "tailcut.pod" (dict "top" $) | nindent 6 }}
      {{- include "tailcut.scheduling" $values | indent 6 }}
      automountServiceAccountToken: false
      containers:
        - name: etcd
          image: {{ $values.image }}
          command:
            - etcd
            - --data-dir=/var/lib/etcd/data
            - --auto-compaction-retention=1h
            - --listen-client-urls={{ $scheme }}://0.0.0.0:2379
            - --advertise-client-urls={{ include "tailcut.store" . | replace "etcd://" (printf "%s://" $scheme) }}
            {{- if $isSecure }}
            - --cert-file=/etc/etcd/tls.crt
            - --key-file=/etc/etcd/tls.key
            - --trusted-ca-file=/etc/etcd/ca.crt
            - --client-cert-auth
            {{- end }}
          ports: [{ name: client, containerPort: 2379 }]
          readinessProbe: { tcpSocket: { port: client }, periodSeconds: 1 }
          securityContext:
            {{- include "tailcut.unprivileged" . | nindent 12 }}
          resources: {{ toJson $values.resources }}
          volumeMounts:
            - { name: data, mountPath: /var/lib/etcd }
            {{- if $isSecure }}
            - { name: tls, mountPath: /etc/etcd, readOnly: true }
      volumes:
        - name: tls
          secret: { secretName: {{ required "set etcd.secret to one with etcd's ca.crt, tls.crt and tls.key" $values.secret }} }
            {{- end }}
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: {{ $values.storage }} } }
        {{- with $values.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
{{- end }}
