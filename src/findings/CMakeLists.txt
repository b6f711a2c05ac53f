tidecp_folder(findings USES flows absl::strings TEST_USES study sealed)
pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
target_link_libraries(survey_bench PRIVATE generator partition PkgConfig::jemalloc)
