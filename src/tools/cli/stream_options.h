#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "tools/generator/spec.h"

namespace tidecp::cli {

// Adds a flag that takes a whole number, such as 2500, 1.5M, 30G or 3e10.
CLI::Option* add_amount(CLI::App& command, const std::string& name, uint64_t& amount,
                        const std::string& help);

// Adds the flags that choose a generated stream, except for --entries. `spec` must outlive the
// parsing.
void add_stream_options(CLI::App& command, generator::Spec& spec);

}  // namespace tidecp::cli
