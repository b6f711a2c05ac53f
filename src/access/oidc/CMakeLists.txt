pkg_check_modules(jwt REQUIRED IMPORTED_TARGET libjwt)
tidecp_folder(oidc USES access flows web PkgConfig::jwt)
