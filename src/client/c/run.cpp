#include "base/text.hpp"
#include "client/c/handles.hpp"

using namespace cairn;
using namespace cairn::c;

namespace {

template <class Find>
cairn_code find_version(const cairn_run* run, uint64_t* id, bool* found, const char* kind, Find find) {
  return guarded([&] {
    auto& result = given(id, "the place for the ID");
    const std::optional<VersionId> version = find(of(run));
    if (!tell(found, version.has_value())) {
      of(run).versions();  // Throws if there is no such run.
      fail(Errc::not_found, "run {} has no {} version", quote(of(run).name()), kind);
    }
    if (version) result = *version;
  });
}

cairn_code persist_with(decltype(&Run::persist) call, const cairn_run* run, uint64_t id, int64_t limit_ms,
                        bool* persisted) {
  return guarded([&] {
    if (!tell(persisted, (of(run).*call)(id, limit_from(limit_ms)))) {
      fail(Errc::unavailable, "version {} of run {} was not persisted within {} ms", id,
           quote(of(run).name()), limit_ms);
    }
  });
}

}  // namespace

cairn_code cairn_open_run(const cairn_store* store, const char* name, cairn_run** run) {
  return guarded([&] {
    auto& result = cleared(run);
    result = new cairn_run{of(store).run(std::string(text(name, "the run's name")))};
  });
}

void cairn_close_run(cairn_run* run) { delete run; }

cairn_code cairn_newest(const cairn_run* run, uint64_t* id, bool* found) {
  return find_version(run, id, found, "committed", [](const Run& ours) { return ours.newest(); });
}

cairn_code cairn_newest_fit(const cairn_run* run, uint64_t* id, bool* found) {
  return find_version(run, id, found, "fit", [](const Run& ours) { return ours.newest_fit(); });
}

cairn_code cairn_at_step(const cairn_run* run, int64_t step, uint64_t* id, bool* found) {
  return guarded([&] {
    auto& result = given(id, "the place for the ID");
    try {
      result = of(run).at_step(step);
      tell(found, true);
    } catch (const NotFound&) {
      if (!tell(found, false)) throw;
    }
  });
}

cairn_code cairn_wait_next(const cairn_run* run, const uint64_t* after, int64_t limit_ms, uint64_t* id,
                           bool* found) {
  return find_version(run, id, found, "later", [&](const Run& ours) {
    return ours.wait_next(optional_from(after), limit_from(limit_ms));
  });
}

cairn_code cairn_list_versions(const cairn_run* run, const cairn_version_list** list) {
  return guarded([&] {
    auto& result = cleared(list);
    result = publish([&](Arena& arena) {
      const auto& versions = arena.keep(of(run).versions());
      return cairn_version_list{
          versions.size(), arena.array(versions, [&](const VersionInfo& info) { return arena.view(info); })};
    });
  });
}

cairn_code cairn_outcome(const cairn_run* run, uint64_t id, const char* job, const uint32_t* attempt,
                         const cairn_version_info** info) {
  return guarded([&] {
    auto& result = cleared(info);
    result = publish([&](Arena& arena) {
      return *arena.view(arena.keep(of(run).outcome(id, or_empty(job), optional_from(attempt))));
    });
  });
}

cairn_code cairn_abort_version(const cairn_run* run, uint64_t id, const char* reason) {
  return guarded([&] { *or_empty(reason) != '\0' ? of(run).abort(id, reason) : of(run).abort(id); });
}

cairn_code cairn_mark_unfit(const cairn_run* run, uint64_t id, bool unfit) {
  return guarded([&] { of(run).mark(id, {.unfit = unfit}); });
}

cairn_code cairn_mark_pinned(const cairn_run* run, uint64_t id, bool pinned) {
  return guarded([&] { of(run).mark(id, {.pinned = pinned}); });
}

cairn_code cairn_persist(const cairn_run* run, uint64_t id, int64_t limit_ms, bool* persisted) {
  return persist_with(&Run::persist, run, id, limit_ms, persisted);
}

cairn_code cairn_persist_first(const cairn_run* run, uint64_t id, int64_t limit_ms, bool* persisted) {
  return persist_with(&Run::persist_first, run, id, limit_ms, persisted);
}

cairn_code cairn_evict(const cairn_run* run, uint64_t id) {
  return guarded([&] { of(run).evict(id); });
}

cairn_code cairn_stage(const cairn_run* run, uint64_t id) {
  return guarded([&] { of(run).stage(id); });
}

cairn_code cairn_verify(const cairn_run* run, uint64_t id, cairn_verify_report* report) {
  return guarded([&] {
    write_sized({}, report, "cairn_verify_report");  // A bad struct fails before the long part.
    const VerifyReport found = of(run).verify(id);
    write_sized({0, found.segments, found.bad_shards, found.bad_archive_segments, found.unreadable_segments},
                report, "cairn_verify_report");
  });
}

cairn_code cairn_advise(const cairn_run* run, uint64_t bytes, cairn_advice* advice) {
  return guarded([&] {
    const Advice ours = of(run).advise(bytes);
    write_sized({0, ours.fits, ours.must_wait, ours.wait ? ours.wait->count() : -1, ours.free_bytes}, advice,
                "cairn_advice");
  });
}
