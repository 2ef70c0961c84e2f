# shellcheck shell=bash
unset CAIRN_CONFIG CAIRN_RANKS
program solver <<'END'
mkdir -p "rank$SLURM_PROCID"
((SLURM_JOB_ID == 1)) || cairn restore melt restart "rank$SLURM_PROCID" --per rank
echo "$SLURM_JOB_ID" >>"rank$SLURM_PROCID/legs"
cairn save melt "$SLURM_JOB_ID" "rank$SLURM_PROCID" --per rank
END
submit '/dev/shm'
rm -r rank?
submit '--retries'
same "$(xargs <rank3/legs)" "1 2"
block 'cairn retain'
same "$(cairn newest melt --archive melt)" 2

mkdir state && echo alone >state/file
block './archive'
same "$(cairn get melt newest file --archive archive)" alone
