tidecp_folder(sealed USES tensor env)
pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
target_link_libraries(layout_bench PRIVATE generator PkgConfig::jemalloc)
