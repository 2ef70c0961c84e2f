# shellcheck shell=bash
mkdir state
echo solved >state/field
{ echo '#!/bin/bash' && cat "$(file_of 'srun cairn save')"; } >job.sh
sbatch --ntasks 4 job.sh
await_jobs
same "$(cairn get melt step:7000 field)" solved

for rank in 0 1 2 3; do echo "$rank" >"out.$rank"; done
block 'for rank in'
same "$(for rank in 0 1 2 3; do cairn get parts 1 "part/$rank"; done | xargs)" "0 1 2 3"
