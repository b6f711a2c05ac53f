#include <thread>

#include "base/error.h"
#include "tools/cli/client_options.h"
#include "tools/cli/table.h"

namespace tidecp::cli {
namespace {

namespace json = boost::json;

struct MembersOptions {
  ClientOptions client;
  std::string address;
  std::optional<NodeId> replaces;
  NodeId id = 0;
  bool no_wait = false;
};

void list(const MembersOptions& options) {
  client::Cluster cluster = options.client.cluster();
  const json::value document = cluster.describe();
  std::vector<TableRow> rows = {{"ID", "URL", "PEER ADDRESS", "ZONE", "STATE"}};
  for (const json::value& node : document.at("nodes").as_array()) {
    const bool leads = node.at("url") == document.at("leader");
    const std::string zone = plain(node.at("zone"));
    rows.push_back({plain(node.at("id")), plain(node.at("url")), plain(node.at("address")),
                    zone.empty() ? "-" : zone,
                    plain(node.at("state")) + (leads ? ", leader" : "")});
  }
  print_table(rows, 5);
}

void add(const MembersOptions& options) {
  client::Cluster cluster = options.client.cluster();
  std::string target = "/v1/cluster/nodes?address=" + client::percent_encode(options.address);
  if (options.replaces) target += fmt::format("&replaces={}", *options.replaces);
  fmt::print("The node at {} has id {}.\n", options.address,
             plain(cluster.change("POST", target).json().at("id")));
}

bool is_member(client::Cluster& cluster, NodeId id) {
  const json::value document = cluster.get_json("/v1/cluster", 1min);
  return std::ranges::any_of(document.at("nodes").as_array(),
                             [&](const json::value& node) { return node.at("id") == id; });
}

void remove(const MembersOptions& options) {
  client::Cluster given = options.client.cluster();
  client::Cluster cluster = options.client.cluster();
  // The node that was asked may be the one that leaves, under whatever name it was given.
  const json::value document = cluster.describe(1min);
  for (const json::value& node : document.at("nodes").as_array()) {
    if (!node.at("url").as_string().empty()) cluster.adopt(node.at("url").as_string());
  }
  given.change("DELETE", fmt::format("/v1/cluster/nodes/{}", options.id));
  fmt::print("Node {} is leaving. Keep it running until it is no longer listed.\n", options.id);
  if (options.no_wait) return;
  std::fflush(stdout);
  while (is_member(cluster, options.id)) std::this_thread::sleep_for(500ms);
  // A node confirms a read only once its disk has the change, so no restart can undo it then.
  cluster.get_json("/v1/known-good", 1min);
  fmt::print("Node {} has left, and may be stopped.\n", options.id);
}

}  // namespace

void add_members_command(CLI::App& app) {
  auto options = std::make_shared<MembersOptions>();
  CLI::App* members = app.add_subcommand("members", "List, add, replace or remove nodes");
  options->client.add_to(*members)->required();
  members->fallthrough()->require_subcommand(0, 1);
  members->callback([options, members] {
    if (members->get_subcommands().empty()) list(*options);
  });
  members->add_subcommand("list", "List the nodes")->callback([options] { list(*options); });

  CLI::App* adding = members->add_subcommand("add", "Admit a node, and print its id");
  adding->add_option("address", options->address, "Its host:port for peers")->required();
  adding->add_option("--replaces", options->replaces, "The id of the node whose place it takes");
  adding->callback([options] { add(*options); });

  CLI::App* removing = members->add_subcommand("remove", "Move a node's data off, and drop it");
  removing->add_option("id", options->id, "Its id")->required();
  removing->add_flag("--no-wait", options->no_wait, "Return before it has left");
  removing->callback([options] { remove(*options); });
}

}  // namespace tidecp::cli
