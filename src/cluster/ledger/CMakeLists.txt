tidecp_folder(ledger USES consensus fragments partition versions findings)
pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
target_link_libraries(ledger_bench PRIVATE PkgConfig::jemalloc)
