#pragma once

#include <CLI/CLI.hpp>
#include <boost/json/object.hpp>
#include <map>

#include "tools/cli/end_options.h"
#include "tools/client/cluster.h"

namespace tidecp::cli {

// The flags with which `query` and `decompose` choose cells.
class FilterOptions {
 public:
  void add_to(CLI::App& command);  // These options must outlive the parsing.

  boost::json::object body() const;

 private:
  Filters labels_;                                           // By mode, and those of the ends.
  std::map<std::string, std::optional<std::string>> files_;  // By mode.
  std::map<std::string, std::optional<std::string>> times_;  // By field.
};

// The words of a file, apart from comments, which begin with #.
std::vector<std::string> read_list(const std::string& path);

// Posts a request that changes nothing. It waits a while for a node that is busy.
boost::json::value post_read(client::Cluster& cluster, std::string_view path,
                             const boost::json::object& body);

// Prints the reply's warning, if it has one.
void print_warning(const boost::json::value& reply);

}  // namespace tidecp::cli
