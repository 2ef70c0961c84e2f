# shellcheck shell=bash
save_steps supernova 500 1000
block '--drain newest'
cairn retain supernova | grep -q 'multiples of 1000'
cairn evict supernova restart
