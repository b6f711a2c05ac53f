#include <fstream>

#include "serve/limits.h"
#include "tools/cli/client_options.h"
#include "tools/cli/table.h"

namespace tidecp::cli {
namespace {

struct NetworksOptions {
  ClientOptions client;
  std::optional<std::string> file;
};

Bytes read_table(const std::string& path) {
  std::ifstream file(path == "-" ? "/dev/stdin" : path, std::ios::binary);
  Bytes text;
  for (std::array<char, 1 << 16> piece; file && text.size() <= serve::kMaxBodyBytes;)
    text.append(piece.data(), file.read(piece.data(), piece.size()).gcount());
  if (text.size() > serve::kMaxBodyBytes)
    throw Error(Code::kTooLarge, "{} has more than {} MiB", path, serve::kMaxBodyBytes >> 20);
  if (!file.eof()) throw Error(Code::kIo, "cannot read {}", path);
  return text;
}

void load(client::Cluster& cluster, const std::string& path) {
  const boost::json::value reply =
      cluster.change("PUT", "/v1/networks", "text/csv", read_table(path), 120s).json();
  for (const boost::json::value& column : reply.at("ignored_columns").as_array())
    fmt::print(stderr, "The column '{}' is not used.\n", plain(column));
  const auto rows = reply.at("networks").to_number<uint64_t>();
  fmt::print("The table now has {} network{}.\n", with_commas(rows), rows == 1 ? "" : "s");
}

void run(const NetworksOptions& options) {
  client::Cluster cluster = options.client.cluster();
  if (options.file) return load(cluster, *options.file);
  Bytes table;
  cluster.ask([&](client::Connection& node) {
    table.clear();
    return node.download("/v1/networks", [&](BytesView piece) { table += piece; });
  });
  fmt::print("{}", table);
}

}  // namespace

void add_networks_command(CLI::App& app) {
  auto options = std::make_shared<NetworksOptions>();
  CLI::App* command =
      app.add_subcommand("networks", "Show or replace the table that names hosts and their sites");
  options->client.add_to(*command)->required();
  command->add_option("--load", options->file, "A CSV of network,name,site,tags, or - for stdin");
  command->callback([options] { run(*options); });
}

}  // namespace tidecp::cli
