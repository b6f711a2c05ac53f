pkg_check_modules(cjose REQUIRED IMPORTED_TARGET cjose)
tidecp_folder(oidc USES access flows web PkgConfig::cjose)
