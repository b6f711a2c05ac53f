tidecp_folder(sealed USES flows env TEST_USES sim)
pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
target_link_libraries(sealed_bench PRIVATE generator os PkgConfig::jemalloc)
target_compile_definitions(sealed_test PRIVATE RELEASED="${PROJECT_SOURCE_DIR}/tests/released")
