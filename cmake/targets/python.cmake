# The compiled half of the Python package. bindings/python/backend packs it into a wheel.
if(CAIRN_TESTS)
  set(CAIRN_PYTHON /usr/bin/python3 CACHE STRING "The interpreter to build the Python module for")
endif()
if(NOT CAIRN_PYTHON)
  return()
endif()

execute_process(COMMAND ${CAIRN_PYTHON} -c "import sysconfig; print(sysconfig.get_path('include'), end='')"
  OUTPUT_VARIABLE python_include COMMAND_ERROR_IS_FATAL ANY)
if(NOT EXISTS ${python_include}/Python.h)
  message(FATAL_ERROR "${CAIRN_PYTHON} has no Python.h in ${python_include}; Debian's is in python3-dev")
endif()
find_path(PYBIND11_INCLUDE pybind11/pybind11.h REQUIRED)

# It holds the whole client and exports none of it, so a process may also load any libcairn.so.
set(exports ${PROJECT_BINARY_DIR}/package/python-exports.map)
file(CONFIGURE OUTPUT ${exports} CONTENT "{ global: PyInit__native; local: *; };\n")

file(GLOB sources CONFIGURE_DEPENDS bindings/python/native/*.cpp)
add_library(cairn_python MODULE ${sources})
set_target_properties(cairn_python PROPERTIES
  PREFIX "" OUTPUT_NAME _native CXX_VISIBILITY_PRESET hidden LINK_DEPENDS ${exports})
if(CAIRN_SANITIZE)
  set_target_properties(cairn_python PROPERTIES EXCLUDE_FROM_ALL ON)
endif()
target_include_directories(cairn_python SYSTEM PRIVATE ${python_include})
# This may be the host's whole folder of headers, which must not hide a sysroot's.
target_compile_options(cairn_python PRIVATE -idirafter${PYBIND11_INCLUDE})
target_compile_definitions(cairn_python PRIVATE CAIRN_VERSION="${PROJECT_VERSION}" NDEBUG)
target_link_libraries(cairn_python PRIVATE cairn_client)
target_link_options(cairn_python PRIVATE LINKER:--version-script=${exports})
cairn_isolate(cairn_python _native.libs)
