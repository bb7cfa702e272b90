{{- $node := dict "top" $ "role" "server" "secrets" (dict "cluster-tls" .Values.security.serverSecret) }}
{{- include "tailcut.deployment" $node }}
      terminationGracePeriodSeconds: 30
      {{- $labels := include "tailcut.nodeLabels" $node }}
      {{- if or $labels .Values.server.backend }}
      initContainers:
        {{- if $labels }}
        - {{ include "tailcut.labelReader" $node | indent 10 | trim }}
        {{- end }}
        {{- with .Values.server.backend }}
        {{- include "tailcut.noCpuLimit" . }}
        # A sidecar, so that it outlives the server's drain.
        {{- $restricted := dict "securityContext" (omit (include "tailcut.unprivileged" . | fromYaml) "readOnlyRootFilesystem") }}
        - {{ mergeOverwrite $restricted . (dict "name" "backend" "restartPolicy" "Always") | toJson }}
        {{- end }}
      {{- end }}
      containers:
        - {{ include "tailcut.container" $node | indent 10 | trim }}
            - { name: TAILCUT_LISTEN, value: "$(POD_IP):7000" }
            - { name: TAILCUT_LANES, value: {{ include "tailcut.text" .Values.server.lanes }} }
            - { name: TAILCUT_MACHINE, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
            {{- if not .Values.rack.nodeLabel }}
            - { name: TAILCUT_RACK, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
            {{- end }}
          ports:
            - { name: jobs, containerPort: 7000 }
            - { name: metrics, containerPort: 9100 }
          readinessProbe:
            httpGet: { path: /ready, port: metrics }
            periodSeconds: 2
            timeoutSeconds: 2
          volumeMounts:
            {{- include "tailcut.mounts" $node | nindent 12 }}
      volumes:
        {{- include "tailcut.volumes" $node | nindent 8 }}
