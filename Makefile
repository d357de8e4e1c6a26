# Every target installs the Debian packages that it lacks, through sudo if you are not root.
PYTHON := /usr/bin/python3 -B
NEED := scripts/install-packages.sh

.PHONY: build everything demo bench test fuzz lint package test-kernel clean

build: build/build.ninja
	cmake --build build --target pagelend

everything: build/build.ninja
	cmake --build build

build/build.ninja: scripts/packages/build.txt
	@$(NEED) build
	cmake -S . -B build -G Ninja

demo: build
	@$(NEED) demo
	@bench/run demo

bench: everything
	@$(NEED) demo bench
	bench/run night

test: everything
	@$(NEED) demo bench test
	ctest --test-dir build --parallel $$(nproc) --output-on-failure --output-junit ctest.xml
	$(PYTHON) -m pytest --numprocesses $$(( ($$(nproc) + 3) / 4 )) --durations 10 \
	    --junitxml build/pytest.xml

fuzz:
	@$(NEED) build fuzz
	tests/fuzz/run $(or $(SECONDS_EACH),60) $(TARGETS)

lint: build/build.ninja
	@$(NEED) lint
	scripts/lint.sh

package: build
	@$(NEED) package
	cd build && cpack -G DEB

test-kernel: everything package
	@$(NEED) kernel demo
	tests/kernel/run.sh 6.12
	tests/kernel/run.sh 6.1

clean:
	rm -rf build
