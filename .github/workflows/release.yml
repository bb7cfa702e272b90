# A tag such as v0.7.0 publishes the wheels, the image and the chart. Started by hand, it only builds them.
name: release

on:
  push:
    tags: ["v*"]
  workflow_dispatch:

permissions:
  contents: read

jobs:
  version:
    runs-on: ubuntu-24.04
    outputs:
      version: ${{ steps.read.outputs.version }}
    steps:
      - uses: actions/checkout@v4
      - id: read
        name: The tag, the crates and the chart must agree
        run: |
          version=$(yq -oy .workspace.package.version Cargo.toml)
          test "$(yq '.version + " " + .appVersion' deploy/helm/tailcut/Chart.yaml)" = "$version $version"
          test "$GITHUB_REF_TYPE" != tag || test "$GITHUB_REF_NAME" = "v$version"
          echo "version=$version" >> "$GITHUB_OUTPUT"

  wheel:
    strategy:
      matrix: &machines
        include:
          - { runner: ubuntu-24.04, arch: amd64 }
          - { runner: ubuntu-24.04-arm, arch: arm64 }
    runs-on: ${{ matrix.runner }}
    timeout-minutes: 90
    steps:
      - uses: actions/checkout@v4
      - uses: PyO3/maturin-action@v1
        with:
          args: --release --out dist
          # The oldest glibc that ONNX Runtime's wheels support.
          manylinux: "2_28"
          rust-toolchain: "1.95"
      - uses: actions/setup-python@v5
        with:
          python-version: "3.11"
      - run: deploy/check-install dist/*.whl
      - uses: actions/upload-artifact@v4
        with:
          name: wheel-${{ matrix.arch }}
          path: dist

  image:
    strategy:
      matrix: *machines
    runs-on: ${{ matrix.runner }}
    timeout-minutes: 90
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-python@v5
        with:
          python-version: "3.11"
      - run: rustup toolchain install 1.95 --profile minimal && rustup default 1.95
      - run: sudo apt-get update && sudo apt-get install --yes libheif1 libheif-plugin-libde265 libheif-plugin-aomdec libdav1d7
      - name: Build the image, and deploy a model with it
        env:
          IMAGE: tailcut:${{ matrix.arch }}
        run: |
          make image
          docker run --rm --volume "$PWD/demo/bundles/1:/bundle:ro" "$IMAGE" deploy /bundle --store /var/lib/tailcut/cache/store
          docker save "$IMAGE" --output "image-${IMAGE#*:}.tar"
      - uses: actions/upload-artifact@v4
        with:
          name: image-${{ matrix.arch }}
          path: image-*.tar

  chart:
    runs-on: ubuntu-24.04
    steps:
      - uses: actions/checkout@v4
      - name: Package the chart, with this repository's image as its default
        run: |
          IMAGE="ghcr.io/${GITHUB_REPOSITORY,,}" yq -i '.image.repository = strenv(IMAGE)' deploy/helm/tailcut/values.yaml
          helm lint deploy/helm/tailcut --set etcd.enabled=true,security.insecure=true
          helm package deploy/helm/tailcut --destination dist
      - uses: actions/upload-artifact@v4
        with:
          name: chart
          path: dist

  publish:
    if: github.event_name == 'push'
    needs: [version, wheel, image, chart]
    runs-on: ubuntu-24.04
    permissions:
      contents: write
      packages: write
    env:
      VERSION: ${{ needs.version.outputs.version }}
      GH_TOKEN: ${{ github.token }}
    steps:
      - uses: actions/download-artifact@v4
        with:
          merge-multiple: true
      - name: Push the image and the chart
        run: |
          image="ghcr.io/${GITHUB_REPOSITORY,,}:$VERSION"
          docker login ghcr.io --username "$GITHUB_ACTOR" --password-stdin <<< "$GH_TOKEN"
          for arch in amd64 arm64; do
            docker load --input "image-$arch.tar"
            docker tag "tailcut:$arch" "$image-$arch"
            docker push "$image-$arch"
          done
          docker buildx imagetools create --tag "$image" "$image-amd64" "$image-arm64"
          helm registry login ghcr.io --username "$GITHUB_ACTOR" --password-stdin <<< "$GH_TOKEN"
          helm push tailcut-*.tgz "oci://ghcr.io/${GITHUB_REPOSITORY_OWNER,,}/charts"
      - run: gh release create "$GITHUB_REF_NAME" --repo "$GITHUB_REPOSITORY" --verify-tag --generate-notes tailcut-*.whl tailcut-*.tgz
