#include <cstring>
#include <deque>
#include <mutex>

#include "base/turns.hpp"
#include "classes.hpp"
#include "client/context/at_exit.hpp"
#include "device.hpp"
#include "view.hpp"

namespace cairn::python {
namespace {

py::object as_buffer(py::handle values) {
  // These two are the usual ones, and their buffers say all that there is to them.
  const bool plain =
      PyBytes_Check(values.ptr()) || std::strcmp(Py_TYPE(values.ptr())->tp_name, "numpy.ndarray") == 0;
  if (!plain) helpers.check_storable(values);
  if (PyObject_CheckBuffer(values.ptr()) != 0) return py::reinterpret_borrow<py::object>(values);
  return helpers.exact_array(values);
}

void put_copy(Transaction& tx, const std::string& key, const View& view, const Layout& layout) {
  if (view.dense()) return tx.put(key, view.data(), view.size(), layout);
  auto [count, cells] = view.block();
  tx.put_cells(key, count, {cells.data, cells.type, std::move(cells.strides)}, layout);
}

/// Passes on the buffers of a Python iterator, as a source for Transaction::put_stream.
class Chunks {
 public:
  explicit Chunks(const py::iterable& chunks) : iterator_(py::iter(chunks)) {}

  std::size_t fill(void* into, std::size_t capacity, Unlocked& unlocked) {
    while (!ended_ && (!chunk_ || taken_ == chunk_->size())) {
      std::exception_ptr trouble;
      unlocked.relock_for([&] { trouble = advance(); });
      if (trouble) std::rethrow_exception(trouble);
    }
    if (ended_) return 0;
    const std::size_t size = std::min(capacity, chunk_->size() - taken_);
    std::memcpy(into, static_cast<const std::byte*>(chunk_->data()) + taken_, size);
    taken_ += size;
    return size;
  }

 private:
  // A Python exception stays pending, and is raised once the library has aborted the version.
  std::exception_ptr advance() try {
    chunk_.reset();
    taken_ = 0;
    const auto item = py::reinterpret_steal<py::object>(next_item(iterator_.ptr()));
    if (PyErr_Occurred() != nullptr) throw py::error_already_set();
    ended_ = !item;
    if (item) chunk_.emplace(item, View::read).require_plain_bytes();
    return nullptr;
  } catch (py::error_already_set& error) {
    const std::string type = PyExceptionClass_Name(error.type().ptr());
    error.restore();
    return std::make_exception_ptr(Aborted("its source raised " + type));
  } catch (...) {
    return std::current_exception();
  }

  py::iterator iterator_;
  std::optional<View> chunk_;
  std::size_t taken_ = 0;
  bool ended_ = false;
};

/// A Transaction, its Commit, and the memory that they have borrowed.
class Writing {
 public:
  explicit Writing(Transaction transaction) : id(transaction.id()), transaction_(std::move(transaction)) {}
  Writing(const Writing&) = delete;
  Writing& operator=(const Writing&) = delete;

  ~Writing() {
    close();
    // A commit that nobody saw end may still be reading these.
    if (committing_) std::ranges::for_each(borrowed_, [](auto& view) { (void)view.release(); });
  }

  const VersionId id;

  bool committing() const { return committing_; }

  void close() {
    commit_.reset();
    transaction_.close();
  }

  void put(py::handle name, py::handle given, bool copy, py::handle device) {
    const std::string key = to_text(name, "the key");
    const py::object values = as_buffer(given);
    const View view(values, View::read);
    const Layout layout = view.layout();
    if (copy || !view.dense() || !device.is_none())
      return in_turn([&](Transaction& tx) { put_copy(tx, key, view, layout); }, device);
    const View& kept = *borrowed_.emplace_back(std::make_unique<View>(values, View::read));
    in_turn([&, data = kept.data(), size = kept.size()](Transaction& tx) {
      tx.put_borrowed(key, data, size, layout);
    });
  }

  void put_many(const py::dict& given) {
    // Batches are small, so that the library packs one while the next is converted.
    constexpr std::size_t batch = 256;
    struct Block {
      Block(py::handle name, py::handle values) : key(to_text(name, "a key")), view(values, View::read) {}

      std::string key;
      View view;
      Layout layout = view.layout();
    };
    std::deque<Block> blocks;
    const auto flush = [&] {
      in_turn([&](Transaction& tx) {
        for (const Block& block : blocks) put_copy(tx, block.key, block.view, block.layout);
      });
      blocks.clear();
      if (PyErr_CheckSignals() != 0) throw py::error_already_set();
    };
    for (const auto& [name, values] : given) {
      blocks.emplace_back(name, as_buffer(values));
      if (blocks.size() == batch) flush();
    }
    flush();
  }

  void put_stream(py::handle name, const py::iterable& given, py::handle element, py::handle shape) {
    const std::string key = to_text(name, "the key");
    const Layout layout{View(element, View::read).type(), to_wholes<std::uint64_t>(shape, "a dimension")};
    Chunks chunks(given);
    transaction_.use([&](Transaction& tx, Unlocked& unlocked) {
      const std::lock_guard turn(turns_);
      tx.put_stream(
          key, [&](void* into, std::size_t room) { return chunks.fill(into, room, unlocked); }, layout);
    });
  }

  void put_box(py::handle array, py::handle start, py::handle values, py::handle device) {
    const std::string name = to_text(array, "the array's name");
    const View view(as_buffer(values), View::read);
    const Box box{to_point(start), view.count()};
    auto [data, type, strides] = view.cells();
    const Source cells{data, type, std::move(strides)};
    in_turn([&](Transaction& tx) { tx.put_box(name, box, cells); }, device);
  }

  void erase(py::handle name) {
    in_turn([key = to_text(name, "the key")](Transaction& tx) { tx.erase(key); });
  }

  void erase_box(py::handle array, py::handle given) {
    const Box box = to_box(given);
    in_turn([&, name = to_text(array, "the array's name")](Transaction& tx) { tx.erase_box(name, box); });
  }

  void erase_array(py::handle array) {
    in_turn([name = to_text(array, "the array's name")](Transaction& tx) { tx.erase_array(name); });
  }

  void advance() {
    in_turn([](Transaction& tx) { tx.advance(); });
  }

  void start_commit(bool in_background) {
    std::optional<Commit> commit;
    in_turn([&](Transaction& tx) { commit = tx.start_commit(in_background); });
    committing_ = true;
    if (!commit_) commit_.emplace(std::move(*commit));
  }

  bool ready(std::int64_t milliseconds) const {
    if (!commit_) fail(Errc::invalid, "no commit is in progress");
    return commit_->use([&](const Commit& one) { return one.ready(Millis(milliseconds)); });
  }

  /// With `unawaited`, the caller is not the program but waits in its place.
  py::object wait(bool unawaited) {
    if (!commit_) fail(Errc::invalid, "no commit is in progress");
    const Handle<Commit> commit = *commit_;
    commit.use([](const Commit& one) { return one.ready(Millis::max()); });
    ended();
    return to_python(commit.use([unawaited](const Commit& one) {
      try {
        return one.wait();
      } catch (const Error&) {
        // Counted here, as an interpreter that is ending may never run this thread again.
        if (unawaited) client::count_unawaited_failure();
        throw;
      }
    }));
  }

  void abort(py::handle why) {
    transaction_.use([reason = to_text(why, "the reason")](Transaction& tx) { tx.abort(reason); });
    ended();
  }

  // For when an exception is on its way already, which neither a second one nor a long wait should hide.
  void abandon(py::handle why) {
    if (!transaction_.usable()) return;
    const bool aborted = transaction_.use([reason = to_text(why, "the reason")](Transaction& tx) {
      const InterruptScope briefly([end = after(3s)] { return Clock::now() > end; });
      return attempt([&] { return tx.abort(reason), Done{}; }).ok();
    });
    if (aborted) ended();
  }

  py::object stats() const { return getter<&Transaction::stats>(transaction_); }

 private:
  template <class Work>
  void in_turn(const Work& work, py::handle device = Py_None) {
    transaction_.use([&](Transaction& tx, Unlocked& unlocked) {
      const std::lock_guard turn(turns_);
      tx.set_device(to_copy(device, unlocked));  // Each turn replaces the last one's.
      work(tx);
    });
  }

  void ended() { std::exchange(borrowed_, {}); }

  std::vector<std::unique_ptr<View>> borrowed_;
  Handle<Transaction> transaction_;
  std::optional<Handle<Commit>> commit_;
  bool committing_ = false;
  /// Lets Python's threads share a Transaction, which is for one at a time.
  Turns turns_{"a signal handler or a stream used a transaction in the middle of its put"};
};

}  // namespace

py::object wrap(Transaction transaction) {
  return py::cast(std::make_unique<Writing>(std::move(transaction)));
}

void define_transaction(py::module_& module) {
  define_class<Writing>(module, "Transaction")
      .def("id", [](const Writing& self) { return self.id; })
      .def("committing", &Writing::committing)
      .def("put", &Writing::put)
      .def("put_many", &Writing::put_many)
      .def("put_stream", &Writing::put_stream)
      .def("put_box", &Writing::put_box)
      .def("erase", &Writing::erase)
      .def("erase_box", &Writing::erase_box)
      .def("erase_array", &Writing::erase_array)
      .def("advance", &Writing::advance)
      .def("start_commit", &Writing::start_commit)
      .def("ready", &Writing::ready)
      .def("wait", &Writing::wait)
      .def("abort", &Writing::abort)
      .def("abandon", &Writing::abandon)
      .def("stats", &Writing::stats);
}

}  // namespace cairn::python
