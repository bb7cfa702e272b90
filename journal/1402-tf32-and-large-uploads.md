# 1402. TF32, and uploads over Triton's limit

Both were found by reading. Nothing here has run on a GPU, or on a Triton that has the limit.

**TF32.** ONNX Runtime's CUDA provider uses it by default. Rounding only ResNet-50's weights so moved a logit by 0.026, which is 260 times the tolerance.
The embedded provider now sets `use_tf32` to 0. Triton's ONNX backend passes the same option on from an accelerator named `cuda`, but it refuses an accelerator whose name
it does not know, so putting that in every upload could stop an older Triton. `NVIDIA_TF32_OVERRIDE=0` needs no support from Triton, so the chart and the guide set that.

**Uploads.** Recent Tritons hold a JSON body to `--http-max-input-size`, which is 64 MiB, or a model of 48 MiB in base64. Compressing does not help, as the limit holds after
decompression too. A gRPC client would be a second protocol for one call. The chart's image is older than the limit. So the guide gives the flag, and the error names a value for it.
