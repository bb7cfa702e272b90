# Built by `make image`, which gathers the context: the executable, ONNX Runtime, libheif, and the
# system libraries that they were linked with. There is no shell and no package manager.
FROM scratch
COPY root /
COPY --chown=65532:65532 state /var/lib/tailcut
ENV PATH=/usr/local/bin \
    ORT_DYLIB_PATH=/usr/local/lib/libonnxruntime.so \
    SSL_CERT_FILE=/etc/ssl/certs/ca-certificates.crt \
    TAILCUT_CACHE=/var/lib/tailcut/cache \
    TMPDIR=/var/lib/tailcut/cache
USER 65532:65532
ENTRYPOINT ["tailcut"]
