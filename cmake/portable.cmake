# Builds for glibc 2.28, with the sysroot and the libraries that scripts/install-toolchain.sh installs.
list(APPEND CMAKE_TRY_COMPILE_PLATFORM_VARIABLES CAIRN_TOOLCHAIN)
file(GLOB CMAKE_SYSROOT_COMPILE ${CAIRN_TOOLCHAIN}/*/sysroot)
set(CMAKE_SYSROOT_LINK ${CMAKE_SYSROOT_COMPILE})
set(CMAKE_PREFIX_PATH ${CAIRN_TOOLCHAIN})
# The packages record another prefix than the one where they lie.
set(PKG_CONFIG_ARGN --define-variable=prefix=${CAIRN_TOOLCHAIN} --define-variable=libdir=${CAIRN_TOOLCHAIN}/lib
  --define-variable=includedir=${CAIRN_TOOLCHAIN}/include)

if(CMAKE_CXX_COMPILER MATCHES clang)
  file(GLOB gcc ${CAIRN_TOOLCHAIN}/lib/gcc/*/*)
  set(CMAKE_C_FLAGS_INIT --gcc-install-dir=${gcc})
  set(CMAKE_CXX_FLAGS_INIT --gcc-install-dir=${gcc})
endif()
# Each program and library would otherwise carry all the code of the parts that it touches.
add_compile_options(-ffunction-sections -fdata-sections)
add_link_options(LINKER:--gc-sections)
add_link_options(-L${CAIRN_TOOLCHAIN}/lib LINKER:-rpath-link,${CAIRN_TOOLCHAIN}/lib)
