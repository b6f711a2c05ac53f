pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
find_library(gf_complete gf_complete REQUIRED)

tidecp_folder(fragments USES net absl::btree PkgConfig::isal ${gf_complete} TEST_USES os sim)
