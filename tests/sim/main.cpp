// cairn-sim: runs the commit protocol and the catalog through seeded faults.
#include "sim/campaign.hpp"
#include "sim/scenario.hpp"

int main(int argc, char** argv) { return cairn::sim::run_campaign(argc, argv, cairn::sim::run_seed); }
