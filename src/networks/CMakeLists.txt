pkg_check_modules(maxminddb REQUIRED IMPORTED_TARGET libmaxminddb)
find_package(simdjson REQUIRED)
tidecp_folder(networks USES flows PkgConfig::maxminddb simdjson::simdjson)
