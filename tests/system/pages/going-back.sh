# shellcheck shell=bash
save_steps supernova 18000 19000 20000
program job.sh <<'END'
cairn restore supernova restart resumed
END
block 'cairn rewind'
await_jobs
same "$(<resumed/step)" 19000

program solver <<'END'
echo $(($(<"$1/step") + 500)) >"$1/step"
END
# shellcheck disable=SC2034
token=$(uuidgen)
block './solver state/'
same "$(cairn get supernova restart step)" 19500
