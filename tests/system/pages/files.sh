# shellcheck shell=bash
program solver <<'END'
[[ $SLURM_PROCID != 0 ]] || echo "job $SLURM_JOB_ID" >>"$1/legs"
END
submit 'cairn restore'
cairn mark melt 9 unfit
submit 'cairn restore'
cairn restore melt newest result
same "$(uniq -c result/legs | xargs)" "8 job 1 2 job 2"
