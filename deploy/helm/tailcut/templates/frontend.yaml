{{- $security := .Values.security }}
{{- $secrets := dict "cluster-tls" $security.frontendSecret "tls" $security.edgeSecret "tokens" $security.tokensSecret }}
{{- $node := dict "top" $ "role" "frontend" "secrets" $secrets }}
{{- $values := .Values.frontend }}
{{- include "tailcut.deployment" $node }}
      # The drain, then the longest deadline that a client may ask for.
      terminationGracePeriodSeconds: {{ add $values.drainSeconds 65 }}
      {{- if include "tailcut.nodeLabels" $node }}
      initContainers:
        - {{ include "tailcut.labelReader" $node | indent 10 | trim }}
      {{- end }}
      containers:
        - {{ include "tailcut.container" $node | indent 10 | trim }}
            - { name: TAILCUT_HTTP, value: "0.0.0.0:8000" }
            - { name: TAILCUT_GRPC, value: "0.0.0.0:8001" }
            - { name: TAILCUT_DEADLINE_MS, value: {{ include "tailcut.text" $values.deadlineMs }} }
            - { name: TAILCUT_SPARE, value: {{ include "tailcut.text" $values.spare }} }
            - { name: TAILCUT_DRAIN_MS, value: "{{ mul $values.drainSeconds 1000 }}" }
          ports:
            - { name: http, containerPort: 8000 }
            - { name: grpc, containerPort: 8001 }
            - { name: metrics, containerPort: 9100 }
          readinessProbe:
            # Not on the clients' port, where strangers could keep it waiting.
            httpGet: { path: /ready, port: metrics }
            periodSeconds: 1
            failureThreshold: 2
          volumeMounts:
            {{- include "tailcut.mounts" $node | nindent 12 }}
      volumes:
        {{- include "tailcut.volumes" $node | nindent 8 }}
