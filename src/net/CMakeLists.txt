tidecp_folder(net USES env absl::btree TEST_USES sim)
target_link_libraries(team_bench PRIVATE os)
