#!/bin/bash
# The first process of run.sh's machine. Each client has a network, a name and mounts of its own.
set -euo pipefail
export PATH=/usr/bin:/usr/sbin HOME=/run PYTHONDONTWRITEBYTECODE=1 CAIRN_ON_HOST=/run/on-host
cd "$(dirname "$0")/../.."
guest=$PWD/build-nfs
trap '"$guest/bin/busybox" poweroff -f' EXIT
eval "set -- $(echo "$ARGUMENTS" | base64 -d)"

mount -t proc none /proc
mount -t sysfs none /sys
mount -t devtmpfs none /dev
mkdir /dev/shm /dev/pts
ln -s /proc/self/fd /dev/fd
mount -t devpts none /dev/pts
for folder in /dev/shm /tmp /run /mnt /var/lib; do mount -t tmpfs none $folder; done
ip link set lo up
hostname localhost

mkdir -p /var/lib/nfs/v4recovery
touch /var/lib/nfs/etab
mount -t nfsd none /proc/fs/nfsd
serve() { LD_LIBRARY_PATH=$guest/usr/lib/x86_64-linux-gnu PATH=$guest/sbin:$guest/usr/sbin "$@"; }
serve exportfs -i -o rw,fsid=0,no_root_squash,no_subtree_check 10.0.0.0/8:/mnt
serve rpc.mountd -N 2 -N 3
serve rpc.nfsd -N 3 --grace-time 10 8

for i in 0 1; do
  ip netns add host$i
  ip link add name port$i up type veth peer name eth0 netns host$i
  ip address add 10.0.$i.1/24 dev port$i
  ip -n host$i address add 10.0.$i.2/24 dev eth0
  ip -n host$i link set eth0 up
  mkdir /run/host$i
  nsenter --net=/run/netns/host$i unshare --uts sh -ec "hostname host$i
    mount -i -t nfs -o vers=4.2,addr=10.0.$i.1,clientaddr=10.0.$i.2 10.0.$i.1:/ /run/host$i"
done
cat >$CAIRN_ON_HOST <<'END'
#!/bin/sh
exec unshare --mount --uts sh -ec 'hostname $0; mount --bind /run/$0 /mnt; cd "$PWD"; exec "$@"' \
  host$((${OMPI_COMM_WORLD_RANK:-$PMI_RANK} % 2)) "$@"
END
chmod +x $CAIRN_ON_HOST

python3 -m pytest -p no:cacheprovider --color=no --basetemp /mnt/tests "$@"
echo "The tests have passed"
