{{- $node := dict "top" $ "role" "server" "secrets" (dict "cluster-tls" .Values.security.serverSecret) }}
{{- $label := .Values.rack.nodeLabel }}
{{- include "tailcut.deployment" $node }}
      automountServiceAccountToken: {{ not (empty $label) }}
      terminationGracePeriodSeconds: 30
      {{- if or $label .Values.server.backend }}
      initContainers:
        {{- if $label }}
        - name: rack
          image: {{ .Values.rack.image }}
          securityContext:
            {{- include "tailcut.unprivileged" . | nindent 12 }}
          resources: { requests: { cpu: 10m, memory: 64Mi } }
          env:
            - { name: NODE, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
            - { name: LABEL, value: {{ $label | replace "." "\\." | quote }} }
          workingDir: /etc/tailcut/rack
          command:
            - sh
            - -ec
            - |
              rack=`kubectl get node "$NODE" --output "jsonpath={.metadata.labels.$LABEL}"`
              [ -n "$rack" ] || { echo "$NODE has no label {{ $label }}; add it, or change rack.nodeLabel" >&2; exit 1; }
              echo "rack = '$rack'" > rack.toml
          volumeMounts:
            - { name: rack, mountPath: /etc/tailcut/rack }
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
            {{- if $label }}
            - { name: TAILCUT_CONFIG, value: /etc/tailcut/rack/rack.toml }
            {{- else }}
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
            {{- if $label }}
            - { name: rack, mountPath: /etc/tailcut/rack, readOnly: true }
            {{- end }}
      volumes:
        {{- include "tailcut.volumes" $node | nindent 8 }}
        {{- if $label }}
        - { name: rack, emptyDir: {} }
        {{- end }}
