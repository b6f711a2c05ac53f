pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
add_executable(tidecp_next protocol.cc $<TARGET_OBJECTS:tidecp>)
target_link_libraries(tidecp_next PRIVATE cli PkgConfig::jemalloc)
