tidecp_folder(node USES decompose engine leader TEST_USES sim)
