#pragma once

#include <CLI/CLI.hpp>

namespace tidecp::cli {

// Makes each option that means a file or a folder throw kInvalid for a URL, in all subcommands.
// `s3://bucket/x` is a valid path too, and would be written to a local folder `s3:`. Such an option
// has a name that ends in -file or -dir, or one that paths.cc lists.
void refuse_urls_as_paths(CLI::App& app);

}  // namespace tidecp::cli
