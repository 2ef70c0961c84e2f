#!/usr/bin/env bash
# A Slurm site, in namespaces of this script's own: hosts login and c1 to c6, each with its own network, /mnt
# and /dev/shm. They share /srv. It runs SCRIPT on login as `nobody`, and kills a host whose name appears in
# /srv/kill. Usage, as root: job_site.sh FOLDER BUILD SCRIPT
set -euo pipefail
(($$ == 1)) || exec unshare --pid --fork --kill-child --mount-proc --net --uts "$0" "$@"

mount -t tmpfs none /run
mkdir -p /run/site/{build,state} "$1/srv"
mount --bind "$2" /run/site/build
cp "$3" "$1/srv/script.sh"
chown -R nobody "$1/srv"
mount --bind "$1/srv" /srv
hosts=(login c{1..6})
for number in "${!hosts[@]}"; do echo "10.0.0.$((number + 1)) ${hosts[number]}"; done >/run/site/hosts
echo "127.0.0.1 localhost" >>/run/site/hosts
mount --bind /run/site/hosts /etc/hosts
mount --bind /dev/null /etc/resolv.conf

export SLURM_CONF=/run/site/slurm.conf PATH=/run/site/build/bin:/usr/sbin:/usr/bin:/sbin:/bin
export HOME=/srv TMPDIR=/mnt LD_LIBRARY_PATH=/run/site/build/lib
cat >$SLURM_CONF <<END
ClusterName=site
SlurmctldHost=login
SlurmUser=root
AuthInfo=socket=/run/site/munge
StateSaveLocation=/run/site/state
SlurmdSpoolDir=/run/site/state/%n
SlurmctldPidFile=/run/site/pid
SlurmdPidFile=/run/site/%n.pid
MailProg=/bin/true
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_min_interval=0,sched_interval=1
MessageTimeout=60
KillWait=180
KillOnBadExit=1
NodeName=c[1-6] CPUs=2
PartitionName=all Nodes=ALL Default=YES OverSubscribe=EXCLUSIVE
END
(umask 077 && head -c 128 /dev/urandom >/run/site/key)
munged --force --socket=/run/site/munge --key-file=/run/site/key --pid-file=/run/site/munge.pid \
  --seed-file=/run/site/seed --log-file=/run/site/munge.log

on() { nsenter --target "${places[$1]}" --net --uts --mount --wd=/srv "${@:2}"; }
declare -A places
ip link add switch up type bridge
for number in "${!hosts[@]}"; do
  host=${hosts[number]}
  mkdir -m 1777 "$1/$host"
  unshare --net --uts --mount sh -c \
    "hostname $host && mount --bind '$1/$host' /mnt && mount -t tmpfs none /dev/shm && exec sleep infinity" &
  places[$host]=$!
  until [[ $(<"/proc/$!/comm") == sleep ]]; do sleep 0.01; done
  ip link add "$host" up master switch type veth peer name eth0 netns $!
  on "$host" sh -c "ip link set lo up; ip address add 10.0.0.$((number + 1))/24 dev eth0; ip link set eth0 up"
  if [[ $host == login ]]; then daemon=(slurmctld); else daemon=(slurmd -N "$host"); fi
  on "$host" "${daemon[@]}" -D &>"$1/$host.log" &
done

# The link goes first, so that the host dies in silence.
{
  until [[ -s /srv/kill ]]; do sleep 0.1; done
  victim=$(</srv/kill)
  ip link set "$victim" down
  network=$(readlink "/proc/${places[$victim]}/ns/net")
  for process in /proc/[0-9]*; do
    [[ $(readlink "$process/ns/net") != "$network" ]] || kill -KILL "${process#/proc/}" || true
  done
} &
on login setpriv --reuid nobody --regid nogroup --clear-groups bash -eux /srv/script.sh
