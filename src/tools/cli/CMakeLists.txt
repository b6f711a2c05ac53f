# Each NAME_command.cc defines add_NAME_command(CLI::App&), and main adds them all.
file(GLOB commands CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *_command.cc)
list(TRANSFORM commands REPLACE "(.*)\\.cc" "TIDECP_COMMAND(add_\\1)")
list(JOIN commands "\n" commands)
file(CONFIGURE OUTPUT commands.inc CONTENT "${commands}\n")

find_package(simdjson REQUIRED)
tidecp_folder(cli USES backup_tool node serve client generator bench ingest kafka forward simdjson::simdjson)
pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
target_link_libraries(tidecp PRIVATE PkgConfig::jemalloc)
target_include_directories(tidecp PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_compile_definitions(tidecp PRIVATE TIDECP_VERSION="${PROJECT_VERSION}")
