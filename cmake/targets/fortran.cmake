# The Fortran modules: compiled for this compiler's users, and as source for all others.
option(CAIRN_FORTRAN "Build the Fortran modules" ON)
if(NOT CAIRN_FORTRAN)
  return()
endif()
enable_language(Fortran)

set(modules ${CMAKE_BINARY_DIR}/fortran)
# Static, so that only the programs that use cairn_mpi need MPI.
add_library(cairn_fortran STATIC bindings/fortran/cairn.F90 bindings/fortran/cairn_mpi.f90)
set_target_properties(cairn_fortran PROPERTIES
  EXPORT_NAME fortran Fortran_MODULE_DIRECTORY ${modules} COMPILE_OPTIONS "")
target_compile_options(cairn_fortran PRIVATE
  "$<$<Fortran_COMPILER_ID:GNU>:-O2;-frecursive;-fno-semantic-interposition>")
target_include_directories(cairn_fortran INTERFACE $<BUILD_INTERFACE:${modules}>)
target_link_libraries(cairn_fortran INTERFACE cairn_shared)

add_library(cairn_fortran_source INTERFACE)
set_target_properties(cairn_fortran_source PROPERTIES EXPORT_NAME fortran_source)
target_sources(cairn_fortran_source INTERFACE $<INSTALL_INTERFACE:share/cairn/fortran/cairn.F90>)
target_link_libraries(cairn_fortran_source INTERFACE cairn_shared)

add_library(cairn_fortran_mpi_source INTERFACE)
set_target_properties(cairn_fortran_mpi_source PROPERTIES EXPORT_NAME fortran_mpi_source)
target_sources(cairn_fortran_mpi_source INTERFACE $<INSTALL_INTERFACE:share/cairn/fortran/cairn_mpi.f90>)
target_link_libraries(cairn_fortran_mpi_source INTERFACE cairn_fortran_source)

install(TARGETS cairn_fortran EXPORT cairn ARCHIVE DESTINATION lib INCLUDES DESTINATION include/cairn/fortran)
install(TARGETS cairn_fortran_source cairn_fortran_mpi_source EXPORT cairn)
install(DIRECTORY ${modules}/ DESTINATION include/cairn/fortran FILES_MATCHING PATTERN "*.mod")
install(DIRECTORY bindings/fortran DESTINATION share/cairn)

file(CONFIGURE OUTPUT package/cairn-fortran.pc @ONLY CONTENT [[
prefix=${pcfiledir}/../..
sourcedir=${prefix}/share/cairn/fortran

Name: cairn-fortran
Description: Fortran modules of the Cairn checkpoint store
Version: @PROJECT_VERSION@
Requires: cairn
Cflags: -I${prefix}/include/cairn/fortran
Libs: -L${prefix}/lib -lcairn_fortran
]])
install(FILES ${PROJECT_BINARY_DIR}/package/cairn-fortran.pc DESTINATION lib/pkgconfig)
