# shellcheck shell=bash
compile '.reuse' 'extern std::vector<double> mesh, density;'
compile 'tx.erase' 'extern std::vector<double> density;'

echo old >old.bin
echo new >rho.bin
cairn put supernova next mesh=old.bin density=old.bin pressure=old.bin --ranks 1 --job earlier
block 'cairn put'
same "$(cairn get supernova 2 density) $(cairn get supernova 2 mesh)" "new old"
same "$(cairn get supernova 2 pressure || echo $?)" 3
