# In a checkout: rattler-build build --recipe packaging/conda -c conda-forge
package:
  name: cairn
  version: 0.7.0

source:
  path: ../..

build:
  script:
    - >-
      cmake -B build -G Ninja $CMAKE_ARGS -DCMAKE_INSTALL_PREFIX="$PREFIX" -DCMAKE_PREFIX_PATH="$PREFIX"
      -DCMAKE_INSTALL_RPATH="$PREFIX/lib" -DCAIRN_TESTS=OFF -DCAIRN_SYSTEM_TLS=ON -DCAIRN_PYTHON="$PYTHON"
    - cmake --build build -j "$CPU_COUNT"
    - cmake --install build --strip
    - mkdir -p "$SP_DIR"
    - cp -r bindings/python/cairn "$SP_DIR"
    - cp -r build/lib/_native.so build/lib/_native.libs "$SP_DIR/cairn"
  dynamic_linking:
    # Tools that lay a library out anew break those whose symbols Cairn has renamed.
    binary_relocation: false

requirements:
  build:
    - ${{ compiler('c') }}
    - ${{ compiler('cxx') }}
    - ${{ compiler('fortran') }}
    - ${{ stdlib('c') }}
    - cmake >=3.25
    - ninja
    - pkg-config
    - python
  host:
    - python
    - pybind11
    - libboost-headers
    - openssl >=3.1
    - libcurl
    - libsqlite
    - libfuse3
    - isa-l
    - zstd
    - xxhash
    - libutf8proc
    - fmt
    - spdlog >=1.15
    - cli11
    - tomlplusplus
    - nlohmann_json
    - pugixml
    - prometheus-cpp
  run:
    - python
    - numpy >=1.24

tests:
  - files:
      source: [examples/minimal.py]
    script:
      - trap 'cairn down cluster' EXIT
      - cairn up cluster --nodes 4 --capacity 64MiB --tls always
      - CAIRN_CONFIG=cluster/client.toml python examples/minimal.py

about:
  summary: Checkpoint store for parallel simulations
