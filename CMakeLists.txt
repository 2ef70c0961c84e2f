cmake_minimum_required(VERSION 3.25)
project(cairn VERSION 0.1.0 LANGUAGES C CXX)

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
if(CAIRN_SANITIZE)
  add_compile_options(-fsanitize=${CAIRN_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${CAIRN_SANITIZE})
endif()

include(cmake/dependencies.cmake)
include(cmake/parts.cmake)

# Each part uses only those above it.
cairn_part(base fmt::fmt Boost::headers OpenSSL::Crypto PkgConfig::tomlplusplus Threads::Threads)
cairn_part(format cairn_base PkgConfig::isal PkgConfig::zstd)
cairn_part(net cairn_base OpenSSL::SSL PkgConfig::isal)
cairn_part(archive cairn_base CURL::libcurl pugixml::pugixml PkgConfig::isal)
cairn_part(store cairn_format spdlog::spdlog)
cairn_part(catalog cairn_net CURL::libcurl nlohmann_json::nlohmann_json spdlog::spdlog)
cairn_part(commit cairn_format)
cairn_part(client cairn_commit cairn_net cairn_archive)
cairn_part(files cairn_client PkgConfig::xxhash)
cairn_part(node cairn_client cairn_store cairn_catalog)

# Programs, tests and installation: one file each.
file(GLOB targets CONFIGURE_DEPENDS cmake/targets/*.cmake)
foreach(file IN LISTS targets)
  include(${file})
endforeach()
