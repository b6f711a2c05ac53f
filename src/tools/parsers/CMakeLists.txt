find_package(simdjson REQUIRED)
tidecp_folder(parsers USES os flows simdjson::simdjson)
pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
target_link_libraries(format_speed PRIVATE PkgConfig::jemalloc)
