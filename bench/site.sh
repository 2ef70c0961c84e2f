#!/usr/bin/env bash
# Sets up one host of a benchmark cluster, so that a site's own launcher (srun, pdsh, ...) can start the rest.
# Every host gets the same options, and `cairn` on its PATH.
set -euo pipefail

usage() {
  cat >&2 <<'TEXT'
Usage: site.sh ROLE --buffers H1,H2,... --archive H1,H2,... --folder PATH --secret FILE [OPTIONS]

  archive I  runs an object service on the Ith of --archive. Start these first. With several, each
             node reaches them through archive_router.py, which must lie beside this script
  node I     runs buffer node I, on the Ith of --buffers, which may be HOST:PORT
  client     only writes PATH/cluster.toml, which clients take as their configuration

  --secret FILE        32 or more random letters and digits, the same on every host
  --capacity SIZE      of each node [4GiB]
  --archive-rate N     bytes a second, in equal parts for the services [no cap]
  --archive-latency MS before each reply [0]
  --archive-folder DIR where the objects go [PATH/archive]
  --tls WHEN           on or off. The object service has no TLS either way [on]
TEXT
  exit 2
}

role=${1:-} number='' capacity=4GiB rate=0 latency=0 buffers='' archive='' folder='' secret_file='' objects='' tls=on
shift || usage
if [[ $role != client ]]; then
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
IFS=, read -ra services <<<"$archive"
endpoint=http://$archive:7430
if ((${#services[@]} > 1)); then
  endpoint=http://127.0.0.1:7431
  router=("$(dirname "$0")/archive_router.py" 7431 "${services[@]/%/:7430}")
  [[ $role == client ]] || exec setpriv --pdeathsig TERM "${router[@]}" &
  rate=$((rate / ${#services[@]}))
fi
export AWS_ACCESS_KEY_ID=cairn AWS_SECRET_ACCESS_KEY=$secret
umask 077
mkdir -p "$folder"
{
  printf 'cluster = "bench-%s"\nsecret = "%s"\ntls = "%s"\n' "${services[0]}" "$secret" "$tls"
  printf '[archive]\nurl = "s3://cairn"\nendpoint = "%s"\ntls = "off"\n' "$endpoint"
  IFS=, read -ra hosts <<<"$buffers"
  for i in "${!hosts[@]}"; do
    [[ ${hosts[i]} == *:* ]] || hosts[i]+=:7420
    printf '[[node]]\naddress = "%s"\nfolder = "node-%d"\ncapacity = "%s"\n' "${hosts[i]}" "$i" "$capacity"
  done
} >"$folder/cluster.toml"

case $role in
  archive)
    objects=${objects:-$folder/archive}
    mkdir -p "$objects/cairn"
    # `cairn init` starts the archive's log. Its own configuration, with another secret, is not used.
    ((number > 0)) || (
      scratch=$(mktemp -d)
      trap 'rm -r "$scratch"' EXIT
      cairn init "$scratch" --hosts "$buffers" --folder "$folder" --capacity 1TB --archive s3://cairn \
        --archive-endpoint "$endpoint" --archive-tls off --cluster "bench-${services[0]}" >/dev/null
    ) &
    exec cairn-object-service --folder "$objects" --listen "${services[number]}:7430" --rate "$rate" \
      --latency-ms "$latency"
    ;;
  node) exec cairn node --config "$folder/cluster.toml" --node "$number" ;;
  client) ;;
  *) usage ;;
esac
