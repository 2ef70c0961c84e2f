#!/usr/bin/env bash
# Runs system tests of `cairn exec` with their odd and even ranks on two Linux NFS 4.2 clients, with default caching,
# and test_network_save.py.
# All is in one emulated machine, which has no network and sees this one's files read-only. It needs Debian on
# x86-64, with qemu-system-x86. It is too slow for CI.
#
#   tests/nfs/run.sh PYTEST_ARGUMENT...
set -euo pipefail
source=$(realpath "$(dirname "$0")/../..")
guest=$source/build-nfs

# The packages are only unpacked, as installing them would start servers here.
if [[ ! -e $guest/initrd ]]; then
  mkdir -p "$guest/start/host"
  cd "$guest"
  apt-get download -qq busybox-static kmod nfs-kernel-server libwrap0 \
    "$(apt-cache depends linux-image-amd64 | awk '/Depends/ { print $2 }')"
  for package in *.deb; do dpkg -x "$package" . && rm "$package"; done
  kernel=$(ls lib/modules)
  (exec -a depmod bin/kmod -b . "$kernel")
  cp bin/busybox start
  {
    echo '#!/busybox sh'
    (exec -a modprobe bin/kmod -d . -S "$kernel" -D -a virtio_pci 9pnet_virtio 9p veth nfsd nfsv3 nfsv4) |
      awk '$1 == "insmod" && !seen[$2]++ { print $2 }' | while read -r module; do
      cp "$module" start
      echo "/busybox insmod /${module##*/}"
    done
    echo '/busybox mount -t 9p -o ro,trans=virtio,cache=loose,msize=512000 host /host'
    echo "exec /busybox switch_root /host $source/tests/nfs/guest.sh"
  } >start/init
  chmod +x start/init
  (cd start && find . | ./busybox cpio -o -H newc) >initrd
  rm -r start lib/modules
fi

arguments=$(printf '%q ' "$@" | base64 -w0)
qemu-system-x86_64 -accel tcg -cpu Westmere -smp 4 -m 5G -nic none -display none -serial stdio -no-reboot \
  -kernel "$guest"/boot/vmlinuz-* -initrd "$guest/initrd" \
  -append "console=ttyS0 quiet mitigations=off panic=-1 ARGUMENTS=$arguments" \
  -virtfs local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap </dev/null |
  awk -W interactive '{ print } /^The tests have passed/ { passed = 1 } END { exit !passed }'
