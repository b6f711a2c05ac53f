#include "tools/client/cluster.h"

#include <spdlog/spdlog.h>

#include <boost/json.hpp>
#include <random>
#include <thread>

#include "base/error.h"

namespace tidecp::client {
namespace {

namespace json = boost::json;
using Clock = std::chrono::steady_clock;

constexpr Duration kShunAfterAnswer = 2s;
constexpr Duration kShunAfterSilence = 20s;

// A request waits this long before its node is probed, and then between probes. In all it waits
// about as long as the cluster itself does, for a hung process and for a deaf machine.
constexpr Duration kBetweenProbes = 500ms;
constexpr Duration kProbeLimit = 1500ms;
constexpr Duration kProbeConnectLimit = 700ms;

// Neighbours in the list tend to fail together, as a zone does. So the turn skips this share of the
// list after a failure. The golden section spreads successive tries most evenly.
constexpr double kSkipAfterFailure = 0.382;

Settings settings_of(const json::value& document) {
  try {
    return {document.at("rank").to_number<int>(),
            tensor::values_named(json::value_to<std::string>(document.at("values"))),
            flows::Schema::described(json::value_to<std::vector<std::string>>(document.at("modes")),
                                     document.at("bin_seconds").to_number<uint64_t>()),
            factors::kind_named(document.at("factors").as_string())};
  } catch (const std::exception&) {
    throw Error(Code::kCorrupt, "/v1/cluster does not give the settings of a tidecp cluster");
  }
}

// Made here, since a balancer that alternates would give a second request to the original each
// time.
Response as_refusal(const Probe& trial) {
  const std::string cause = fmt::format(
      "{0} leads to a trial, which was restored or copied: to try it, give --cluster {1} or set "
      "TIDECP_CLUSTER={1}; to make it the live one, run `tidecp promote`",
      trial.url, lineage_text({*trial.trial()}));
  return {421, trial.response.headers,
          json::serialize(json::object{{"error", cause}, {"code", "trial"}})};
}

}  // namespace

Cluster::Cluster(std::vector<std::string> urls, Credentials credentials)
    : named_(credentials.cluster), credentials_(std::move(credentials)) {
  if (urls.empty()) throw Error(Code::kInvalid, "no node's URL was given");
  for (const std::string& url : urls) add(url);
  must_choose_ = nodes_.size() > 1;
}

void Cluster::add(std::string_view url) {
  const std::string normal = normal_url(url);
  if (std::ranges::count(nodes_, normal, &Node::url) == 0) nodes_.push_back({normal, Time()});
}

void Cluster::adopt(std::string_view url) {
  const std::lock_guard lock(mutex_);
  add(url);
}

Response Cluster::ask(absl::FunctionRef<Response(Connection&)> request, Duration timeout,
                      Duration patience) {
  if (must_choose_) identify(patience);
  return ask_each(request, timeout, patience);
}

Response Cluster::ask_each(absl::FunctionRef<Response(Connection&)> request, Duration timeout,
                           Duration patience) {
  const Time deadline = Clock::now() + patience;
  const size_t least_attempts = std::min<size_t>(urls().size(), 8);
  for (size_t attempt = 1;; ++attempt) {
    Connection node(pick(), credentials(), timeout);
    Response response;
    try {
      response = request(node);
      note_answer(response);
      response.require_success();
      return response;
    } catch (const Error& error) {
      if (error.code() != Code::kUnavailable) throw;
      report_failure(node.url(), response);
      if (attempt >= least_attempts && Clock::now() >= deadline) throw;
    }
    if (attempt >= least_attempts) std::this_thread::sleep_for(100ms);
  }
}

Duration Cluster::timeout_of_get(Duration patience) const {
  return std::max<Duration>(urls().size() > 1 ? std::min<Duration>(patience / 2, 10s) : patience,
                            1s);
}

Response Cluster::get(std::string_view target, Duration patience) {
  return ask([&](Connection& node) { return node.get(target); }, timeout_of_get(patience),
             patience);
}

json::value Cluster::get_json(std::string_view target, Duration patience) {
  return get(target, patience).json();
}

Response Cluster::change(std::string_view method, std::string_view target, const json::object& body,
                         Duration timeout, Duration patience) {
  return change(method, target, body.empty() ? "" : "application/json",
                body.empty() ? "" : json::serialize(body), timeout, patience);
}

Response Cluster::change(std::string_view method, std::string_view target,
                         std::string_view content_type, BytesView body, Duration timeout,
                         Duration patience) {
  std::string url;
  const auto confirmed_read = [&](Connection& node) {
    url = node.url();
    return node.get("/v1/known-good");
  };
  ask(confirmed_read, urls().size() > 1 ? std::min<Duration>(timeout, 10s) : timeout, patience);
  for (const Time deadline = Clock::now() + patience;; std::this_thread::sleep_for(100ms)) {
    Response response;
    try {
      response =
          Connection(url, credentials(), timeout).request(method, target, content_type, body);
      response.require_success();
      return response;
    } catch (const Error& error) {
      if (error.code() != Code::kUnavailable) throw;
      if (response.status != 0 && Clock::now() < deadline) continue;
      throw Error(Code::kUnavailable, "{}. That node may have made the change, or make it later",
                  error.what());
    }
  }
}

// A trial describes itself to anybody. To a client that has not named it, that counts as a refusal.
Probe Cluster::identify(Duration patience) {
  Probe found;
  const auto describe = [&](Connection& node) {
    Credentials asking = credentials();
    asking.wants_lineage = true;
    node = Connection(node.url(), asking, timeout_of_get(patience));
    found = {node.url(), node.get("/v1/cluster")};
    return found.trial() && named_.empty() ? as_refusal(found) : found.response;
  };
  ask_each(describe, timeout_of_get(patience), patience);
  if (must_choose_) found = choose_among_urls(std::move(found));
  const Credentials learnt = found.trial() ? credentials() : found.keeping_to(credentials());
  const std::lock_guard lock(mutex_);
  credentials_ = learnt;
  discovered_ = found.lineage();
  if (!discovered_.empty()) current_id_ = discovered_.back();
  must_choose_ = false;
  return found;
}

// Only a cluster itself can say whether it has taken another's place: it then serves its clients.
Probe Cluster::choose_among_urls(Probe first) const {
  Credentials asking = credentials();
  asking.wants_lineage = true;
  std::vector<std::string> unlisted = urls();
  const std::vector<std::string> listed = first.members();
  std::erase_if(unlisted, [&](const std::string& url) {
    return url == first.url || std::ranges::count(listed, url) > 0;
  });
  std::vector<Probe> clusters{std::move(first)};
  for (Probe& probe : probe_all(unlisted, asking, kProbeLimit)) {
    if (probe.response.status != 200 || probe.trial() || probe.lineage().empty()) continue;
    const auto is_same = [&](const Probe& it) {
      return kinship(it.lineage(), probe.lineage()) == Kinship::kSame;
    };
    if (std::ranges::none_of(clusters, is_same)) clusters.push_back(std::move(probe));
  }
  const auto succeeds_all = [&](const Probe& heir) {
    return std::ranges::all_of(clusters, [&](const Probe& other) {
      return &other == &heir || other.lineage().empty() ||
             (kinship(other.lineage(), heir.lineage()) != Kinship::kForeign &&
              probe_all({heir.url}, other.keeping_to(asking), kProbeLimit)[0].response.status ==
                  200);
    });
  };
  std::vector<Probe> heirs;
  std::ranges::copy_if(clusters, std::back_inserter(heirs), succeeds_all);
  if (heirs.size() == 1) return heirs.front();
  throw Error(Code::kConflict,
              "{} and {} belong to different clusters: give the URLs of only one, or its id with "
              "--cluster",
              clusters[0].url, clusters[1].url);
}

Settings Cluster::discover(bool adopt_nodes, Duration patience) {
  const Probe found = identify(patience);
  const Settings settings = settings_of(found.response.json());
  if (!adopt_nodes) return settings;

  const std::vector<std::string> listed = found.members();
  const std::lock_guard lock(mutex_);
  if (std::ranges::find_first_of(nodes_, listed, {}, &Node::url) == nodes_.end()) return settings;
  for (const std::string& url : listed) add(url);
  next_ = std::random_device()();  // So that many clients do not all start at one node.
  return settings;
}

Lineage Cluster::lineage() const {
  const std::lock_guard lock(mutex_);
  return discovered_;
}

void Cluster::note_answer(const Response& response) {
  const Lineage lineage = response.lineage();
  if (response.status / 100 != 2 || lineage.empty()) return;
  current_id_ = lineage.back();
  const std::lock_guard lock(mutex_);
  const Kinship kin = kinship(credentials_.cluster, lineage);
  if (kin == Kinship::kForeign || kin == Kinship::kAncestor || response.is_of_trial()) return;
  credentials_.cluster = lineage;
  credentials_.machines = response.machines();
  credentials_.generation = response.header(kGenerationHeader);
}

std::vector<std::string> Cluster::urls() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> urls(nodes_.size());
  std::ranges::transform(nodes_, urls.begin(), &Node::url);
  return urls;
}

Credentials Cluster::credentials() const {
  const std::lock_guard lock(mutex_);
  return credentials_;
}

std::string Cluster::pick(std::string_view other_than) {
  const std::lock_guard lock(mutex_);
  const Time now = Clock::now();
  const Node* best = nullptr;
  for (size_t tried = 0; tried < nodes_.size(); ++tried) {
    const Node& node = nodes_[next_++ % nodes_.size()];
    if (node.url == other_than) continue;
    if (node.shunned_until <= now) return node.url;
    if (best == nullptr || node.shunned_until < best->shunned_until) best = &node;
  }
  return best != nullptr ? best->url : nodes_.front().url;
}

bool Cluster::should_leave(const std::string& url, Duration waited) {
  std::unique_lock lock(mutex_);
  const Time now = Clock::now();
  const auto is_better = [&](const Node& it) { return it.url != url && it.shunned_until <= now; };
  auto node = std::ranges::find(nodes_, url, &Node::url);
  if (node == nodes_.end() || std::ranges::none_of(nodes_, is_better)) return false;
  if (now < node->silent_until) return true;
  if (waited < kBetweenProbes || now < node->next_probe) return false;
  node->next_probe = now + kProbeLimit + kBetweenProbes;
  lock.unlock();
  const bool is_silent = Connection(url, credentials()).has_hung(kProbeLimit, kProbeConnectLimit);
  lock.lock();
  if (node = std::ranges::find(nodes_, url, &Node::url); node != nodes_.end()) {
    node->next_probe = Clock::now() + kBetweenProbes;
    if (is_silent) node->silent_until = Clock::now() + kShunAfterSilence;
  }
  return is_silent;
}

void Cluster::report_failure(const std::string& url, const Response& response) {
  const std::lock_guard lock(mutex_);
  // The cluster that the operator named was empty, and a restore has made it a trial.
  if (!named_.empty() && !credentials_.machines.empty() && response.is_of_trial() &&
      parse_lineage(response.header(kTrialHeader)).back() == credentials_.cluster.back()) {
    credentials_.cluster = named_;
    credentials_.machines.clear();
    return;
  }
  const auto node = std::ranges::find(nodes_, url, &Node::url);
  if (node == nodes_.end()) return;
  const bool answered = response.status != 0;
  node->shunned_until = Clock::now() + (answered ? kShunAfterAnswer : kShunAfterSilence);
  next_ += static_cast<size_t>(kSkipAfterFailure * (nodes_.size() - 1));
  if (response.status != 421 || discovered_.empty() || std::exchange(node->was_foreign, true))
    return;
  spdlog::warn("{} serves another cluster now, and gets nothing {}", url,
               response.is_of_trial()
                   ? "while that is a trial: `tidecp promote` makes it the live one"
                   : "unless that is restored in this one's place: to use it as it is, start this "
                     "command again with only its URLs");
}

}  // namespace tidecp::client
