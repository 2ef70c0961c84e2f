// Meshes and particles. It leaves a version and a plotfile of the same state, which amrex_yt.py compares.
#include <AMReX_PlotFileUtil.H>
#include <gtest/gtest.h>
#include <cairn/amrex_particles.hpp>

namespace {

using amrex::IntVect;
using Tracers = amrex::ParticleContainer<1, 1, 1, 0>;
using Arrays = amrex::ParticleContainerPureSoA<AMREX_SPACEDIM + 3, 1>;
using Table = std::multimap<std::uint64_t, std::vector<double>>;

const cairn::amr::ParticleNames names{{"mass", "age", "heat"}, {"kind"}};

/// Three levels with two ratios, whose fine boxes lie across several coarse ones, as one of `ranks` has them.
struct State {
  explicit State(int rank = 0, int ranks = 1, int longest = 8) {
    const amrex::RealBox ends({AMREX_D_DECL(0., -1., 2.)}, {AMREX_D_DECL(2., 2., 3.)});
    const amrex::Box patches[] = {
        {IntVect(0), IntVect(15)}, {IntVect(10), IntVect(25)}, {IntVect(60), IntVect(83)}};
    for (const int cells : {16, 32, 128}) {
      boxes.push_back(amrex::BoxArray(patches[boxes.size()]).maxSize(longest));
      amrex::Vector<int> ranks_of(boxes.back().size());
      for (int i = 0; i < ranks_of.size(); ++i) ranks_of[i] = (i + 1) % ranks == rank ? 0 : 1;
      owners.emplace_back(ranks_of);
      // Spherical in one dimension, and cylindrical in two.
      mesh.geometry.emplace_back(amrex::Box(IntVect(0), IntVect(cells - 1)), ends, 3 - AMREX_SPACEDIM,
                                 amrex::Array<int, AMREX_SPACEDIM>{AMREX_D_DECL(0, 0, 1)});
      amrex::MultiFab& field = levels.emplace_back(boxes.back(), owners.back(), 2, 1);
      field.setVal(-1);
      for (const int index : field.IndexArray()) {
        amrex::LoopOnCpu(field.box(index), 2, [&, values = field.array(index)](int i, int j, int k, int n) {
          values(i, j, k, n) = 2 + n + std::sin((5.0 * i + 3 * j + k) / cells);
        });
      }
    }
  }

  template <class Container>
  Container particles() const {
    Container made(mesh.geometry, owners, boxes, mesh.ratios);
    if constexpr (std::is_same_v<Container, Tracers>) made.AddRealComp(true);
    return made;
  }

  cairn::amr::Mesh mesh{{}, {IntVect(2), IntVect(4)}, {"density", "phi"}};
  amrex::Vector<amrex::BoxArray> boxes;
  amrex::Vector<amrex::DistributionMapping> owners;
  amrex::Vector<amrex::MultiFab> levels;
};

Tracers scattered(int count) {
  const State state;
  auto tracers = state.particles<Tracers>();
  auto& tile = tracers.DefineAndReturnParticleTile(0, 0, 0);
  const amrex::Geometry& geometry = state.mesh.geometry[0];
  for (int i = 0; i < count; ++i) {
    Tracers::ParticleType one;
    one.id() = Tracers::ParticleType::NextID();
    one.cpu() = i % 3;
    for (int axis = 0; axis < AMREX_SPACEDIM; ++axis)
      one.pos(axis) =
          geometry.ProbLo(axis) + geometry.ProbLength(axis) * std::fmod((i + 1) * std::cbrt(2 + axis), 1);
    one.rdata(0) = 1 + i / 7.0;
    one.idata(0) = i % 5;
    tile.push_back(one);
    tile.push_back_real(0, i / 3.0);
    tile.push_back_real(1, -i);
  }
  tracers.Redistribute();
  return tracers;
}

void add_to(Table& table, const Tracers& tracers) {
  for (const auto& level : tracers.GetParticles()) {
    for (const auto& [place, tile] : level) {
      const auto& arrays = tile.GetStructOfArrays();
      for (int i = 0; i < tile.numParticles(); ++i) {
        const auto& one = tile.GetArrayOfStructs()[i];
        table.insert({one.m_idcpu,
                      {AMREX_D_DECL(one.pos(0), one.pos(1), one.pos(2)), one.rdata(0), 1.0 * one.idata(0),
                       arrays.GetRealData(0)[i], arrays.GetRealData(1)[i]}});
      }
    }
  }
}

Table table_of(const Tracers& tracers) {
  Table table;
  add_to(table, tracers);
  return table;
}

class Plot : public testing::Test {
 protected:
  cairn::Version save_on_three_ranks() {
    cairn::WriteOptions options;
    options.time = 0.25;
    std::vector<cairn::Commit> commits;
    for (std::uint32_t rank = 0; rank < 3; ++rank) {
      const State share(rank, 3);
      auto own = share.particles<Tracers>();
      for (int level = 0; level < 3; ++level) {
        for (const auto& [place, tile] : tracers.GetParticles(level)) {
          if (share.owners[level][place.first] != 0) continue;
          auto& copy = own.DefineAndReturnParticleTile(level, place.first, place.second);
          copy.resize(tile.numParticles());
          amrex::copyParticles(copy, tile);
        }
      }
      auto transaction = run.begin(1, {rank, 3, "job"}, options);
      cairn::amr::save(transaction, "state", share.levels, share.mesh);
      cairn::amr::save_particles(transaction, "tracers", own, names);
      commits.push_back(transaction.commit_async());
    }
    for (const auto& commit : commits) commit.wait();
    return run.open(1);
  }

  Table restored(cairn::VersionId id, int longest = 8) const {
    auto back = State(0, 1, longest).particles<Tracers>();
    cairn::amr::restore_particles(run.open(id), "tracers", back);
    EXPECT_TRUE(back.OK());
    return table_of(back);
  }

  const State state;
  Tracers tracers = scattered(3000);
  cairn::Run run = cairn::Store::connect().run("amrex-" + std::to_string(AMREX_SPACEDIM) + "d-" +
                                               testing::UnitTest::GetInstance()->current_test_info()->name());
};

TEST_F(Plot, TheMeshComesBack) {
  const auto mesh = cairn::amr::mesh_of(save_on_three_ranks(), "state");
  EXPECT_EQ(mesh.components, state.mesh.components);
  EXPECT_EQ(mesh.ratios, state.mesh.ratios);
  EXPECT_EQ(testing::PrintToString(mesh.geometry), testing::PrintToString(state.mesh.geometry));

  const std::string folder = "plt" + std::to_string(AMREX_SPACEDIM);
  amrex::WriteMultiLevelPlotfile(folder, 3, amrex::GetVecOfConstPtrs(state.levels), state.mesh.components,
                                 state.mesh.geometry, 0.25, {0, 0, 0}, state.mesh.ratios);
  tracers.WritePlotFile(folder, "tracers", names.reals, names.ints);

  // The same particles, on other grids than the fields'.
  auto elsewhere = State(0, 1, 32).particles<Tracers>();
  cairn::amr::restore_particles(run.open(1), "tracers", elsewhere);
  auto transaction = run.begin(2, {0, 1, "job"});
  cairn::amr::save(transaction, "state", state.levels, state.mesh);
  cairn::amr::save_particles(transaction, "tracers", elsewhere, names);
  transaction.commit();
}

TEST_F(Plot, ParticlesComeBackOnOtherRanksAndGrids) {
  const cairn::Version version = save_on_three_ranks();
  const amrex::Long next_id = Tracers::ParticleType::NextID();
  Tracers::ParticleType::NextID(1);
  for (const int longest : {8, 4, 32}) {
    EXPECT_EQ(restored(1, longest), table_of(tracers));
    Table of_two_ranks;
    for (int rank = 0; rank < 2; ++rank) {
      auto share = State(rank, 2, longest).particles<Tracers>();
      cairn::amr::detail::read_particles(version, "tracers", share);
      EXPECT_FALSE(longest == 8 && table_of(share).empty());
      add_to(of_two_ranks, share);
    }
    EXPECT_EQ(of_two_ranks, table_of(tracers));
  }
  EXPECT_EQ(Tracers::ParticleType::NextID(), next_id);
}

TEST_F(Plot, TheMarkOfASplitParticleUsesUpNoIds) {
  for (auto& [place, tile] : tracers.GetParticles(0)) {
    if (tile.numParticles() > 0) tile.GetArrayOfStructs()[0].id() = amrex::LongParticleIds::NoSplitParticleID;
  }
  save_on_three_ranks();
  const amrex::Long next_id = Tracers::ParticleType::NextID();
  Tracers::ParticleType::NextID(1);
  restored(1);
  EXPECT_EQ(Tracers::ParticleType::NextID(), next_id);
}

TEST_F(Plot, ParticlesComeBackWithOrWithoutTiles) {
  Tracers::do_tiling = true;
  Tracers::tile_size = IntVect(2);
  tracers.Redistribute();
  save_on_three_ranks();
  EXPECT_EQ(restored(1), table_of(tracers));
  Tracers::do_tiling = false;
  EXPECT_EQ(restored(1), table_of(tracers));
}

TEST_F(Plot, ParticlesOfEitherLayoutReplaceThoseOfABase) {
  auto arrays = state.particles<Arrays>();
  cairn::amr::restore_particles(save_on_three_ranks(), "tracers", arrays);
  const auto replace = [&](cairn::VersionId id, const auto& particles) {
    cairn::WriteOptions options;
    options.base = id - 1;
    auto transaction = run.begin(id, {0, 1, "job"}, options);
    cairn::amr::save_particles(transaction, "tracers", particles);
    transaction.commit();
    return restored(id);
  };
  EXPECT_EQ(replace(2, arrays), table_of(tracers));
  Tracers few = scattered(40);
  few.GetParticles(0).begin()->second.GetArrayOfStructs()[0].id() = -1;
  EXPECT_EQ(replace(3, few).size(), 39U);
  EXPECT_TRUE(replace(4, scattered(0)).empty());
}

TEST_F(Plot, WhatDoesNotFitIsRefused) {
  auto other = state.particles<Tracers>();
  other.AddIntComp(true);
  EXPECT_THROW(cairn::amr::restore_particles(save_on_three_ranks(), "tracers", other), cairn::Invalid);
  EXPECT_THROW(cairn::amr::restore_particles(run.open(1), "stars", other), cairn::NotFound);
  auto transaction = run.begin(2, {0, 1, "job"});
  EXPECT_THROW(cairn::amr::save_particles(transaction, "tracers", other, names), cairn::Invalid);
  const auto& [geometry, ratios, components] = state.mesh;
  for (const cairn::amr::Mesh& mesh :
       std::vector<cairn::amr::Mesh>{{{}, ratios, components},
                                     {geometry, {ratios[0], ratios[0]}, components},
                                     {geometry, ratios, {"one"}},
                                     {geometry, ratios, {"same", "same"}}})
    EXPECT_THROW(cairn::amr::save(transaction, "state", state.levels, mesh), cairn::Invalid);
}

}  // namespace
