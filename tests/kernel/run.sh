#!/bin/bash
# Boots Debian's own kernel under QEMU, with systemd and cgroup v2, installs the package from build/
# and runs pytest there. The arguments are pytest's, by default tests/kernel/in_guest.py.
# The guest is emulated, so it needs no KVM, and has no network. It reads this machine's /usr and
# this repository, and writes to neither.
set -euo pipefail
cd "$(dirname "$0")/../.."
PATH=$PATH:/usr/sbin
kernel=$PWD/build/kernel
run=$(mktemp -d)
trap 'rm -rf "$run"' EXIT

if [[ ! -d $kernel ]]; then
  package=$(apt-cache depends linux-image-amd64 | awk '/Depends/ {print $2}')
  (cd "$run" && apt-get download "$package")
  dpkg-deb --extract "$run"/linux-image-*.deb "$kernel.new"
  depmod --basedir "$kernel.new" "${package#linux-image-}"
  mv "$kernel.new" "$kernel"
fi
version=$(ls "$kernel/lib/modules")

initrd=$run/initrd
mkdir -p "$initrd"/{bin,modules,etc/systemd/system} "$run/results"
cp /bin/busybox "$initrd/bin"
cp tests/kernel/init "$initrd"
cp tests/kernel/tests.service "$initrd/etc/systemd/system"
cp -a /etc/{alternatives,ld.so.cache,os-release} "$initrd/etc"
modprobe --dirname "$kernel" --set-version "$version" --show-depends --all \
  virtio_pci virtio_blk 9pnet_virtio 9p overlay crc32c_generic ext4 veth |
  awk '$1 == "insmod" && !seen[$2]++ {printf "%02d %s\n", ++count, $2}' |
  while read -r order module; do cp "$module" "$initrd/modules/$order.ko"; done
echo "$PWD" >"$initrd/etc/repository"
cat >"$initrd/etc/run-tests" <<END
cd ${PWD@Q}
dpkg --force-depends --install build/pagelend_*.deb 2>/dev/null
python3 -B tests/kernel/hold_counter.py
python3 -B -m pytest -v -rP --color=no --durations=0 -p no:cacheprovider $(printf '%q ' "${@:-tests/kernel/in_guest.py}")
END
(cd "$initrd" && find . | cpio --quiet --create --format newc --owner 0:0) >"$run/initrd.cpio"
truncate --size 12G "$run/disk"
mkfs.ext4 -q "$run/disk"

share() { echo "local,path=$1,mount_tag=$2,security_model=none,multidevs=remap"; }
timeout --foreground 3000 qemu-system-x86_64 -nodefaults -display none -no-reboot -serial stdio \
  -accel tcg -cpu max -smp "$(($(nproc) < 4 ? $(nproc) : 4))" -m 900M \
  -kernel "$kernel/boot/vmlinuz-$version" -initrd "$run/initrd.cpio" \
  -append "console=ttyS0 quiet panic=-1" \
  -drive "file=$run/disk,format=raw,if=virtio,cache=unsafe" \
  -virtfs "$(share /usr usr),readonly=on" -virtfs "$(share "$PWD" repository),readonly=on" \
  -virtfs "$(share "$run/results" results)" </dev/null
[[ -e $run/results/passed ]]
