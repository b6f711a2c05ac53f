tidecp_folder(cp_solve USES cp TEST_USES study net sim)
pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
target_link_libraries(als_bench PRIVATE PkgConfig::jemalloc)
