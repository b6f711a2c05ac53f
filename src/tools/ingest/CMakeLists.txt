find_package(ZLIB REQUIRED)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
tidecp_folder(ingest USES client parsers PkgConfig::isal PkgConfig::zstd TEST_USES ZLIB::ZLIB)
target_compile_definitions(ingest_test PRIVATE TIDECP_SAMPLES="${PROJECT_SOURCE_DIR}/../shared/data")
