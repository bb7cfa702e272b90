# Values that put a Triton beside each server. Each bundle is uploaded to it as it is deployed.
server:
  lanes: 8
  flags:
    backend: http://127.0.0.1:8000
    backend-upload: true
  resources:
    requests: { cpu: 500m }
  backend:
    image: nvcr.io/nvidia/tritonserver:24.10-py3
    command:
      - tritonserver
      - --model-repository=/models
      - --model-control-mode=explicit
      # Whoever reaches Triton can replace a model, so only this pod may.
      - --http-address=127.0.0.1
      - --allow-grpc=false
      # With an image from October 2025 or later, add this for models of over 48 MiB:
      # - --http-max-input-size=2147483647
    env:
      # TF32 is the default from Ampere on, and rounds too much for exact answers.
      - { name: NVIDIA_TF32_OVERRIDE, value: "0" }
      # It runs as the pod's user, who has no home in its image.
      - { name: HOME, value: /tmp }
    resources:
      requests: { cpu: "2", memory: 8Gi }
      limits: { nvidia.com/gpu: 1 }
    volumeMounts:
      - { name: models, mountPath: /models }
    livenessProbe:
      exec: { command: [curl, --fail, --silent, "http://127.0.0.1:8000/v2/health/live"] }
      initialDelaySeconds: 60
      timeoutSeconds: 5
  volumes:
    - { name: models, emptyDir: {} }
