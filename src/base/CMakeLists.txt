tidecp_folder(base USES Boost::headers Threads::Threads absl::flat_hash_map absl::flat_hash_set
              absl::function_ref spdlog::spdlog PkgConfig::zstd PkgConfig::xxhash)
target_include_directories(base PUBLIC ${PROJECT_SOURCE_DIR}/src)
