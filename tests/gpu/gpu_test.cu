// Plain CUDA memory and AMReX's MultiFabs on a real GPU. Kernels make and check every value.
#include <cairn/amrex.hpp>

#include <chrono>
#include <cstdio>

using amrex::MultiFab;

int failures = 0;

template <class Work>
double gigabytes_a_second(double bytes, const Work& work) {
  const auto began = std::chrono::steady_clock::now();
  work();
  return bytes / std::chrono::duration<double, std::nano>(std::chrono::steady_clock::now() - began).count();
}

__global__ void fill_late(double* values, std::size_t count, double first) {
  for (const long long began = clock64(); clock64() - began < 200'000'000;) {
  }
  for (std::size_t i = threadIdx.x; i < count; i += blockDim.x) values[i] = first + i;
}

__device__ unsigned long long wrong_values;

__global__ void count_wrong(const double* values, std::size_t count, double first) {
  for (std::size_t i = count - 1 - threadIdx.x; i < count; i -= blockDim.x) {
    if (values[i] != first + i) atomicAdd(&wrong_values, 1);
  }
}

void check_streams(const cairn::Run& run) {
  constexpr std::size_t count = 10'000'019;
  cudaStream_t stream;
  double* values;
  AMREX_CUDA_SAFE_CALL(cudaStreamCreateWithFlags(&stream, cudaStreamNonBlocking));
  AMREX_CUDA_SAFE_CALL(cudaMalloc(&values, count * 8));
  const auto copy = [stream](void* to, const void* from, std::size_t size, cairn::Direction) {
    if (cudaMemcpyAsync(to, from, size, cudaMemcpyDefault, stream) || cudaStreamSynchronize(stream))
      throw std::runtime_error("the GPU failed");
  };
  auto tx = run.begin_next();
  tx.set_device(copy);
  fill_late<<<1, 1024, 0, stream>>>(values, count, 1);
  tx.put("a", values, count * 8);
  fill_late<<<1, 1024, 0, stream>>>(values, count, 2);
  tx.commit_async().wait();
  run.open(tx.id()).on_device(copy).get("a", 0, values, count * 8);
  count_wrong<<<1, 1024>>>(values, count, 1);
  unsigned long long wrong = 1;
  AMREX_CUDA_SAFE_CALL(cudaGetLastError());
  AMREX_CUDA_SAFE_CALL(cudaMemcpyFromSymbol(&wrong, wrong_values, sizeof wrong));
  std::printf("CUDA, behind running kernels: %llu wrong values\n", wrong);
  failures += wrong > 0;
}

void add_pattern(MultiFab& field, double factor) {
  for (amrex::MFIter box(field); box.isValid(); ++box) {
    const auto values = field.array(box);
    const int index = box.index();
    amrex::ParallelFor(box.fabbox(), field.nComp(), [=] __device__(int i, int j, int k, int n) {
      values(i, j, k, n) += factor * (0.5 + i + 1e3 * j + 1e6 * k + 1e9 * n + index / 8192.0);
    });
  }
}

void check_adapter(const cairn::Run& run, const char* name, amrex::Arena* arena, int side, int nodal) {
  const auto boxes = amrex::BoxArray(amrex::Box(amrex::IntVect(0), amrex::IntVect(191)))
                         .maxSize(side)
                         .convert(amrex::IntVect(nodal));
  MultiFab field(boxes, amrex::DistributionMapping(boxes), 5, 2, amrex::MFInfo().SetArena(arena));
  field.setVal(0);
  add_pattern(field, 1);
  double bytes = 0;
  for (const int index : field.IndexArray()) bytes += field[index].nBytes();
  auto tx = run.begin_next();
  const double out = gigabytes_a_second(bytes, [&] { cairn::amr::save(tx, "state", field); });
  field.setVal(0);
  tx.commit_async().wait();
  const double in =
      gigabytes_a_second(bytes, [&] { cairn::amr::restore(run.open(tx.id()), "state", field); });
  add_pattern(field, -1);
  const double error = field.norminf(0, 5, amrex::IntVect(2));
  std::printf("AMReX, %s memory, %s boxes of %d: save %.2f GB/s, restore %.2f GB/s, largest error %g\n", name,
              nodal ? "nodal" : "cell", side, out, in, error);
  failures += error != 0;
}

int main(int argc, char** argv) {
  amrex::Initialize(argc, argv);
  cairn::StoreOptions options;
  options.memory_bytes = std::size_t{1} << 30;
  const cairn::Run run = cairn::Store::connect(options).run("gpu");
  check_streams(run);
  for (const int side : {32, 192}) {
    check_adapter(run, "pinned", amrex::The_Pinned_Arena(), side, 0);
    check_adapter(run, "device", amrex::The_Device_Arena(), side, 0);
  }
  check_adapter(run, "device", amrex::The_Arena(), 64, 1);
  check_adapter(run, "managed", amrex::The_Managed_Arena(), 64, 0);
  amrex::Finalize();
  return failures;
}
