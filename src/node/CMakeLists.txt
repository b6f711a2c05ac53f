tidecp_folder(node USES backup decompose engine leader TEST_USES sim)
