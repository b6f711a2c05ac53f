pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
tidecp_folder(ingest_read USES parsers PkgConfig::isal PkgConfig::zstd)
