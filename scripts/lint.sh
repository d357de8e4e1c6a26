#!/bin/bash
# Checks the format and style of the given files and folders, or of the whole repository.
# C++ needs a configured build/. Every checker runs, even after one has failed.
set -euo pipefail
cd "$(dirname "$0")/.."

files=$(git ls-files --cached --others --exclude-standard -- "$@" |
  while read -r file; do [[ ! -f $file ]] || echo "$file"; done)
status=0

matching() { grep -E "$1" <<<"$files" || true; }
scripts_for() { matching '(^|/)[^./]+$' | xargs -r awk "FNR == 1 && /^#!.*$1/ {print FILENAME}"; }
check() { xargs -r "$@" || status=1; }

check clang-format-19 --dry-run --Werror < <(matching '\.(h|c|cc)$')
check shellcheck --external-sources < <(matching '\.(sh|bash)$' && scripts_for 'sh( |$)')
python=$(matching '\.py$' && scripts_for python)
check black --check --diff --quiet <<<"$python"
check flake8 <<<"$python"
check mypy --no-error-summary --scripts-are-modules < <(grep -v '^tests/' <<<"$python")
check -P "${JOBS:-$(nproc)}" -n 1 clang-tidy-22 -p build --quiet \
  --extra-arg=-fno-caret-diagnostics < <(matching '\.(c|cc)$')
exit $status
