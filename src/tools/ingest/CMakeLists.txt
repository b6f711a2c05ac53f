find_package(ZLIB REQUIRED)
tidecp_folder(ingest USES client parsers ZLIB::ZLIB PkgConfig::zstd)
