// The AMReX adapter against the cluster that CAIRN_CONFIG names. The packaged AMReX has no MPI, so this
// process plays each rank in turn, with a MultiFab that gives the other ranks' boxes away.
#include <AMReX_iMultiFab.H>
#include <gtest/gtest.h>
#include <cairn/amrex.hpp>

#include "c/device.h"

namespace {

using amrex::BoxArray;
using amrex::IntVect;
using amrex::MultiFab;
using cairn::amr::GhostCells;
using Levels = amrex::Vector<MultiFab>;

constexpr int components = 3;
constexpr double unset = -1e30;

/// Each level is cut in two or more along every axis. The finest has two patches that meet only in part.
BoxArray boxes_of(int level, const IntVect& type, int longest = 8) {
  amrex::BoxList list(amrex::Box(IntVect(level == 0 ? -8 : 4), IntVect(15 + 4 * level)));
  if (level == 2)
    list.push_back(amrex::Box(IntVect(AMREX_D_DECL(24, 9, 0)), IntVect(AMREX_D_DECL(29, 30, 6))));
  return BoxArray(list).maxSize(longest).convert(type);
}

amrex::DistributionMapping share_of(const BoxArray& boxes, int rank, int ranks) {
  amrex::Vector<int> owners(boxes.size());
  for (int i = 0; i < owners.size(); ++i) owners[i] = (i + 1) % ranks == rank ? 0 : 1;
  return amrex::DistributionMapping(owners);
}

double value_at(int i, int j, int k, int n) { return i + 100.0 * j + 1e4 * k + 1e6 * n; }

/// Boxes disagree about the cells and nodes that they share, by `spread` times their index.
template <class Visit>
void for_each_value(MultiFab& field, double spread, const Visit& visit) {
  for (const int index : field.IndexArray()) {
    const auto values = field.array(index);
    amrex::LoopOnCpu(field.fabbox(index), field.nComp(), [&](int i, int j, int k, int n) {
      visit(values(i, j, k, n), value_at(i, j, k, n) + spread * index, field.box(index).contains(i, j, k));
    });
  }
}

MultiFab filled(const BoxArray& boxes, double spread, int rank = 0, int ranks = 1) {
  MultiFab field(boxes, share_of(boxes, rank, ranks), components, IntVect(AMREX_D_DECL(2, 1, 3)));
  for_each_value(field, spread, [](double& value, double right, bool) { value = right; });
  return field;
}

MultiFab blank(const BoxArray& boxes, int ghosts, int rank = 0, int ranks = 1) {
  MultiFab field(boxes, share_of(boxes, rank, ranks), components, ghosts);
  field.setVal(unset);
  return field;
}

int wrong_values(MultiFab& field, double spread, bool ghosts_too) {
  int wrong = 0;
  for_each_value(field, spread, [&](double value, double right, bool valid) {
    wrong += value != (valid || ghosts_too ? right : unset);
  });
  return wrong;
}

class Adapter : public testing::TestWithParam<IntVect> {
 protected:
  cairn::Version save(cairn::VersionId id, int levels, double spread, GhostCells ghost_cells,
                      const cairn::WriteOptions& options = {}) {
    constexpr std::uint32_t ranks = 3;
    std::vector<cairn::Commit> commits;
    for (std::uint32_t rank = 0; rank < ranks; ++rank) {
      Levels state;
      for (int level = 0; level < levels; ++level)
        state.push_back(filled(boxes_of(level, GetParam()), spread, rank, ranks));
      auto transaction = run.begin(id, {rank, ranks, "job"}, options);
      cairn::amr::save(transaction, "state", state, ghost_cells);
      commits.push_back(transaction.commit_async());
    }
    commits.back().wait();
    return run.open(id);
  }

  const testing::TestInfo& test = *testing::UnitTest::GetInstance()->current_test_info();
  cairn::Run run =
      cairn::Store::connect().run("amrex-" + std::to_string(AMREX_SPACEDIM) + "d-" + test.name());
};

TEST_P(Adapter, EveryValueAndTheLayoutComeBackOnOtherRanks) {
  const cairn::Version version = save(1, 3, 1.0 / 1024, GhostCells::save);
  Levels state;
  ASSERT_EQ(cairn::amr::restore(version, "state", state), 3);
  for (int level = 0; level < 3; ++level) {
    EXPECT_EQ(state[level].boxArray(), boxes_of(level, GetParam()));
    EXPECT_EQ(state[level].nComp(), components);
    EXPECT_EQ(state[level].nGrowVect(), IntVect(AMREX_D_DECL(2, 1, 3)));
    EXPECT_EQ(wrong_values(state[level], 1.0 / 1024, true), 0);
  }
  for (int rank = 0; rank < 2; ++rank) {
    std::vector<std::unique_ptr<MultiFab>> share;
    for (const auto& layout : cairn::amr::layouts_of(version, "state"))
      share.push_back(std::make_unique<MultiFab>(blank(layout.boxes, 1, rank, 2)));
    ASSERT_EQ(cairn::amr::restore(version, "state", share), 3);
    for (const auto& field : share) EXPECT_EQ(wrong_values(*field, 1.0 / 1024, true), 0);
  }
}

TEST_P(Adapter, ValidCellsComeBackOnOtherBoxesAndByCoordinates) {
  const cairn::Version version = save(1, 3, 0, GhostCells::skip);
  for (const int longest : {5, 8, 64}) {
    MultiFab field = blank(boxes_of(2, GetParam(), longest), 1);
    cairn::amr::restore(version, "state/level/2", field);
    EXPECT_EQ(wrong_values(field, 0, false), 0);
  }
  EXPECT_EQ(version.array("state/level/0").cell<double>({AMREX_D_DECL(-3, 0, 0), 2}), value_at(-3, 0, 0, 2));
  MultiFab wider = blank(boxes_of(0, GetParam()), 0);
  EXPECT_THROW(cairn::amr::restore(version, "state/level/1", wider), cairn::NotFound);
  MultiFab thinner(wider.boxArray(), wider.DistributionMap(), 1, 0);
  EXPECT_THROW(cairn::amr::restore(version, "state/level/0", thinner), cairn::Invalid);
  EXPECT_THROW(cairn::amr::layouts_of(version, "other"), cairn::NotFound);
}

TEST_P(Adapter, AVersionOnABaseReplacesTheHierarchyAndKeepsTheRest) {
  amrex::iMultiFab flags(boxes_of(1, GetParam()), share_of(boxes_of(1, GetParam()), 0, 1), 1, 1);
  flags.setVal(7);
  const std::vector<MultiFab> none;
  auto first = run.begin(1, {0, 1, "job"});
  const MultiFab old = filled(boxes_of(0, GetParam(), 6), 0);
  cairn::amr::save(first, "state", std::vector{&old, &old, &old});
  cairn::amr::save(first, "flags", flags);
  EXPECT_THROW(cairn::amr::save(first, "none", none), cairn::Invalid);
  EXPECT_THROW(cairn::amr::save(first, "undefined", MultiFab()), cairn::Invalid);
  first.put("junk/layout", std::string(40, 'j'));
  first.commit();

  cairn::WriteOptions options;
  options.base = 1;
  const cairn::Version version = save(2, 2, 0.5, GhostCells::save, options);
  Levels state;
  ASSERT_EQ(cairn::amr::restore(version, "state", state), 2);
  for (MultiFab& field : state) EXPECT_EQ(wrong_values(field, 0.5, true), 0);
  EXPECT_THROW(version.array("state/level/2"), cairn::NotFound);
  amrex::iMultiFab again;
  cairn::amr::restore(version, "flags", again);
  EXPECT_TRUE(again.min(0, 1) == 7 && again.max(0, 1) == 7);
  EXPECT_THROW(cairn::amr::layout_of(version, "junk"), cairn::Invalid);
}

TEST_P(Adapter, GhostCellsComeBackOnCoarsenedBoxes) {
  const BoxArray coarse = boxes_of(0, IntVect(0)).coarsen(2).convert(GetParam());
  auto transaction = run.begin(1);
  cairn::amr::save(transaction, "field", filled(coarse, 0.5));
  transaction.commit();
  MultiFab field = blank(coarse, 1);
  cairn::amr::restore(run.open(1), "field", field);
  EXPECT_EQ(wrong_values(field, 0.5, true), 0);
}

TEST_P(Adapter, RimsThatAreOneRowComeBack) {
  const amrex::Box box = amrex::convert(amrex::Box(IntVect(0), IntVect(5)), GetParam());
  MultiFab field = filled(BoxArray(box), 0);
  auto first = run.begin(1);
  cairn::amr::save(first, "field", field);
  first.commit();

  std::vector<std::byte> layout = run.open(1).get("field/layout");
  layout[0] = std::byte{1};
  std::vector<double> rim;
  amrex::LoopOnCpu(field.fabbox(0), components, [&](int i, int j, int k, int n) {
    if (!amrex::enclosedCells(box).contains(i, j, k)) rim.push_back(value_at(i, j, k, n));
  });
  cairn::WriteOptions options;
  options.base = 1;
  auto second = run.begin(2, {}, options);
  second.put("field/layout", layout);
  second.erase_array("field/rims");
  second.put_box("field/rims", {{0, 0}, {1, static_cast<std::int64_t>(rim.size())}},
                 {rim.data(), cairn::Type::f64, {}});
  second.commit();
  field.setVal(unset);
  cairn::amr::restore(run.open(2), "field", field);
  EXPECT_EQ(wrong_values(field, 0, true), 0);
}

TEST_P(Adapter, DerivedComponentsAreNotStoredInGhostCellsEither) {
  constexpr int width = AMREX_D_PICK(8000, 70, 14);
  const BoxArray boxes(amrex::convert(amrex::Box(IntVect(0), IntVect(width)), GetParam()));
  MultiFab field(boxes, share_of(boxes, 0, 1), components, width / 2);
  const auto values = field.array(0);
  amrex::LoopOnCpu(field.fabbox(0), components, [&](int i, int j, int k, int n) {
    values(i, j, k, n) = n == 0 ? 1 + amrex::Random() : values(i, j, k, 0) * values(i, j, k, n - 1);
  });
  cairn::StoreOptions options;
  options.effort = cairn::StoreOptions::Effort::best;
  auto transaction = cairn::Store::connect(options).run(run.name()).begin(1);
  cairn::amr::save(transaction, "field", field);
  const cairn::WriteStats stats = transaction.commit();
  EXPECT_LT(stats.stored_bytes, stats.bytes / 3);
}

TEST_P(Adapter, LevelsThatTheVersionLacksAreCleared) {
  const cairn::Version version = save(1, 1, 0, GhostCells::save);
  Levels state(2);
  state[1] = blank(boxes_of(1, GetParam()), 0);
  ASSERT_EQ(cairn::amr::restore(version, "state", state), 1);
  EXPECT_FALSE(state[1].isDefined());
  state[1] = blank(boxes_of(1, GetParam()), 0);
  std::vector<MultiFab*> pointers{&state[0], &state[1], nullptr};
  ASSERT_EQ(cairn::amr::restore(version, "state", pointers), 1);
  EXPECT_FALSE(state[1].isDefined());
}

TEST_P(Adapter, UnusedLevelsAtTheEndAreLeftOut) {
  Levels state(4);
  for (int level = 0; level < 2; ++level) state[level] = filled(boxes_of(level, GetParam()), 0);
  auto transaction = run.begin(1);
  cairn::amr::save(transaction, "state", state);
  cairn::amr::save(transaction, "pointers", std::vector<MultiFab*>{&state[0], &state[2], nullptr});
  EXPECT_THROW(cairn::amr::save(transaction, "hole", std::vector{&state[2], &state[1]}), cairn::Invalid);
  EXPECT_THROW(cairn::amr::save(transaction, "none", Levels(2)), cairn::Invalid);
  transaction.commit();
  EXPECT_EQ(cairn::amr::layouts_of(run.open(1), "state").size(), 2);
  EXPECT_EQ(cairn::amr::layouts_of(run.open(1), "pointers").size(), 1);
}

TEST_P(Adapter, BoxesThatOverlapKeepTheirOwnValues) {
  amrex::BoxList flat = boxes_of(0, IntVect(0)).boxList();
  for (amrex::Box& box : flat) box.setRange(AMREX_SPACEDIM - 1, 0);
  for (BoxArray boxes :
       {BoxArray(flat), boxes_of(2, IntVect(0)).grow(1), boxes_of(0, IntVect(0), 3).coarsen(2)}) {
    boxes.convert(GetParam());
    auto transaction = run.begin_next();
    cairn::amr::save(transaction, "own", filled(boxes, 1.0 / 1024));
    cairn::amr::save(transaction, "equal", filled(boxes, 0), GhostCells::skip);
    transaction.commit();
    const cairn::Version version = *run.restart();
    MultiFab same = blank(boxes, 1);
    cairn::amr::restore(version, "own", same);
    EXPECT_EQ(wrong_values(same, 1.0 / 1024, true), 0);
    MultiFab other = blank(boxes.maxSize(2), 1);
    cairn::amr::restore(version, "equal", other);
    EXPECT_EQ(wrong_values(other, 0, false), 0);
  }
}

class DeviceArena : public amrex::Arena {
 public:
  void* alloc(std::size_t size) override { return std::exchange(next_, next_ + align(size)); }
  void free(void*) override {}
  bool isHostAccessible() const override { return false; }

 private:
  char* next_ = device_allocate();
};

void copy_fabs(MultiFab& to, const MultiFab& from, bool to_device) {
  for (const int index : to.IndexArray())
    device_memcpy(to[index].dataPtr(), from[index].dataPtr(), to[index].nBytes(), to_device);
}

TEST_P(Adapter, EveryValueGoesFromADeviceAndComesBackToOne) {
  const auto copy = [](void* to, const void* from, std::size_t size, cairn::Direction direction) {
    device_memcpy(to, from, size, direction == cairn::Direction::to_device);
  };
  const int side = AMREX_D_PICK(100'000, 300, 44);
  for (const BoxArray& boxes :
       {boxes_of(2, GetParam()), BoxArray(amrex::Box(IntVect(0), IntVect(side), GetParam()))}) {
    MultiFab host = filled(boxes, 1.0 / 1024);
    DeviceArena arena;
    const auto on_device = [&] {
      Levels levels;
      levels.emplace_back(boxes, host.DistributionMap(), components, host.nGrowVect(),
                          amrex::MFInfo().SetArena(&arena));
      return levels;
    };
    Levels saved = on_device();
    copy_fabs(saved[0], host, true);
    auto transaction = run.begin_next();
    cairn::amr::save(transaction, "state", saved, GhostCells::save, copy);
    transaction.put("host", &side, sizeof side);
    transaction.commit();

    Levels restored = on_device();
    cairn::amr::restore(run.open(transaction.id()), "state", restored, copy);
    copy_fabs(host, restored[0], false);
    EXPECT_EQ(wrong_values(host, 1.0 / 1024, true), 0);
  }
}

INSTANTIATE_TEST_SUITE_P(CellsFacesAndNodes, Adapter,
                         testing::Values(IntVect(0), IntVect::TheDimensionVector(AMREX_SPACEDIM - 1),
                                         IntVect(1)));

}  // namespace

int main(int argc, char** argv) {
  testing::InitGoogleTest(&argc, argv);
  amrex::Initialize(argc, argv);
  if (cairn::amr::participant().ranks > 1) amrex::Abort("run this test as one process");
  const int result = RUN_ALL_TESTS();
  amrex::Finalize();
  return result;
}
