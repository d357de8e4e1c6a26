#!/bin/bash
# Installs what the RPM and the container tests need and Debian lacks: Apptainer, two old C libraries,
# programs that run on them, and cpp-httplib as a header. They come from conda-forge. Without
# micromamba, those tests are skipped.
set -euo pipefail

folder=/opt/pagelend-tests
if ! command -v micromamba >/dev/null; then
  echo "micromamba is missing, so there can be no RPM, and the tests of Apptainer and of old C libraries will be skipped."
  exit 0
fi

install() {
  local prefix=$folder/$1
  shift
  [[ -e $prefix/complete ]] && return
  echo "Installing $*"
  local as_root=()
  ((EUID == 0)) || as_root=(sudo)
  "${as_root[@]}" env CONDA_OVERRIDE_GLIBC=2.17 "$(command -v micromamba)" create --quiet --yes \
    --override-channels --channel conda-forge --prefix "$prefix" "$@"
  "${as_root[@]}" touch "$prefix/complete"
}

install apptainer apptainer
install glibc-2.17 sysroot_linux-64=2.17
install glibc-2.28 sysroot_linux-64=2.28
install httplib --no-deps cpp-httplib=0.18
install programs bash coreutils python=3.11
