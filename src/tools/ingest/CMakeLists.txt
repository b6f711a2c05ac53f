find_package(ZLIB REQUIRED)
tidecp_folder(ingest USES ingest_logs TEST_USES ZLIB::ZLIB)
target_compile_definitions(ingest_test PRIVATE TIDECP_SAMPLES="${PROJECT_SOURCE_DIR}/../shared/data")
