#!/bin/bash
# Installs the Debian packages of the given groups (scripts/packages/GROUP.txt) that are missing.
set -euo pipefail

missing=()
for group in "$@"; do
  while read -r package; do
    state=$(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null || true)
    [[ $state == installed* ]] || missing+=("$package")
  done <"$(dirname "$0")/packages/$group.txt"
done
((${#missing[@]})) || exit 0

echo "Installing ${missing[*]}"
apt=(env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300)
((EUID == 0)) || apt=(sudo "${apt[@]}")
"${apt[@]}" update
# The example genomes are under /usr/share/doc, which container images tell dpkg to skip.
"${apt[@]}" install --no-install-recommends \
  -o 'DPkg::Options::=--path-include=/usr/share/doc/*' "${missing[@]}"
