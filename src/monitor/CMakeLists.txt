# A program of its own, so that no daemon or job pays for loading an HTTP library.
find_package(CLI11 REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)

foreach(part html css js)
  file(READ live.${part} live_${part})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS live.${part})
endforeach()
string(CONFIGURE "${live_html}" page @ONLY)
file(CONFIGURE OUTPUT live_page.inc CONTENT "R\"page(@page@)page\"" @ONLY)

add_executable(pagelend-monitor main.cc history.cc)
target_include_directories(pagelend-monitor PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(pagelend-monitor PRIVATE pagelend_status CLI11::CLI11 PkgConfig::httplib)
add_dependencies(pagelend pagelend-monitor)
install(TARGETS pagelend-monitor)
