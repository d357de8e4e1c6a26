#!/bin/bash
# Usage: sanitize.sh [untimed|timed]
# Runs the unit tests and the simulator under AddressSanitizer and UndefinedBehaviorSanitizer, and
# all that has threads under ThreadSanitizer, daemons too. Every part runs, even after a failure.
# `untimed` only builds and runs the simulator, which a busy machine cannot fail. `timed` is the rest.
set -euo pipefail
cd "$(dirname "$0")/.."
cores=${JOBS:-$(nproc)}
status=0
# A scout gives its thread a signal stack of its own, which the sanitizer would try to unmap.
export ASAN_OPTIONS=use_sigaltstack=0

build() {
  cmake -S . -B "build/$1" -G Ninja -DSANITIZE="$2" >/dev/null
  cmake --build "build/$1" --parallel "$cores" --target "${@:3}"
}
run_tests() {
  ctest --test-dir "build/$1" --parallel "$cores" --progress --output-on-failure \
    --output-junit ctest.xml --tests-regex '_test\.' --exclude-regex "$2" || status=1
}

build address address,undefined unit-tests pagelend-sim
build thread thread unit-tests pagelend

if [[ ${1-} != timed ]]; then
  build/address/pagelend-sim check --seeds 500 --threads "$cores" || status=1
  build/address/pagelend-sim check --paging --seeds 40 --threads "$cores" || status=1
fi
if [[ ${1-} != untimed ]]; then
  # The first runs its seeds one after another, and the simulator runs the same ones on all cores.
  # The second is about the C library's allocator, which the sanitizer replaces.
  run_tests address 'Trials\.KeepEveryPromise|MachineTest\.AllocatesWithoutTheJobsHeap'
  # These run on one thread. A scout runs the C library's own code, which the sanitizer replaces,
  # at addresses that the sanitizer reserves. The last count a child's threads, to which it adds one.
  suites='(Machine|Scout|SplitRun|Translator|OtherProcess)Test'
  run_tests thread "^(directory|epochs|owner|paging|replacement|sim)_test|$suites"
  cmake -S . -B build -G Ninja >/dev/null
  cmake --build build --parallel "$cores" --target pagelend pagelend-access pagelend-read-index
  /usr/bin/python3 -B -m pytest -q tests/sanitized_daemons.py || status=1
fi
exit $status
