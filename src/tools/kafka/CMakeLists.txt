find_package(ZLIB REQUIRED)
pkg_check_modules(rdkafka REQUIRED IMPORTED_TARGET rdkafka)
tidecp_folder(kafka USES ingest PkgConfig::rdkafka TEST_USES ZLIB::ZLIB)
