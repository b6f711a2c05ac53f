find_package(Eigen3 REQUIRED NO_MODULE)
tidecp_folder(cp USES base tensor partition factors Eigen3::Eigen TEST_USES study net sim
              TEST_SHARDS 8)
pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
target_link_libraries(als_bench PRIVATE PkgConfig::jemalloc)
