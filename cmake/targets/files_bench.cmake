if(CAIRN_TESTS)
  add_executable(files_library bench/interfaces/files/library.cpp)
  target_link_libraries(files_library PRIVATE cairn_client)
endif()
