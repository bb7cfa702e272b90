apiVersion: v2
name: tailcut
description: Prediction serving that holds its deadline while servers stall
type: application
version: 0.7.0
appVersion: 0.7.0
# For sidecar containers.
kubeVersion: ">=1.29.0-0"
