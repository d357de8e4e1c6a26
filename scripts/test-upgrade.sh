#!/bin/bash
# Usage: test-upgrade.sh [PYTEST ARGUMENTS]
# Builds the last release in build/released, and takes a site under load from it to this build.
# RELEASE names another commit. It needs root, and a clone that has that commit.
set -euo pipefail
cd "$(dirname "$0")/.."
release=${RELEASE:-1b10f68b} # 0.5.0
if ! commit=$(git rev-parse --quiet --verify "$release^{commit}"); then
  echo "This clone lacks $release. Run 'git fetch --unshallow'." >&2
  exit 1
fi

folder=$PWD/build/released/$commit
if [[ ! -e $folder/installed ]]; then
  mkdir -p "$folder"
  git archive "$commit" | tar --extract --directory "$folder"
  cmake -S "$folder" -B "$folder/build" -G Ninja
  cmake --build "$folder/build" --target pagelend pagelend-static
  cmake --install "$folder/build" --prefix "$folder/usr" >/dev/null
  touch "$folder/installed"
fi
# A container that started meanwhile would keep a copy of the tests' mounts, and so their processes.
PAGELEND_EARLIER=$folder/usr exec unshare --mount /usr/bin/python3 -B -m pytest \
  tests/system/upgrade_checks.py "$@"
