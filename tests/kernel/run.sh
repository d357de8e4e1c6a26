#!/bin/bash
# Usage: run.sh 6.1|6.12 [PYTEST ARGUMENTS]
# Runs pytest in the guest of boot.sh, by default on all tests that need it.
kernel=${1-}
shift
if ((!$#)); then
  export SECONDS_AT_MOST=${SECONDS_AT_MOST:-21600} # They take hours on a busy machine.
  set -- tests/kernel
  [[ $kernel == 6.1 ]] || set -- "$@" tests/bugs
fi
exec "$(dirname "$0")/boot.sh" "$kernel" env PYTEST_DISABLE_PLUGIN_AUTOLOAD=1 \
  PAGELEND_OLD_KERNEL="${PAGELEND_OLD_KERNEL-}" python3 -B -m pytest \
  -v -rP --color=no --tb=short --durations=0 --durations-min=5 -p no:cacheprovider "$@"
