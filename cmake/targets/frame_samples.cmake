# Stored frames must decode to the same bits with every compiler and processor.
add_executable(modelled_samples tests/frames/modelled_samples.cpp)
target_include_directories(modelled_samples PRIVATE tests)
target_link_libraries(modelled_samples PRIVATE cairn_format)

if(CAIRN_TESTS)
  cairn_test(modelled_samples modelled_samples ${PROJECT_SOURCE_DIR}/tests/frames)
  if(CMAKE_CXX_COMPILER_ID STREQUAL Clang AND NOT CAIRN_SANITIZE)
    add_test(NAME modelled_samples_on_arm COMMAND ${PROJECT_SOURCE_DIR}/tests/frames/on-arm.sh
      ${CMAKE_CXX_COMPILER} ${strict_arithmetic})
    set_tests_properties(modelled_samples_on_arm PROPERTIES SKIP_RETURN_CODE 77)
  endif()
else()
  set_target_properties(modelled_samples PROPERTIES EXCLUDE_FROM_ALL ON)
endif()
