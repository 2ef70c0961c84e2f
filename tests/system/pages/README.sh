# shellcheck shell=bash
# The build is there already, and the first try's folders go into this one.
make() { same "$*" build; }
ln -s "$BUILD" build
cp -r "$SOURCE/docs" .
sed -i "s|/var/tmp/|$PWD/|g" "$(file_of 'cairn job')" "$(file_of 'cairn up')"
block 'cairn job'
diff -r docs melt-docs
trap '[[ ! -d cairn ]] || cairn down cairn' EXIT
block 'cairn up'
diff -r docs cairn-docs

compile 'run.restart(me)' 'extern std::vector<cairn::ReadRequest> requests;
  struct Box { std::string key; std::vector<double> values; std::vector<std::uint64_t> shape; };
  extern std::vector<Box> boxes;'
elsewhere 'run("blob")' conda/test_manual.py
