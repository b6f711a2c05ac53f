#include <absl/strings/ascii.h>
#include <jemalloc/jemalloc.h>
#include <semaphore.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <boost/asio/ip/host_name.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <csignal>
#include <fstream>

#include "base/parallel.h"
#include "base/spill.h"
#include "base/timeline.h"
#include "env/os/durable.h"
#include "env/os/program_pages.h"
#include "env/os/real_env.h"
#include "node/node.h"
#include "serve/server.h"
#include "tools/cli/client_options.h"
#include "tools/cli/join.h"
#include "tools/cli/node_flags.h"
#include "tools/cli/node_keys.h"

namespace tidecp::cli {
namespace {

constexpr Duration kLastRepliesPatience = 5s;

struct Flags {
  std::filesystem::path dir;
  std::string host = "127.0.0.1";
  std::string advertise;
  std::string zone;
  uint16_t port = 7000;
  uint16_t peer_port = 0;
  std::vector<std::string> peers;
  bool moved = false;
  bool started_by_up = false;
  std::vector<std::string> join;
  std::optional<NodeId> replace;
  std::string cluster = "tidecp";
  NodeFlags node;
};

class MarkFile final : public consensus::Mark {
 public:
  explicit MarkFile(std::filesystem::path path) : path_(std::move(path)) {}

  bool is_set() const override { return std::filesystem::exists(path_); }

  // A removal that a power loss undoes only makes the node wait.
  void set(bool value) override {
    std::filesystem::remove(path_);
    if (value) os::write_new_file(path_, "");
  }

 private:
  const std::filesystem::path path_;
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

// A node that cannot serve must not become a member. Throws kIo.
void check_port_is_free(const boost::asio::ip::address& host, uint16_t port) {
  boost::asio::io_context io;
  try {
    const boost::asio::ip::tcp::acceptor probe(io, {host, port});
  } catch (const boost::system::system_error& error) {
    throw Error(Code::kIo, "cannot listen on {}: {}", endpoint(host.to_string(), port),
                error.code().message());
  }
}

Join describe_join(const Flags& flags, const os::Options& machine,
                   const std::optional<os::Tokens>& tokens) {
  for (const std::string& contact : flags.join) {
    if (tokens && !contact.starts_with("https://")) {
      throw Error(Code::kInvalid, "with --credentials, --join takes https:// URLs, not {}",
                  contact);
    }
  }
  client::Credentials as_admin;
  if (tokens) as_admin = {tokens->admin, flags.node.credentials() + "/ca.pem"};
  // Only a trial that is named takes a new member. The node's own --cluster is a name, and no id.
  if (const char* id = std::getenv("TIDECP_CLUSTER"); id != nullptr && !flags.join.empty())
    as_admin.cluster = named_cluster(id);
  return {flags.join, as_admin, flags.replace, machine,
          flags.node.options().control.trusts_rebooted_disks};
}

// The id is the name of a file, which cannot be torn. It lets a node that joined restart without
// asking again, and stops a folder from being used as another node's.
constexpr std::string_view kIdPrefix = "node-id-";

std::optional<StoredId> load_id(const std::filesystem::path& dir) {
  for (const auto& file : std::filesystem::directory_iterator(dir)) {
    const std::string name = file.path().filename();
    if (!name.starts_with(kIdPrefix)) continue;
    StoredId stored{static_cast<NodeId>(std::stoul(name.substr(kIdPrefix.size())))};
    std::ifstream(file.path()) >> stored.asked_for;
    return stored;
  }
  return std::nullopt;
}

Seat identify(const Flags& flags, const Join& join) {
  const std::string& address = join.machine.advertise;
  const auto path_of = [&](NodeId id) { return flags.dir / fmt::format("{}{}", kIdPrefix, id); };
  os::make_folder(flags.dir);
  const std::optional<StoredId> stored = load_id(flags.dir);
  if (!flags.join.empty()) {
    const Seat seat = find_seat(join, stored);
    if (stored && !seat.is_new) return seat;
    if (stored) std::filesystem::remove(path_of(stored->id));
    os::write_new_file(path_of(seat.id), address);
    return seat;
  }
  const NodeId place = std::ranges::find(flags.peers, address) - flags.peers.begin();
  if (!flags.peers.empty() && place == flags.peers.size()) {
    throw Error(Code::kInvalid, "--peers does not list this node, {}: see --advertise", address);
  }
  // After a move the list may skip the ids of nodes that were removed.
  if (stored && stored->id != place && !flags.moved) {
    throw Error(Code::kConflict, "{} belongs to node {}, and this is node {}", flags.dir.string(),
                stored->id, place);
  }
  if (!stored) {
    note_confirmed(join);
    os::write_new_file(path_of(place), "");
  }
  return {stored ? stored->id : place};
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
  ssize_t decay_ms = duration / 1ms;
  mallctl("arena.0.dirty_decay_ms", nullptr, nullptr, &decay_ms, sizeof decay_ms);
}

void use_large_pages(bool wanted) { prctl(PR_SET_THP_DISABLE, wanted ? 0UL : 1UL, 0UL, 0UL, 0UL); }

uint64_t allocator_bytes() {
  uint64_t epoch = 1;
  mallctl("epoch", nullptr, nullptr, &epoch, sizeof epoch);  // Brings its figures up to date.
  size_t bytes = 0;
  size_t size = sizeof bytes;
  mallctl("stats.resident", &bytes, &size, nullptr, 0);
  return bytes;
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

std::string advertised_name(const Flags& flags, const boost::asio::ip::address& bound) {
  if (!flags.advertise.empty()) return flags.advertise;
  return bound.is_unspecified() ? boost::asio::ip::host_name() : flags.host;
}

void start_spilling(const Flags& flags, const node::Options& options, Env& env) {
  spill::start(
      flags.dir, options.memory.trimmed_bytes(options.memory_limit_bytes),
      [&env, quota = flags.node.disk_limit_bytes(), reserve = options.log.reserve_bytes] {
        return quota == 0 || env.disk().used_bytes() + reserve <= quota;
      },
      []() -> size_t { return allocator_bytes() + tensor::Pages::mapped_bytes(); });
}

// The pages of libcurl, cjose and what they load, which a simulated node lacks. They return with
// the first sign-in.
constexpr double kWebLibraryBytes = 6e6;

[[noreturn]] void run(const Flags& flags) {
  spdlog::set_level(spdlog::level::from_str(flags.node.log_level()));
  const NodeKeys keys = NodeKeys::load(flags.node.credentials());
  set_thread_count(flags.node.threads());
  const auto maxmind = std::make_shared<networks::MaxMind>(flags.node.mmdb_files());
  const auto bound = resolve(flags.host);
  if (!keys.tls && !std::ranges::all_of(bound, &boost::asio::ip::address::is_loopback)) {
    throw Error(Code::kInvalid, "listening on {} needs --credentials: make them with `tidecp keys`",
                flags.host);
  }

  const std::string name = advertised_name(flags, bound.front());
  const uint16_t peer_port = flags.peer_port != 0 ? flags.peer_port : flags.port + 1;
  const std::string address = endpoint(name, peer_port);

  node::Options options = flags.node.options();
  options.memory.empty_node_bytes += kWebLibraryBytes;
  options.keep_freed_pages = keep_freed_pages;
  options.use_large_pages = use_large_pages;
  options.allocator_bytes = allocator_bytes;
  options.client_memory_bytes = serve::ConnectionPolicy::share_of(options.memory_limit_bytes);
  auto policy = serve::ConnectionPolicy::within(options.memory_limit_bytes);
  options.queries.most_decompositions = policy.threads_for(serve::Work::kQuery) / 2;
  options.control.founders = founders(flags, address);
  options.control.address = address;
  options.control.moved = flags.moved;
  options.url = (keys.tls ? "https://" : "http://") + endpoint(name, flags.port);
  options.zone = flags.zone;
  options.control.url = options.url;
  if (flags.started_by_up) {
    options.control.founders_have_their_ids = true;
    options.control.company = std::make_shared<MarkFile>(flags.dir.native() + ".company");
  }

  os::Options machine{.listen = endpoint(flags.host, peer_port),
                      .advertise = address,
                      .dir = flags.dir,
                      .cluster = flags.cluster,
                      .tls = keys.tls,
                      .disk_quota_bytes = flags.node.disk_limit_bytes(),
                      .witness_dir = flags.node.witness_dir()};
  const Join join = describe_join(flags, machine, keys.tokens);
  if (!flags.join.empty()) check_port_is_free(bound.front(), flags.port);
  const Seat seat = identify(flags, join);
  options.self = machine.self = seat.id;
  if (!flags.node.timeline().empty()) timeline::start(flags.node.timeline(), seat.id);
  os::RealEnv env(machine);
  os::release_program_pages();
  start_spilling(flags, options, env);
  // Its tasks run until the process ends, so it is never destroyed.
  auto* node = locked(env, [&] { return new node::Node(env, options); });
  try {
    if (!flags.join.empty()) confirm_cluster(join, seat, node->ledger().consensus(), env);
    policy.spool_in(flags.dir, flags.node.disk_limit_bytes());
    node->access().set_room_aside();
    serve::Server server(node->services(), {flags.host, flags.port, keys.tokens, keys.tls,
                                            forgo_allocator_cache, policy, maxmind, keys.sign_in});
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

std::string objection_to_zone(const std::string& zone) {
  constexpr size_t kLongest = 63;
  const auto is_allowed = [](char c) {
    return absl::ascii_isalnum(c) || c == '-' || c == '_' || c == '.';
  };
  if (zone.size() <= kLongest && std::ranges::all_of(zone, is_allowed)) return "";
  return fmt::format("a zone's name has up to {} letters, digits, '-', '_' and '.'", kLongest);
}

}  // namespace

void add_node_command(CLI::App& app) {
  const auto flags = std::make_shared<Flags>();
  CLI::App* command = app.add_subcommand("node", "Run one node of a cluster");
  command->add_option("--dir", flags->dir, "Its data folder")->required();
  command->add_option("--host", flags->host, "The address to listen on")->capture_default_str();
  command->add_option("--port", flags->port, "For clients")->capture_default_str();
  command->add_option("--peer-port", flags->peer_port, "For other nodes [--port + 1]");
  command->add_option("--zone", flags->zone, "A name for the nodes that may fail with this one")
      ->check(objection_to_zone);
  command->add_option("--advertise", flags->advertise,
                      "The name that others reach it by [--host, or the host name]");
  auto* peers = command
                    ->add_option("--peers", flags->peers,
                                 "Every founding node as name:peer-port, this one included, in the "
                                 "same order everywhere")
                    ->delimiter(',');
  command
      ->add_flag("--moved", flags->moved,
                 "The folders were moved or copied to the machines in --peers")
      ->needs(peers);
  command->add_flag("--started-by-up", flags->started_by_up)->group("");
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
