pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
add_executable(tidecp_previous protocol.cc $<TARGET_OBJECTS:tidecp>)
target_link_libraries(tidecp_previous PRIVATE cli PkgConfig::jemalloc)
