# libcairn.so, and what `make install` puts under its prefix. The prefix can be moved afterwards.
include(CMakePackageConfigHelpers)

set_target_properties(cairn_base cairn_format cairn_net cairn_archive cairn_commit cairn_client
  PROPERTIES CXX_VISIBILITY_PRESET hidden VISIBILITY_INLINES_HIDDEN ON)

# Hidden visibility leaves only CAIRN_API of ours. This hides what std and Boost mark as visible.
set(exports ${PROJECT_BINARY_DIR}/package/exports.map)
file(CONFIGURE OUTPUT ${exports} CONTENT "{ global: cairn_*; _ZN5cairn*; _ZNK5cairn*; _ZT[ISV]N5cairn*; local: *; };\n")

add_library(cairn_shared SHARED include/cairn/cairn.hpp)
set_target_properties(cairn_shared PROPERTIES
  LINKER_LANGUAGE CXX LINK_DEPENDS ${exports} OUTPUT_NAME cairn EXPORT_NAME cairn
  VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})
target_link_libraries(cairn_shared PRIVATE "$<LINK_LIBRARY:WHOLE_ARCHIVE,cairn_client>")
target_link_options(cairn_shared PRIVATE LINKER:--version-script=${exports} LINKER:-Bsymbolic-functions)
target_compile_features(cairn_shared INTERFACE cxx_std_17)
target_include_directories(cairn_shared INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
cairn_isolate(cairn_shared cairn/${PROJECT_VERSION})

# The bundle keeps libgcc_s in lib/cairn.
set_property(TARGET cairn_shared APPEND PROPERTY INSTALL_RPATH $ORIGIN/cairn)

install(TARGETS cairn RUNTIME DESTINATION bin)
install(TARGETS cairn_shared EXPORT cairn LIBRARY DESTINATION lib INCLUDES DESTINATION include)
install(CODE "file(REMOVE_RECURSE \"\$ENV{DESTDIR}\${CMAKE_INSTALL_PREFIX}/lib/cairn/${PROJECT_VERSION}\")")
install(DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/cairn/${PROJECT_VERSION} DESTINATION lib/cairn)
install(DIRECTORY include/cairn DESTINATION include)
install(DIRECTORY docs/ DESTINATION share/doc/cairn)

install(EXPORT cairn NAMESPACE cairn:: FILE cairn-config.cmake DESTINATION lib/cmake/cairn)
write_basic_package_version_file(package/cairn-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/package/cairn-config-version.cmake DESTINATION lib/cmake/cairn)

file(CONFIGURE OUTPUT package/cairn.pc @ONLY CONTENT [[
prefix=${pcfiledir}/../..
libdir=${prefix}/lib
includedir=${prefix}/include

Name: cairn
Description: Client library of the Cairn checkpoint store
Version: @PROJECT_VERSION@
Cflags: -I${includedir}
Libs: -L${libdir} -Wl,-rpath,${libdir} -lcairn
]])
install(FILES ${PROJECT_BINARY_DIR}/package/cairn.pc DESTINATION lib/pkgconfig)
