#!/bin/bash
# Usage: boot.sh 6.1|6.12 COMMAND...
# Boots that kernel of Debian's under QEMU, with systemd and cgroup v2, installs the package and
# runs the command there. PACKAGE names another package than the one in build/, and
# GUEST_MEMORY another size than 900M. KERNEL_OPTIONS adds to its command line.
# The guest is emulated, so it needs no KVM, and has no network. It reads this machine's /usr and
# this repository, and writes to neither.
set -euo pipefail
cd "$(dirname "$0")/../.."
PATH=$PATH:/usr/sbin
case ${1-} in
6.1) metapackage=linux-image-amd64 ;;
6.12) metapackage=linux-image-6.12-amd64 ;;
*) sed -n '2s/# //p' "$0" >&2 && exit 2 ;;
esac
kernel=$PWD/build/kernel/$1
shift
run=$(mktemp -d)
trap 'rm -rf "$run"' EXIT

# Unpacks Debian's packages into a new folder. Installing them would change this machine.
unpack() {
  local folder=$1 downloads
  shift
  downloads=$(mktemp -d -p "$run")
  (cd "$downloads" && apt-get -qq -o APT::Sandbox::User=root download "$@")
  mkdir -p "$folder"
  for file in "$downloads"/*.deb; do dpkg-deb --extract "$file" "$folder"; done
}
if [[ ! -d $kernel ]]; then
  package=$(apt-cache depends "$metapackage" | awk '/Depends/ {print $2}')
  unpack "$kernel.new" "$package" nfs-common nfs-kernel-server rpcbind
  depmod --basedir "$kernel.new" "${package#linux-image-}"
  mv "$kernel.new" "$kernel"
fi
version=$(ls "$kernel/lib/modules")

initrd=$run/initrd
mkdir -p "$initrd"/{bin,modules,etc/systemd/system} "$run/results"
cp /bin/busybox "$initrd/bin"
cp tests/kernel/init "$initrd"
cp tests/kernel/tests.service "$initrd/etc/systemd/system"
cp -a /etc/{alternatives,ld.so.cache,os-release,netconfig,protocols,rpc,services} "$initrd/etc"
cp "${PACKAGE:-$(find build -maxdepth 1 -name 'pagelend_*.deb' | sort -V | tail -n 1)}" \
  "$run/results/pagelend.deb"
modprobe --dirname "$kernel" --set-version "$version" --show-depends --all \
  virtio_pci virtio_blk 9pnet_virtio 9p overlay crc32c_generic ext4 |
  awk '$1 == "insmod" && !seen[$2]++ {printf "%02d %s\n", ++count, $2}' |
  while read -r order module; do
    if [[ $module == *.xz ]]; then xzcat "$module"; else cat "$module"; fi >"$initrd/modules/$order.ko"
  done
echo "$PWD" >"$initrd/etc/repository"
ln -s "$kernel/lib/modules" "$initrd/etc/all-modules"
cat >"$initrd/etc/run-tests" <<END
touch /results/begun
cd ${PWD@Q}
cp ${kernel@Q}/{,usr/}sbin/* /usr/sbin
modprobe --all fuse loop
dpkg --force-depends --install /results/pagelend.deb >/dev/null 2>&1
python3 -B tests/kernel/hold_counter.py
# So small a machine allows about 3,400 tasks, and jobs would get no scouts or evicting threads.
ulimit -u 30000
export THROW_AWAY_MACHINE=1
${*@Q}
END
(cd "$initrd" && find . | cpio --quiet --create --format newc --owner 0:0) >"$run/initrd.cpio"
truncate --size 12G "$run/disk"

share() { echo "local,path=$1,mount_tag=$2,security_model=none,multidevs=remap"; }
# QEMU now and then crashes a kernel that patches itself as it boots, before the command has begun.
# With SMAP, QEMU before 9.1 takes a runner's iretq for an access by the kernel, which then oopses.
for _ in 1 2 3; do
  mkfs.ext4 -q -F "$run/disk"
  timeout --foreground "${SECONDS_AT_MOST:-3000}" \
    qemu-system-x86_64 -nodefaults -display none -no-reboot -serial stdio \
    -accel tcg -cpu max,-smap -smp "$(($(nproc) < 4 ? $(nproc) : 4))" -m "${GUEST_MEMORY:-900M}" \
    -kernel "$kernel/boot/vmlinuz-$version" -initrd "$run/initrd.cpio" \
    -append "console=ttyS0 quiet panic=-1 ${KERNEL_OPTIONS-}" \
    -drive "file=$run/disk,format=raw,if=virtio,cache=unsafe" \
    -virtfs "$(share /usr usr),readonly=on" -virtfs "$(share "$PWD" repository),readonly=on" \
    -virtfs "$(share "$run/results" results)" </dev/null
  [[ ! -e $run/results/begun ]] || break
done
[[ -e $run/results/passed ]]
