#!/usr/bin/env bash
# Sets up one host of a benchmark cluster, so that a site's own launcher (srun, pdsh, ...) can start the rest.
# Every host gets the same options, and `cairn` on its PATH.
set -euo pipefail

usage() {
  cat >&2 <<'TEXT'
Usage: site.sh ROLE --buffers H1,H2,... --archive HOST --folder PATH --secret FILE [OPTIONS]

  archive    runs the object service on HOST. Start it first.
  node I     runs buffer node I, on the Ith of --buffers
  client     only writes PATH/cluster.toml, which clients take as their configuration

  --secret FILE        32 or more random letters and digits, the same on every host
  --capacity SIZE      of each node [4GiB]
  --archive-rate N     bytes a second [no cap]
  --archive-latency MS before each reply [0]
  --archive-folder DIR where the objects go [PATH/archive]
  --tls WHEN           on or off. The object service has no TLS either way [on]
TEXT
  exit 2
}

role=${1:-} number='' capacity=4GiB rate=0 latency=0 buffers='' archive='' folder='' secret_file='' objects='' tls=on
shift || usage
if [[ $role == node ]]; then
  number=${1:-}
  shift || usage
fi
while (($# >= 2)); do
  case $1 in
    --buffers) buffers=$2 ;;
    --archive) archive=$2 ;;
    --folder) folder=$2 ;;
    --secret) secret_file=$2 ;;
    --capacity) capacity=$2 ;;
    --archive-rate) rate=$2 ;;
    --archive-latency) latency=$2 ;;
    --archive-folder) objects=$2 ;;
    --tls) tls=$2 ;;
    *) usage ;;
  esac
  shift 2
done
[[ $# == 0 && $buffers && $archive && $folder == /* && $secret_file ]] || usage

secret=$(<"$secret_file")
endpoint=http://$archive:7430
export AWS_ACCESS_KEY_ID=cairn AWS_SECRET_ACCESS_KEY=$secret
umask 077
mkdir -p "$folder"
{
  printf 'cluster = "bench-%s"\nsecret = "%s"\ntls = "%s"\n' "$archive" "$secret" "$tls"
  printf '[archive]\nurl = "s3://cairn"\nendpoint = "%s"\ntls = "off"\n' "$endpoint"
  IFS=, read -ra hosts <<<"$buffers"
  for i in "${!hosts[@]}"; do
    printf '[[node]]\naddress = "%s:7420"\nfolder = "node-%d"\ncapacity = "%s"\n' "${hosts[i]}" "$i" "$capacity"
  done
} >"$folder/cluster.toml"

case $role in
  archive)
    objects=${objects:-$folder/archive}
    mkdir -p "$objects/cairn"
    # `cairn init` starts the archive's log. Its own configuration, with another secret, is not used.
    (
      scratch=$(mktemp -d)
      trap 'rm -r "$scratch"' EXIT
      cairn init "$scratch" --hosts "$buffers" --folder "$folder" --capacity 1TB --archive s3://cairn \
        --archive-endpoint "$endpoint" --archive-tls off >/dev/null
    ) &
    exec cairn-object-service --folder "$objects" --listen "$archive:7430" --rate "$rate" --latency-ms "$latency"
    ;;
  node) exec cairn node --config "$folder/cluster.toml" --node "$number" ;;
  client) ;;
  *) usage ;;
esac
