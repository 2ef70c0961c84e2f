# shellcheck shell=bash
program solver <<END
exec /usr/bin/python3 "$SOURCE/tests/system/unchanged/fields.py" "\$LAST" "\$@"
END
LAST=1 submit 'cairn exec' --nodes 1
LAST=2 submit 'cairn exec' --nodes 1 --ntasks 3
same "$(column_of sim state)" "persisted persisted"
cairn restore sim newest result
h5dump --attribute step result/chk2.h5 | grep -q '(0): 2'
