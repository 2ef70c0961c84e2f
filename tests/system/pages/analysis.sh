# shellcheck shell=bash
elsewhere 'xarray.open_dataset' conda/test_manual.py
elsewhere 'cairn export' conda/test_manual.py
elsewhere 'cairn.yt.load' amrex_yt.py
