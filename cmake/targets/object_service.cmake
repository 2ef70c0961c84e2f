# The stand-in for S3 that the tests and `cairn up` use.
file(GLOB object_service_sources CONFIGURE_DEPENDS tools/object_service/*.cpp)
add_executable(cairn-object-service ${object_service_sources})
target_link_libraries(cairn-object-service PRIVATE cairn_archive cairn_net CLI11::CLI11 nlohmann_json::nlohmann_json)
install(TARGETS cairn-object-service RUNTIME DESTINATION bin)

if(TARGET archive_test)
  add_dependencies(archive_test cairn-object-service)
  target_compile_definitions(archive_test PRIVATE OBJECT_SERVICE_PROGRAM="$<TARGET_FILE:cairn-object-service>")
  target_link_libraries(archive_test PRIVATE nlohmann_json::nlohmann_json)
endif()
