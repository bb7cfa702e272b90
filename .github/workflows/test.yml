name: test

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

concurrency:
  group: ${{ github.workflow }}-${{ github.ref }}
  cancel-in-progress: true

jobs:
  test:
    runs-on: ubuntu-24.04
    timeout-minutes: 180
    steps:
      # With the tests the checkout grows to 13 GB, which is all that a runner promises.
      - run: sudo rm -rf /usr/local/lib/android /usr/share/dotnet
      - uses: actions/checkout@v4
        with:
          # The upgrade test builds the previous release.
          fetch-depth: 0
      - uses: actions/setup-python@v5
        with:
          python-version: "3.11"
      - run: rustup toolchain install 1.95 --profile minimal --component clippy,rustfmt
      - run: rustup default 1.95
      - uses: Swatinem/rust-cache@v2
      # Ubuntu's Chromium is a snap, which cannot be unpacked as Debian's can.
      - run: make test WITHOUT=debian TORCH=cpu

  kubernetes:
    runs-on: ${{ vars.KUBERNETES_RUNNER || 'ubuntu-24.04' }}
    timeout-minutes: 60
    steps:
      - uses: actions/checkout@v4
      - uses: mamba-org/setup-micromamba@v2
      - run: sudo apt-get update && sudo apt-get install --yes busybox-static containernetworking-plugins
      - id: machine
        run: |
          if why=$(sudo env "PATH=$PATH" tests/kubernetes/run --check 2>&1); then
            echo "fits=true" >> "$GITHUB_OUTPUT"
          else
            echo "::warning title=The chart was not tested on Kubernetes::$why"
          fi
      - if: steps.machine.outputs.fits
        uses: actions/setup-python@v5
        with:
          python-version: "3.11"
      - if: steps.machine.outputs.fits
        run: |
          rustup toolchain install 1.95 --profile minimal && rustup default 1.95
          sudo --preserve-env env "PATH=$PATH" make test-kubernetes

  # A release has wheels and an image for Arm, where other branches of the kernels are compiled.
  arm:
    runs-on: ubuntu-24.04-arm
    timeout-minutes: 30
    steps:
      - uses: actions/checkout@v4
      - run: rustup toolchain install 1.95 --profile minimal && rustup default 1.95
      - run: cargo check --locked --package tailcut

  deny:
    runs-on: ubuntu-24.04
    steps:
      - uses: actions/checkout@v4
      - run: make deny
