# shellcheck shell=bash
save_steps supernova 250 500 750 1000 1250 1500 1750 2000
block 'cairn prune'
same "$(column_of supernova step)" "500 1000 1500 1750 2000"
cairn retain supernova | grep -q 1000
