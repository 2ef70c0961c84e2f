cmake_minimum_required(VERSION 3.25)
project(cairn VERSION 0.7.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")

set(CAIRN_SANITIZE "" CACHE STRING "A value for -fsanitize=, such as address,undefined or thread")
option(CAIRN_TESTS "Build the tests and examples" ON)

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  if(CMAKE_CXX_COMPILER_VERSION VERSION_LESS 14)
    message(FATAL_ERROR "Cairn needs g++ 14 or clang 19, or later. Programs that use it may have g++ 8.")
  endif()
  # These misfire on optionals and variants, and on files that are compiled as one unit.
  add_compile_options(-Wno-maybe-uninitialized -Wno-dangling-reference -Wno-subobject-linkage -Wno-psabi)
endif()
if(CAIRN_SANITIZE)
  add_compile_options(-fsanitize=${CAIRN_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${CAIRN_SANITIZE})
endif()

include(cmake/dependencies.cmake)
include(cmake/parts.cmake)

# Each part uses only those above it.
cairn_part(base fmt::fmt Boost::headers OpenSSL::Crypto PkgConfig::isal tomlplusplus::tomlplusplus Threads::Threads
  ${ipsec_mb})
target_compile_definitions(cairn_base PRIVATE $<$<BOOL:${ipsec_mb}>:CAIRN_IPSEC_MB>)
cairn_part(format cairn_base PkgConfig::isal PkgConfig::zstd)
# Stored frames decode only if each operation is rounded by itself, whatever flags a site adds.
set(strict_arithmetic -fno-fast-math -ffp-contract=off -fno-math-errno)
target_compile_options(cairn_format PRIVATE ${strict_arithmetic})
# Clang would turn the codecs' conditional moves into branches that go either way at random.
target_compile_options(cairn_format PRIVATE
  "$<$<AND:$<CXX_COMPILER_ID:Clang>,$<STREQUAL:${CMAKE_SYSTEM_PROCESSOR},x86_64>>:SHELL:-mllvm -x86-cmov-converter=false>")
cairn_part(net cairn_base OpenSSL::SSL)
cairn_part(archive cairn_base CURL::libcurl OpenSSL::SSL pugixml::pugixml)
cairn_part(store cairn_format spdlog::spdlog)
cairn_part(catalog cairn_net SQLite::SQLite3 PkgConfig::xxhash spdlog::spdlog)
cairn_part(commit cairn_format PkgConfig::utf8proc)
cairn_part(client cairn_commit cairn_net cairn_archive)
target_include_directories(cairn_client PRIVATE ${xxhash_INCLUDE_DIRS})
cairn_part(files cairn_client)
cairn_part(monitor cairn_client nlohmann_json::nlohmann_json spdlog::spdlog PkgConfig::prometheus)
cairn_part(upgrade cairn_client cairn_catalog PkgConfig::xxhash)
cairn_part(node cairn_monitor cairn_store cairn_catalog cairn_upgrade)

# Programs, tests and installation: one file each.
file(GLOB targets CONFIGURE_DEPENDS cmake/targets/*.cmake)
foreach(file IN LISTS targets)
  include(${file})
endforeach()

include(cmake/units.cmake)
