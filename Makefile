# Every target installs the Debian packages that it lacks, through sudo if you are not root.
PYTHON := /usr/bin/python3 -B
PYTEST := $(PYTHON) -m pytest --numprocesses $$(( ($$(nproc) + 3) / 4 )) --durations 10
NEED := scripts/install-packages.sh

# The agent needs Linux 6.8. On an older kernel, such as Debian 12's own, whatever runs jobs does so
# in an emulated guest, since turning kernel swap on would change this machine.
IN_GUEST ?= $(shell dpkg --compare-versions $$(uname -r | cut -d- -f1) lt 6.8 && echo yes)

.PHONY: build everything demo bench test-programs test test-area sanitize fuzz lint package rpm test-kernel test-upgrade clean

build: build/build.ninja
	cmake --build build --target pagelend pagelend-static

everything: build/build.ninja
	cmake --build build

build/build.ninja: scripts/packages/build.txt
	@$(NEED) build
	cmake -S . -B build -G Ninja

demo: build $(if $(filter yes,$(IN_GUEST)),package)
	@$(NEED) demo $(if $(filter yes,$(IN_GUEST)),kernel)
ifeq ($(IN_GUEST),yes)
	@PAGELEND_GENOMES=build/genomes bench/run demo --pairs 300 --inputs-only
	@echo "This kernel is older than 6.8, so a short run follows in a slow, emulated guest."
	@tests/kernel/boot.sh 6.12 env PAGELEND_GENOMES=build/genomes bench/run demo --pairs 300
else
	@bench/run demo
endif

bench: everything
	@$(NEED) demo bench
	bench/run night

test-programs: everything
	@$(NEED) demo bench test
	@scripts/install-containers.sh
	$(if $(shell command -v micromamba),$(MAKE) rpm)

test: test-programs
	ctest --test-dir build --parallel $$(nproc) --output-on-failure --output-junit ctest.xml
ifeq ($(IN_GUEST),yes)
	$(MAKE) test-kernel
else
	$(PYTEST) --junitxml build/pytest.xml --ignore tests/bugs --ignore tests/system/heap/test_stalls.py
	@# Apart, since some of them fill every core, or hold up whoever reads /proc.
	$(PYTEST) --junitxml build/bugs.xml tests/bugs tests/system/heap/test_stalls.py
endif

# The system tests of one folder of src, as in `make test-area AREA=heap`.
test-area: test-programs
	@test -d "tests/system/$(or $(AREA),?)" || { echo "AREA must be a folder of tests/system." >&2; exit 2; }
	$(PYTEST) tests/system/$(AREA)

sanitize:
	@$(NEED) build
	scripts/sanitize.sh

fuzz:
	@$(NEED) build fuzz
	tests/fuzz/run $(or $(SECONDS_EACH),60) $(TARGETS)

lint: build/build.ninja
	@$(NEED) lint
	scripts/lint.sh

package: build
	@$(NEED) package
	cd build && cpack -G DEB

rpm: build/build.ninja
	@$(NEED) rpm
	@scripts/install-containers.sh
	cmake --build build --target rpm

test-kernel: everything package
	@$(NEED) kernel demo
	tests/kernel/run.sh 6.12
	tests/kernel/run.sh 6.1

test-upgrade: build
	@$(NEED) test
	scripts/test-upgrade.sh

clean:
	rm -rf build
