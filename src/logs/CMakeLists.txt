find_package(simdjson REQUIRED)
find_package(ZLIB REQUIRED)
tidecp_folder(logs USES client simdjson::simdjson ZLIB::ZLIB)
target_compile_definitions(logs_test PRIVATE TIDECP_SAMPLES="${PROJECT_SOURCE_DIR}/../shared/data")
