pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
add_executable(tidecp_level6 protocol.cc $<TARGET_OBJECTS:tidecp>)
target_link_libraries(tidecp_level6 PRIVATE cli PkgConfig::jemalloc)
