tidecp_folder(findings_scenes USES findings_quick TEST_USES study)
pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
target_link_libraries(survey_bench PRIVATE generator study PkgConfig::jemalloc)
