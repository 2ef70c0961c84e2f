// Parallel HDF5: one shared file over MPI-IO, with one contiguous dataset for each rank. A dataset for each
// block would be slower, since every rank must take part in creating every dataset.
#if __has_include(<hdf5.h>)
#include <hdf5.h>
#include <mpi.h>

#include "base/result.hpp"
#include "peer.hpp"

namespace cairn::peers {
namespace {

template <class Returned>
Returned checked(Returned returned) {
  if (returned < 0) fail(Errc::io, "HDF5 failed, as it has printed above");
  return returned;
}

class Hdf5 final : public Peer {
 public:
  explicit Hdf5(const Setting& setting) : setting_(setting), file_(setting.folder / "version.h5") {
    checked(H5Pset_fapl_mpio(access_, MPI_COMM_WORLD, MPI_INFO_NULL));
    checked(H5Pset_alignment(access_, 64 * KiB, MiB));
    checked(H5Pset_coll_metadata_write(access_, true));
    checked(H5Pset_fill_time(creation_, H5D_FILL_TIME_NEVER));
  }

  void write(const Part& part) override {
    const std::uint64_t size = part.packed().size();
    std::vector<std::uint64_t> sizes(setting_.ranks);
    MPI_Allgather(&size, 1, MPI_UINT64_T, sizes.data(), 1, MPI_UINT64_T, MPI_COMM_WORLD);

    const hid_t file = checked(H5Fcreate(file_.c_str(), H5F_ACC_EXCL, H5P_DEFAULT, access_));
    std::vector<hid_t> datasets;
    for (std::uint32_t rank = 0; rank < setting_.ranks; ++rank) {
      const hsize_t extent = sizes[rank];
      const hid_t space = checked(H5Screate_simple(1, &extent, nullptr));
      datasets.push_back(checked(H5Dcreate2(file, std::to_string(rank).c_str(), H5T_NATIVE_UINT8, space,
                                            H5P_DEFAULT, creation_, H5P_DEFAULT)));
      checked(H5Sclose(space));
    }
    checked(H5Dwrite(datasets[part.rank()], H5T_NATIVE_UINT8, H5S_ALL, H5S_ALL, H5P_DEFAULT,
                     part.packed().data()));
    for (const hid_t dataset : datasets) checked(H5Dclose(dataset));
    checked(H5Fclose(file));
    sync_together(setting_);
  }

  void read(Part& part, unsigned) override {
    const hid_t file = checked(H5Fopen(file_.c_str(), H5F_ACC_RDONLY, access_));
    const hid_t dataset = checked(H5Dopen2(file, std::to_string(part.rank()).c_str(), H5P_DEFAULT));
    checked(H5Dread(dataset, H5T_NATIVE_UINT8, H5S_ALL, H5S_ALL, H5P_DEFAULT, part.packed().data()));
    checked(H5Dclose(dataset));
    checked(H5Fclose(file));
  }

 private:
  Setting setting_;
  std::filesystem::path file_;
  hid_t access_ = checked(H5Pcreate(H5P_FILE_ACCESS));
  hid_t creation_ = checked(H5Pcreate(H5P_DATASET_CREATE));
};

}  // namespace

std::unique_ptr<Peer> make_peer(const Setting& setting) { return std::make_unique<Hdf5>(setting); }

}  // namespace cairn::peers
#endif
