# Short names for the usual jobs. CMake does the work. Each target first installs the packages that are missing.
#   PRESET=asan or tsan   builds and tests with a sanitizer, in build-asan or build-tsan
#   JOBS=N                uses N cores
#   WORKERS=N             runs N system tests at once; each has a whole cluster, and by default two cores
#   PYTHON=PROGRAM        is the interpreter that `make wheel` builds for
PRESET ?= release
BUILD ?= $(if $(filter release,$(PRESET)),build,build-$(PRESET))
JOBS ?= $(shell nproc)
WORKERS ?= $(shell expr \( $(JOBS) + 1 \) / 2)
PREFIX ?= /usr/local
PYTHON ?= /usr/bin/python3

export CAIRN_BUILD := $(abspath $(BUILD))
COMPILE := cmake --build "$(BUILD)" -j $(JOBS)
PORTABLE := "$$(realpath "$(BUILD)/portable")"
COMPILE_PORTABLE := cmake --build $(PORTABLE) -j $(JOBS)
INSTALLED := cairn cairn-mount cairn-object-service cairn_shared cairn_fortran cairn_exec

.PHONY: build all demo test known-bugs lint install bundle deb wheel clean packages test-packages configure configure-portable
.NOTPARALLEL:

build: configure
	$(COMPILE) --target $(INSTALLED)

all: test-packages configure
	$(COMPILE)

demo: build
	scripts/demo.sh

test: all
	scripts/test.sh $(JOBS) $(WORKERS) $(PRESET)

known-bugs: all wheel
	/usr/bin/python3 -m pytest tests/known_bugs -n $(WORKERS) --dist loadgroup -rsx --durations 10

lint: test-packages configure
	scripts/lint.sh
	scripts/tidy.py -j $(JOBS)

install: build
	cmake --install "$(BUILD)" --prefix "$(PREFIX)"

bundle: configure-portable
	$(COMPILE_PORTABLE) --target $(INSTALLED)
	scripts/bundle.sh

deb: build
	scripts/deb.sh

wheel: configure-portable
	cmake -B $(PORTABLE) --log-level=WARNING -DCAIRN_PYTHON="$$("$(PYTHON)" -c 'import sys; print(sys.executable)')"
	$(COMPILE_PORTABLE) --target cairn_python
	"$(PYTHON)" -B bindings/python/backend/cairn_portable.py "$(BUILD)"

clean:
	rm -rf build build-asan build-tsan build-gcc

packages:
	@scripts/install-packages.sh build

test-packages:
	@scripts/install-packages.sh

configure: packages
	@test -f "$(BUILD)/build.ninja" || cmake --preset $(PRESET) -B "$(BUILD)"

configure-portable: configure
	@scripts/configure-portable.sh
