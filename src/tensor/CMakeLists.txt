find_package(Eigen3 REQUIRED NO_MODULE)
pkg_check_modules(highway REQUIRED IMPORTED_TARGET libhwy libhwy-contrib)
tidecp_folder(tensor USES base Eigen3::Eigen PkgConfig::highway)
