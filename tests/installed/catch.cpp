// Succeeds if exceptions keep their types on the way out of the shared library, and on the way through it.
#include <cairn/cairn.hpp>
#include <random>

namespace {

struct Own : std::runtime_error {
  using runtime_error::runtime_error;
};

template <class Exception, class Work>
bool throws(const Work& work) try {
  work();
  return false;
} catch (const Exception&) {
  return std::uncaught_exceptions() == 0;
}

}  // namespace

int main() {
  auto run = cairn::Store::connect().run("catch-" + std::to_string(std::random_device()()));
  auto transaction = run.begin(1);
  transaction.put("key", std::string("value"));
  transaction.commit();
  const auto open_another = [&] { run.open(2); };
  const auto list = [&] { run.open(1).list("", [](const auto&) { throw Own("from a callback"); }); };
  return throws<cairn::NotFound>(open_another) && throws<std::exception>(open_another) && throws<Own>(list)
             ? 0
             : 1;
}
