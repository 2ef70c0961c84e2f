# shellcheck shell=bash
elsewhere 'cairn::amr::save_particles' amrex.sh
