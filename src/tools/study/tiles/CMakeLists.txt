tidecp_folder(tile_study USES partition)
target_link_libraries(partition_bench PRIVATE generator)
