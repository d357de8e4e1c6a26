#!/bin/bash
# Records the page traces of the five programs, for `pagelend-sim replace`. Takes about five minutes.
# Usage: record_traces.sh GENOMES OUT      Needs: valgrind
set -euo pipefail
genomes=$(realpath "${1:?name the folder of genomes}")
mkdir -p "${2:?name a folder for the traces}"
out=$(realpath "$2")
work=$(mktemp -d -p "$out")
trap 'rm -rf "$work"' EXIT

ln -s /usr/libexec/valgrind/{vgpreload_core-amd64-linux.so,default.supp} "$work"
build=$(realpath "$(dirname "$0")/../../build")
cmake --build "$build" --target pagetrace-amd64-linux
cp "$build/pagetrace-amd64-linux" "$work"

# Joins the traces of a job's processes in the order in which they ran.
record() {
  local name=$1
  shift
  VALGRIND_LIB=$work PAGE_TRACE=$work/$name.part \
    valgrind -q --tool=pagetrace --trace-children=yes "$@" >/dev/null 2>"$out/$name.log"
  find "$work" -name "$name.part.*" -size +64k -printf '%T@ %p\n' | sort -n | cut -d' ' -f2- |
    xargs -d '\n' cat >"$out/$name.pages"
}

cd "$genomes"
record kraken2 kraken2 --db k2 --paired k_1.fq k_2.fq &
record bwa bwa mem -K 10000000 x.fa b_1.fq b_2.fq &
record minimap2 minimap2 -t 1 -c pk17.mmi n_1.fq &
record megahit megahit -t 1 -1 e_1.fq -2 e_2.fq --k-list 21,41 --no-mercy --no-local -o "$work/m" &
record spades spades.py -t 1 --only-assembler -k 21,33 -1 s_1.fq -2 s_2.fq -o "$work/s" &
wait
