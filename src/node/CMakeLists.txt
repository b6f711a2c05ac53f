tidecp_folder(node USES query engine leader TEST_USES sim)
