tidecp_folder(partition USES base)
target_link_libraries(partition_bench PRIVATE generator)
