# shellcheck shell=bash
compile 'tx.put_box' 'extern std::vector<double> density;'
elsewhere 'cairn history' conda/test_manual.py
