// Succeeds if an exception that the shared library throws can be caught by its type.
#include <cairn/cairn.hpp>

int main() try {
  cairn::Store::connect().run("never-written").open(1);
  return 1;
} catch (const cairn::NotFound&) {
  return 0;
}
