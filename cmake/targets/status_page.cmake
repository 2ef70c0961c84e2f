# Embeds the status page's files in the program.
foreach(name index.html page.css page.js)
  string(REGEX REPLACE ".*\\." "page_" variable ${name})
  file(READ src/monitor/page/${name} ${variable})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS src/monitor/page/${name})
endforeach()
configure_file(src/monitor/page.cpp.in generated/page.cpp @ONLY)
target_sources(cairn_monitor PRIVATE ${PROJECT_BINARY_DIR}/generated/page.cpp)

install(DIRECTORY examples/prometheus DESTINATION share/cairn)
