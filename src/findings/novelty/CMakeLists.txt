tidecp_folder(findings_novelty USES findings_patterns TEST_USES study)
pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
target_link_libraries(pattern_study PRIVATE generator study PkgConfig::jemalloc)
