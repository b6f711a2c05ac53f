tidecp_folder(node USES engine leader TEST_USES sim)
