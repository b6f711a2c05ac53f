tidecp_folder(generator USES flows Boost::json)
# Fused multiply-adds would make a stream differ between processors.
target_compile_options(generator PRIVATE -ffp-contract=off)

# As in tidecp itself. With glibc's allocator, page faults take most of the time.
pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
target_link_libraries(generator_speed PRIVATE PkgConfig::jemalloc)
