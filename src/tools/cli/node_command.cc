#include <jemalloc/jemalloc.h>
#include <semaphore.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <boost/asio/ip/host_name.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <csignal>

#include "base/parallel.h"
#include "env/os/durable.h"
#include "env/os/real_env.h"
#include "node/node.h"
#include "serve/server.h"
#include "tools/cli/node_flags.h"
#include "tools/client/cluster.h"

namespace tidecp::cli {
namespace {

constexpr Duration kLastRepliesPatience = 5s;

struct Flags {
  std::filesystem::path dir;
  std::string host = "127.0.0.1";
  std::string advertise;
  uint16_t port = 7000;
  uint16_t peer_port = 0;
  std::vector<std::string> peers;
  bool moved = false;
  std::vector<std::string> join;
  std::optional<NodeId> replace;
  std::string cluster = "tidecp";
  NodeFlags node;
};

std::string endpoint(const std::string& host, uint16_t port) {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                             : fmt::format("[{}]:{}", host, port);
}

std::vector<boost::asio::ip::address> resolve(const std::string& host) {
  boost::asio::io_context io;
  std::vector<boost::asio::ip::address> addresses;
  boost::system::error_code error;
  for (const auto& entry : boost::asio::ip::tcp::resolver(io).resolve(host, "0", error)) {
    addresses.push_back(entry.endpoint().address());
  }
  if (addresses.empty()) throw Error(Code::kInvalid, "--host {} is not a known address", host);
  return addresses;
}

NodeId ask_to_join(const Flags& flags, const std::string& address,
                   const std::optional<os::Credentials>& credentials) {
  for (const std::string& contact : flags.join) {
    if (credentials && !contact.starts_with("https://")) {
      throw Error(Code::kInvalid, "with --credentials, --join takes https:// URLs, not {}",
                  contact);
    }
  }
  client::Credentials as_admin;
  if (credentials) as_admin = {credentials->tokens().admin, flags.node.credentials() + "/ca.pem"};
  std::string target = "/v1/cluster/nodes?address=" + client::percent_encode(address);
  if (flags.replace) target += fmt::format("&replaces={}", *flags.replace);
  // The cluster may be starting too, or may not have noticed yet that the replaced node is gone.
  const auto give_up_at = std::chrono::steady_clock::now() + 60s;
  for (size_t turn = 0;; ++turn, sleep(1)) {
    try {
      const client::Response response =
          client::Connection(flags.join[turn % flags.join.size()], as_admin).post(target);
      response.require_success();
      return response.json().at("id").to_number<NodeId>();
    } catch (const Error& error) {
      const bool passing = error.code() == Code::kUnavailable || error.code() == Code::kBusy ||
                           (error.code() == Code::kConflict && turn < 8);
      if (!passing || std::chrono::steady_clock::now() > give_up_at) throw;
      spdlog::info("waiting to join: {}", error.what());
    }
  }
}

// The id is the name of an empty file, which cannot be torn. It lets a node that joined restart
// without asking again, and stops a folder from being used as another node's.
NodeId identify(const Flags& flags, const std::string& address,
                const std::optional<os::Credentials>& credentials) {
  constexpr std::string_view kPrefix = "node-id-";
  os::make_folder(flags.dir);
  std::optional<NodeId> stored;
  for (const auto& file : std::filesystem::directory_iterator(flags.dir)) {
    const std::string name = file.path().filename();
    if (name.starts_with(kPrefix)) stored = std::stoul(name.substr(kPrefix.size()));
  }
  NodeId id = 0;
  if (!flags.join.empty()) {
    id = stored ? *stored : ask_to_join(flags, address, credentials);
  } else if (!flags.peers.empty()) {
    id = std::ranges::find(flags.peers, address) - flags.peers.begin();
    if (id == flags.peers.size()) {
      throw Error(Code::kInvalid, "--peers does not list this node, {}: see --advertise", address);
    }
  }
  if (stored.value_or(id) != id) {
    throw Error(Code::kConflict, "{} belongs to node {}, and this is node {}", flags.dir.string(),
                *stored, id);
  }
  if (!stored) os::write_new_file(flags.dir / fmt::format("{}{}", kPrefix, id), "");
  return id;
}

std::vector<consensus::Member> founders(const Flags& flags, const std::string& address) {
  if (!flags.join.empty()) return {};
  if (flags.peers.empty()) return {{0, address}};
  if (flags.peers.size() > kMaxNodes ||
      std::set(flags.peers.begin(), flags.peers.end()).size() != flags.peers.size()) {
    throw Error(Code::kInvalid, "--peers must list at most {} nodes, each once", kMaxNodes);
  }
  std::vector<consensus::Member> members;
  members.reserve(flags.peers.size());
  for (const std::string& peer : flags.peers)
    members.push_back({static_cast<NodeId>(members.size()), peer});
  return members;
}

// Thousands of handlers may sleep until their batches are admitted, and the allocator's cache would
// make each of their threads cost five times the memory (journal/http.md).
void forgo_allocator_cache() {
  bool enabled = false;
  mallctl("thread.tcache.enabled", nullptr, nullptr, &enabled, sizeof enabled);
}

void keep_freed_pages(Duration duration) {
  prctl(PR_SET_THP_DISABLE, duration == 0s ? 1UL : 0UL, 0UL, 0UL, 0UL);
  ssize_t decay_ms = duration / 1ms;
  mallctl("arena.0.dirty_decay_ms", nullptr, nullptr, &decay_ms, sizeof decay_ms);
}

// Everything that was acknowledged is already on disk, so a node may end at any moment. Only the
// first SIGTERM to a node that serves is worth a hand-over.
std::atomic<bool> may_hand_over = false;
sem_t terminated;

void on_signal(int signal) {
  if (signal != SIGTERM || !may_hand_over.exchange(false)) _exit(0);
  sem_post(&terminated);
}

void await_sigterm() {
  sem_init(&terminated, 0, 0);
  may_hand_over = true;
  while (sem_wait(&terminated) != 0) {
  }
}

[[noreturn]] void run(const Flags& flags) {
  spdlog::set_level(spdlog::level::from_str(flags.node.log_level()));
  set_thread_count(flags.node.threads());
  std::optional<os::Credentials> credentials;
  if (!flags.node.credentials().empty())
    credentials = os::Credentials::load(flags.node.credentials());
  const auto bound = resolve(flags.host);
  if (!credentials && !std::ranges::all_of(bound, &boost::asio::ip::address::is_loopback)) {
    throw Error(Code::kInvalid, "listening on {} needs --credentials: make them with `tidecp keys`",
                flags.host);
  }

  std::string name = flags.advertise;
  if (name.empty())
    name = bound.front().is_unspecified() ? boost::asio::ip::host_name() : flags.host;
  const uint16_t peer_port = flags.peer_port != 0 ? flags.peer_port : flags.port + 1;
  const std::string address = endpoint(name, peer_port);

  node::Options options = flags.node.options();
  options.keep_freed_pages = keep_freed_pages;
  options.client_memory_bytes = serve::ConnectionPolicy::share_of(options.memory_limit_bytes);
  options.control.founders = founders(flags, address);
  options.self = identify(flags, address, credentials);
  options.url = (credentials ? "https://" : "http://") + endpoint(name, flags.port);

  std::map<NodeId, std::string> moved;
  for (const consensus::Member& founder : options.control.founders) {
    if (flags.moved) moved[founder.id] = founder.address;
  }
  os::RealEnv env(
      {.self = options.self,
       .listen = endpoint(flags.host, peer_port),
       .advertise = address,
       .dir = flags.dir,
       .cluster = flags.cluster,
       .credentials = credentials ? std::optional(flags.node.credentials()) : std::nullopt,
       .disk_quota_bytes = flags.node.disk_limit_bytes(),
       .witness_dir = flags.node.witness_dir(),
       .fixed_addresses = moved});
  // Its tasks run until the process ends, so it is never destroyed.
  auto* node = locked(env, [&] { return new node::Node(env, options); });
  try {
    serve::Server server(*node, {flags.host, flags.port, credentials, forgo_allocator_cache,
                                 serve::ConnectionPolicy::within(options.memory_limit_bytes)});
    server.start();
    spdlog::info("node {} serves {}, and meets its peers at {}", options.self, options.url,
                 address);
    await_sigterm();
    spdlog::info("handing over its work; SIGINT or a second SIGTERM ends it at once");
    node->hand_over();
    server.finish(kLastRepliesPatience);
    _exit(0);
  } catch (const Error& error) {
    env.die(error.what());
  }
}

}  // namespace

void add_node_command(CLI::App& app) {
  const auto flags = std::make_shared<Flags>();
  CLI::App* command = app.add_subcommand("node", "Run one node of a cluster");
  command->add_option("--dir", flags->dir, "Its data folder")->required();
  command->add_option("--host", flags->host, "The address to listen on")->capture_default_str();
  command->add_option("--port", flags->port, "For clients")->capture_default_str();
  command->add_option("--peer-port", flags->peer_port, "For other nodes [--port + 1]");
  command->add_option("--advertise", flags->advertise,
                      "The name that others reach it by [--host, or the host name]");
  auto* peers = command
                    ->add_option("--peers", flags->peers,
                                 "Every founding node as name:peer-port, this one included, in the "
                                 "same order everywhere")
                    ->delimiter(',');
  command
      ->add_flag("--moved", flags->moved,
                 "Trust --peers over the addresses that the cluster has stored")
      ->needs(peers);
  auto* join = command->add_option("--join", flags->join, "Join the running cluster at these URLs")
                   ->delimiter(',')
                   ->excludes(peers);
  command->add_option("--replace", flags->replace, "Join in place of this stopped node")
      ->needs(join);
  command->add_option("--cluster", flags->cluster, "A name that all its nodes share")
      ->capture_default_str();
  flags->node.add_to(*command);
  command->callback([flags] {
    for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, on_signal);
    run(*flags);
  });
}

}  // namespace tidecp::cli
