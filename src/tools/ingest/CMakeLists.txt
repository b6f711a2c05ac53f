find_package(ZLIB REQUIRED)
tidecp_folder(ingest USES client parsers ZLIB::ZLIB PkgConfig::zstd)
target_compile_definitions(ingest_test PRIVATE TIDECP_SAMPLES="${PROJECT_SOURCE_DIR}/../shared/data")
