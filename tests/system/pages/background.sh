# shellcheck shell=bash
compile 'commit_async' 'extern std::vector<double> density; bool compute(std::uint64_t);'
