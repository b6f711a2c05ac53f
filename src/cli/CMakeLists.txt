# Each NAME_command.cc defines add_NAME_command(CLI::App&), and main adds them all.
file(GLOB commands CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *_command.cc)
list(TRANSFORM commands REPLACE "(.*)\\.cc" "TIDECP_COMMAND(add_\\1)")
list(JOIN commands "\n" commands)
file(CONFIGURE OUTPUT commands.inc CONTENT "${commands}\n")

tidecp_folder(cli USES base $<TARGET_NAME_IF_EXISTS:node> $<TARGET_NAME_IF_EXISTS:serve>
              $<TARGET_NAME_IF_EXISTS:flows> $<TARGET_NAME_IF_EXISTS:client>
              $<TARGET_NAME_IF_EXISTS:generator> $<TARGET_NAME_IF_EXISTS:bench>
              $<TARGET_NAME_IF_EXISTS:logs> $<TARGET_NAME_IF_EXISTS:os>)
pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
target_link_libraries(tidecp PRIVATE PkgConfig::jemalloc)
target_include_directories(tidecp PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_compile_definitions(tidecp PRIVATE TIDECP_VERSION="${PROJECT_VERSION}")
