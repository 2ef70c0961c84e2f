# shellcheck shell=bash
# There is no GPU here, so CUDA's calls are only declared.
compile 'set_device' 'extern cairn::Transaction tx; extern cairn::Version version; extern void *on_gpu, *stream;
  extern std::size_t bytes; enum Kind { cudaMemcpyDefault };
  int cudaMemcpyAsync(void*, const void*, std::size_t, Kind, void*); int cudaStreamSynchronize(void*);'
